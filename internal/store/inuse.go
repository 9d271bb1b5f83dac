package store

import (
	"context"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"io/fs"
	"slices"
	"time"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/store/disk"
	"github.com/tallow-arcade/picket/internal/sys/wait"
)

// inUse lists for each chain, in order, the groups that are cached and have been read. A node whose
// small keys do not all fit loads these at its next start, and a new replica loads those of its source.
//
// It is only a hint: a list that is stale, lost or damaged costs some misses. It has no name or value
// of a user's, only 30 bits of a hash of each tag: fewer than an erasure's own mark keeps for good.
type inUse map[view.ChainID][]groupID

// groupID is a group of kv.SpaceData, without that first byte.
type groupID uint32

func (id groupID) group() kv.Group {
	g := kv.Group{kv.SpaceData}
	binary.BigEndian.PutUint32(g[1:], uint32(id))
	return g
}

func (s *Store) groupsInUse(wanted func(view.ChainID) bool) inUse {
	list := inUse{}
	s.small.Used(wanted, func(chain view.ChainID, key []byte) {
		if hasGroup(key) || len(key) == len(kv.Group{}) && key[0] == spaceRoster {
			list[chain] = append(list[chain], groupID(binary.BigEndian.Uint32(key[1:])))
		}
	})
	for chain, groups := range list {
		slices.Sort(groups)
		list[chain] = slices.Compact(groups)
	}
	return list
}

// encode gives each chain, its count of groups and the groups, and last a CRC-32 of it all. Each is four bytes, big-endian.
func (list inUse) encode() (data []byte) {
	be := binary.BigEndian
	for chain, groups := range list {
		data = be.AppendUint32(be.AppendUint32(data, uint32(chain)), uint32(len(groups)))
		for _, id := range groups {
			data = be.AppendUint32(data, uint32(id))
		}
	}
	return be.AppendUint32(data, crc32.ChecksumIEEE(data))
}

// decodeInUse returns nil unless the data is whole and sound.
func decodeInUse(data []byte) inUse {
	be, end, list := binary.BigEndian, len(data)-4, inUse{}
	if end < 0 || crc32.ChecksumIEEE(data[:end]) != be.Uint32(data[end:]) {
		return nil
	}
	for data = data[:end]; len(data) > 0; {
		if len(data) < 8 || int(be.Uint32(data[4:])) > (len(data)-8)/4 {
			return nil
		}
		groups := make([]groupID, be.Uint32(data[4:]))
		for i := range groups {
			groups[i] = groupID(be.Uint32(data[8+4*i:]))
		}
		list[view.ChainID(be.Uint32(data))], data = groups, data[8+4*len(groups):]
	}
	return list
}

// Partial reports whether the cache lacks some small keys for good.
func (s *Store) Partial() bool { return s.leftOut.Load() || s.small.Usage().Evictions > 0 }

// readInUse tells each chain what to load first, and whether to go on to its other keys.
// Only loading shows whether all fit, since the tables' size includes garbage.
func (s *Store) readInUse() {
	path := s.opts.path(dataDir, inUseFile)
	data, err := disk.ReadFile(s.opts.FS, path)
	if errors.Is(err, fs.ErrNotExist) {
		return
	}
	list := decodeInUse(data)
	if list == nil {
		s.opts.Logger.Warn("the list of keys in use is unreadable, so each will be fetched when it is first read; nothing is lost", "path", path, "error", err)
	}
	mayAllFit := s.engine.RecordBytes() < s.opts.smallKeyBytes()*5/4
	for id, c := range s.chains {
		c.toLoad = &loadList{groups: list[id], thenAll: mayAllFit}
	}
}

// saveInUseWhenDue runs until ctx ends. It takes at most about a hundredth of a core.
func (s *Store) saveInUseWhenDue(ctx context.Context) {
	const leastPause = 10 * time.Second
	for pause := leastPause; wait.Sleep(ctx, pause); {
		began := time.Now()
		s.saveInUse()
		pause = min(max(100*time.Since(began), leastPause), 30*leastPause)
	}
}

// saveInUse leaves the last list alone until that has been loaded.
func (s *Store) saveInUse() {
	if !s.warmed.Load() || s.NearlyFull() {
		return
	}
	if err := s.replaceInUse(); err != nil {
		s.opts.Logger.Warn("could not note which keys are in use, so a restart may be slow to warm", "error", err)
	}
}

func (s *Store) replaceInUse() error {
	path := s.opts.path(dataDir, inUseFile)
	if !s.Partial() {
		return errors.Join(disk.Remove(s.opts.FS, path), disk.Remove(s.opts.FS, path+".new"))
	}
	return disk.ReplaceFile(s.opts.FS, path, s.groupsInUse(func(view.ChainID) bool { return true }).encode())
}

// WriteInUse may end a stream that WriteCopy began. It writes nothing if all small keys are cached.
func (c *Chain) WriteInUse(w io.Writer) error {
	if !c.store.Partial() || !c.Warm() {
		return nil
	}
	_, err := w.Write(c.store.groupsInUse(func(id view.ChainID) bool { return id == c.id }).encode())
	return err
}

// ReceiveInUse reads to the end of such a stream. If that has a list, Install loads no other keys.
func (s *Snapshot) ReceiveInUse(r io.Reader) {
	const maxBytes = 64 << 20
	data, _ := io.ReadAll(io.LimitReader(r, maxBytes)) // The checksum decides.
	if list := decodeInUse(data); list != nil {
		s.toLoad = &loadList{groups: list[s.chain.id]}
	}
}
