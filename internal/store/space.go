package store

import (
	"context"
	"errors"
	"maps"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/store/blob"
	"github.com/tallow-arcade/picket/internal/store/disk"
	"github.com/tallow-arcade/picket/internal/sys/wait"
)

// A store that has run out of room cannot even free any: a delete is a write to the log, and a sweep
// or a compaction writes before it removes. So the store keeps a reserve, and calls the disk nearly full once it
// is down to that. Its chains then take only writes that remove data (W8), and it collects its garbage more thoroughly.

// ErrNoRoom says that a copy of a chain does not fit.
var ErrNoRoom = errors.New("this node's disk has no room for the copy")

// Space is the room on a store's file system, in bytes.
type Space struct {
	Size, Free int64
	// Reserve is how much has to be free for the store to take more data.
	Reserve int64

	forSpools int64 // the part of the reserve that spools may take
}

// unknownSpace stands in for a file system that does not say.
var unknownSpace = Space{Size: math.MaxInt64 / 2, Free: math.MaxInt64 / 2}

func (o Options) measureSpace() Space {
	usage, err := o.FS.GetDiskUsage(o.Dir)
	if err != nil || usage.TotalBytes == 0 {
		return unknownSpace
	}
	size := int64(usage.TotalBytes)
	// Deletes may yet fill both the log and the feed. On a tiny disk the writes on their
	// way need more than that, and on a huge one a sweep's moves do.
	reserve := max(2*usualLogBytes(size), min(size/4, maxArrivingBytes), size/100)
	return Space{Size: size, Free: int64(usage.AvailBytes), Reserve: reserve, forSpools: reserve / 4}
}

// usualLogBytes is the size of the log, and of the feed, on a disk of this size.
func usualLogBytes(diskBytes int64) int64 { return min(1<<30, diskBytes/16) }

const (
	// maxArrivingBytes is ample for what heads have taken by the time they hear that a disk is nearly full.
	maxArrivingBytes = 512 << 20
	// minRoomBytes covers what the log, the feed and a flush write between two looks at a tiny disk.
	minRoomBytes = 16 << 20
	// ballastBytes is ample for the small files, and the first segments of the log, that a start writes.
	ballastBytes = 4 << 20
)

// space is the store's latest knowledge of its room.
type space struct {
	nearlyFull atomic.Bool
	exhausted  atomic.Bool
	outOfRoom  atomic.Bool
	logged     atomic.Int64 // bytes, since the last look
	everLogged atomic.Int64 // since Open
	inPurge    atomic.Bool
	spools     spools

	mu   sync.Mutex // held while the disk is asked
	last atomic.Pointer[Space]
}

// NearlyFull reports whether the disk is down to its reserve.
func (s *Store) NearlyFull() bool { return s.space.nearlyFull.Load() }

// Exhausted reports whether half of the reserve is gone too. The rest is for deletes alone, and for freeing what they delete.
func (s *Store) Exhausted() bool { return s.space.exhausted.Load() }

// OutOfRoom reports whether at most an eighth of the reserve will be left (a quarter of a tiny one), once what is in memory has been written.
func (s *Store) OutOfRoom() bool { return s.space.outOfRoom.Load() }

// Space returns the room on the disk, as of at most a second ago. It never waits.
func (s *Store) Space() Space { return *s.space.last.Load() }

// mostShrinkingFiles is about what one large compaction removes.
const mostShrinkingFiles = 128

// hasAmpleRoom reports whether the room of removed files can wait for some seconds. It cannot before the disk has been measured.
func (s *Store) hasAmpleRoom() bool {
	space := s.space.last.Load()
	return space != nil && space.Free > 2*space.Reserve
}

// noteLogged looks at the disk after every megabyte of log, since a small one can fill within a second.
func (s *Store) noteLogged(bytes int) {
	s.space.everLogged.Add(int64(bytes))
	if s.space.logged.Add(int64(bytes)) >= 1<<20 {
		s.lookAtSpace()
	}
}

func (s *Store) lookAtSpace() Space {
	s.space.mu.Lock()
	defer s.space.mu.Unlock()
	s.space.logged.Store(0)
	now := s.opts.measureSpace()
	_, unflushed := s.engine.Usage()
	unflushed += s.writeBacks.bytes.Load()
	now.Reserve += s.engine.Needs(s.writeBacks.bytes.Load())
	now.Reserve -= min(s.space.spools.bytes.Load(), now.forSpools)
	s.space.last.Store(&now)
	s.space.exhausted.Store(now.Free < now.Reserve/2)
	s.space.outOfRoom.Store(now.Free-unflushed < max(now.Reserve/8, min(now.Reserve/4, minRoomBytes)))
	switch full := s.NearlyFull(); {
	case !full && now.Free < now.Reserve:
		s.space.nearlyFull.Store(true)
		s.changedSinceSweep.Store(true)
		s.opts.Logger.Warn("the disk is nearly full, so this node's chains refuse writes that add data; reads and deletes go on; "+
			"delete data, enlarge the disk or add nodes", "free", now.Free, "reserve", now.Reserve)
	case full && now.Free > now.Reserve+now.Reserve/8: // The margin keeps it from flickering.
		s.space.nearlyFull.Store(false)
		s.opts.Logger.Info("the disk has room again", "free", now.Free, "reserve", now.Reserve)
	}
	return now
}

// spareBytes leaves half of the reserve to the log, the feed and the sweeps.
func (s *Store) spareBytes() int64 {
	space := s.opts.measureSpace()
	return space.Free - space.Reserve/2 - s.writeBacks.bytes.Load()
}

// Even a start that is going to free gigabytes has to write a little first. So a file holds some room back for that.

// dropBallast comes first in a start.
func (o Options) dropBallast() error {
	if o.measureSpace().Free >= ballastBytes {
		return nil
	}
	return disk.Remove(o.FS, o.path(dataDir, ballastFile))
}

// keepBallast makes the file, if it is missing and the disk has room. The store does without it otherwise.
func (o Options) keepBallast() {
	path, space := o.path(dataDir, ballastFile), o.measureSpace()
	if _, err := o.FS.Stat(path); err == nil || space == unknownSpace || space.Free < minRoomBytes+ballastBytes {
		return
	}
	if f, err := o.FS.Create(path, vfs.WriteCategoryUnspecified); err == nil {
		_ = errors.Join(f.Preallocate(0, ballastBytes), f.Close())
	}
}

// roomForCopy lets a copy have half of the reserve, since a chain needs its replicas more than it needs new writes.
func (s *Store) roomForCopy(bytes int64) error {
	if space := s.lookAtSpace(); space.Free-bytes < space.Reserve/2 {
		return ErrNoRoom
	}
	return nil
}

// watchSpace runs until ctx ends. Other programs use the disk too, and an operator may enlarge it.
func (s *Store) watchSpace(ctx context.Context) {
	for wait.Sleep(ctx, wait.Round(time.Second)) {
		s.opts.keepBallast()
		s.engine.Measure()
		s.fitFeed(s.lookAtSpace())
	}
}

// reclaimWhenDue runs until ctx ends. The tables and the log shed what is dead only as new writes
// push it out, and no more of those come to a node that has been drained or is nearly full.
func (s *Store) reclaimWhenDue(ctx context.Context) {
	const worthwhile = 1 << 20
	var compacted uint64 // what entriesApplied was then
	for rest := time.Second; wait.Sleep(ctx, rest); {
		began, applied := time.Now(), s.entriesApplied()
		s.log.Trim()
		s.sharing.dropUnneeded()
		tables, _ := s.engine.Usage()
		due := s.replacedBytes.Load() > max(tables/2, worthwhile) || s.NearlyFull() && applied != compacted
		if due && !s.loading.Load() && s.roomToFlush() && s.roomToCompact() {
			s.replacedBytes.Store(0)
			s.writeBackAll()
			s.engine.Compact(ctx)
			compacted = applied
		}
		rest = wait.Round(time.Second) + time.Since(began).Round(time.Second)
	}
}

// roomToFlush reports whether what is in memory can be written. A flush that fails stops the node.
func (s *Store) roomToFlush() bool {
	_, unflushed := s.engine.Usage()
	return s.lookAtSpace().Free > unflushed+s.writeBacks.bytes.Load()
}

// entriesApplied changes whenever a chain does.
func (s *Store) entriesApplied() (sum uint64) {
	for _, c := range s.allChains() {
		sum += uint64(c.Applied())
	}
	return sum
}

// removeUnusedBlobs deletes the blob files to which the tables do not refer. It comes before the log is
// replayed, which writes its values anew: each start that failed would otherwise leave less room for the next.
func (s *Store) removeUnusedBlobs() {
	unused := map[blob.FileID]bool{}
	for id := range s.blobs.Finished() {
		unused[id] = true
	}
	if first := blob.FileID(s.engine.UnusedBlobs()); first > 0 && !s.OutOfRoom() {
		// The older files can wait for a sweep. To find their garbage takes seconds for each gigabyte of tables.
		maps.DeleteFunc(unused, func(id blob.FileID, _ bool) bool { return id < first })
	} else if !s.dropReferred(unused) {
		return
	}
	s.blobs.Retire(unused)
	s.blobs.RemoveRetired()
}

// dropReferred takes out of the files those to which the tables refer, and reports whether it could tell.
func (s *Store) dropReferred(unused map[blob.FileID]bool) bool {
	for id := range s.engine.Flushed() {
		tables := s.engine.Snapshot(id)
		_, damage := tables.Fields(kv.Op{Key: []byte{0}}, func(op kv.Op) bool {
			if blob.IsRef(op.Value) {
				delete(unused, blob.Ref(op.Value).File())
			}
			return true
		})
		if tables.Close(); damage != nil {
			return false // It may hide a reference to any of them.
		}
	}
	return true
}
