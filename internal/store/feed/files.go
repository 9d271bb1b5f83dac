package feed

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/store/blob"
	"github.com/tallow-arcade/picket/internal/store/disk"
	"github.com/tallow-arcade/picket/internal/sys/prefetch"
)

// Files come in pairs, and are only appended to. N.blocks is blocks end to end. N.index has a
// label and a stamp for each, and is all that a start has to read. Numbers are big-endian, or uvarints.
//
//	block:  checksum (4), the position before it (16), whether it has references (1), entries
//	entry:  view, time, size of the effects (uvarints), effects
//	label:  checksum (4), chain (2), generation (8), the position before it (16), last (8), date (8), offset (4), size (4),
//	        size of the values that it refers to (4)
//	stamp:  inverted checksum (4), the node's running time (8), the chain's that it logs (8), its last entry's view (8), a copy's date (8), zeros
//
// A release of format 8 ages blocks by their dates, and writes no stamps. It skips one, since that is as long as a label and unsound.
//
// They need no recovery. The store syncs them before it lets the log forget an entry,
// so whatever a crash tears off is replayed, and each process starts files of its own.
const (
	blockHeaderLen = 5 + disk.PositionBytes
	labelLen       = 42 + disk.PositionBytes

	// unstamped stands for the running time of a block that has no stamp.
	unstamped time.Duration = -1

	blocksFormat = "%010d.blocks"
	indexFormat  = "%010d.index"
)

var be, castagnoli = binary.BigEndian, crc32.MakeTable(crc32.Castagnoli)

// place is where a block lies.
type place struct{ file, offset, size, valueBytes uint32 }

// sum fills in the checksum that the bytes start with.
func sum(b []byte) { be.PutUint32(b, crc32.Checksum(b[4:], castagnoli)) }

func sound(b []byte) bool { return be.Uint32(b) == crc32.Checksum(b[4:], castagnoli) }

// appendBlock puts the references, if there are any, in the places of their values.
func appendBlock(out []byte, entries []kv.Entry, refs []reference) []byte {
	start := len(out)
	out = append(disk.AppendPosition(be.AppendUint32(out, 0), entries[0].Prev()), byte(min(len(refs), 1)))
	var shortened kv.Batch
	for i, e := range entries {
		if next := i + 4; next < len(entries) { // They lie all over memory, and were last used seconds ago.
			prefetch.Bytes(entries[next].Effects[:min(len(entries[next].Effects), 512)])
		}
		if len(refs) > 0 && refs[0].seq == e.Seq {
			shortened, refs = withRefs(shortened[:0], e.Effects, refs)
			e.Effects = shortened
		}
		out = binary.AppendUvarint(binary.AppendUvarint(out, uint64(e.View)), uint64(e.Time))
		out = append(binary.AppendUvarint(out, uint64(len(e.Effects))), e.Effects...)
	}
	sum(out[start:])
	return out
}

func hasRefs(block []byte) bool { return block[blockHeaderLen-1] != 0 }

// parseBlock returns entries that point into data, or none if that is no sound block.
func parseBlock(data []byte) (entries []kv.Entry) {
	if len(data) < blockHeaderLen || !sound(data) {
		return nil
	}
	prev := disk.ParsePosition(data[4:])
	for data = data[blockHeaderLen:]; len(data) > 0; {
		var numbers [3]uint64
		for i := range numbers {
			number, n := binary.Uvarint(data)
			if n <= 0 {
				return nil
			}
			numbers[i], data = number, data[n:]
		}
		size := numbers[2]
		if size > uint64(len(data)) {
			return nil
		}
		at := view.Position{View: view.Number(numbers[0]), Seq: prev.Seq + 1}
		entries = append(entries, kv.Entry{Position: at, PrevView: prev.View, Time: kv.Timestamp(numbers[1]), Effects: data[:size:size]})
		prev, data = at, data[size:]
	}
	return entries
}

func appendLabel(out []byte, b *block, at place) []byte {
	start := len(out)
	out = be.AppendUint64(be.AppendUint16(be.AppendUint32(out, 0), uint16(b.chain)), b.generation)
	out = be.AppendUint64(be.AppendUint64(disk.AppendPosition(out, b.prev), uint64(b.last)), uint64(b.date()))
	out = be.AppendUint32(be.AppendUint32(be.AppendUint32(out, at.offset), at.size), at.valueBytes)
	sum(out[start:])
	return out
}

// date is that of the block's newest entry. A view's marker has none that can be trusted.
func (b *block) date() (newest kv.Timestamp) {
	for _, e := range b.entries {
		if len(e.Effects) == 0 {
			e.Time = kv.Timestamp(time.Now().UnixMilli())
		}
		newest = max(newest, e.Time)
	}
	return newest
}

func appendStamp(out []byte, b *block) []byte {
	var stamp [labelLen]byte
	be.PutUint64(stamp[4:], uint64(b.stored))
	be.PutUint64(stamp[12:], uint64(b.ran))
	be.PutUint64(stamp[20:], uint64(b.lastView))
	be.PutUint64(stamp[28:], uint64(b.made))
	be.PutUint32(stamp[:], ^crc32.Checksum(stamp[4:], castagnoli))
	return append(out, stamp[:]...)
}

// takeStamp is given what follows the block's label.
func (b *block) takeStamp(rest []byte) {
	if len(rest) >= labelLen && be.Uint32(rest) == ^crc32.Checksum(rest[4:labelLen], castagnoli) {
		b.stored, b.ran = time.Duration(be.Uint64(rest[4:])), time.Duration(be.Uint64(rest[12:]))
		b.lastView, b.dated = view.Number(be.Uint64(rest[20:])), 0
		b.made = kv.Timestamp(be.Uint64(rest[28:]))
	}
}

func parseLabel(label []byte, file uint32) *block {
	prev := disk.ParsePosition(label[14:])
	return &block{
		chain: view.ChainID(be.Uint16(label[4:])), generation: be.Uint64(label[6:]), prev: prev,
		last: view.Seq(be.Uint64(label[30:])), lastView: prev.View, stored: unstamped, dated: kv.Timestamp(be.Uint64(label[38:])),
		place: place{file, be.Uint32(label[46:]), be.Uint32(label[50:]), be.Uint32(label[54:])},
	}
}

// file is a pair.
type file struct {
	number uint32
	bytes  int64         // of both
	stored time.Duration // that of its newest block
	contents

	links      map[blob.FileID]*link
	valueBytes int64 // that it refers to
}

// files is the folder. But for read and bytes, it belongs to whoever holds Store.writing.
type files struct {
	stretched atomic.Int64 // see Store.Stretch
	bad       sync.Map     // has the place of each block that Damaged was told of
	// unlinking is held to read from a block until its values have been read, since thin may change where they are.
	unlinking sync.RWMutex

	// lostUpTo is the running time of the newest entry that has been removed, and cutShort says that it went for lack of room.
	lostUpTo atomic.Int64
	cutShort atomic.Bool

	opts  Options
	all   []file // oldest first
	next  uint32
	bytes atomic.Int64

	// These are for the last file, if it takes more blocks.
	blocks, index    vfs.File
	started          time.Time
	size, underWay   int64 // of blocks, and how much of that is on its way to the disk
	unsynced, linked bool  // since the last sync
	buffer, labeled  []byte
}

func (f *files) path(format string, number uint32) string {
	return f.opts.FS.PathJoin(f.opts.Dir, fmt.Sprintf(format, number))
}

// open passes every block to found, in the order in which they were written.
func (f *files) open(found func(*block)) error {
	if err := disk.MakeDir(f.opts.FS, f.opts.Dir); err != nil {
		return err
	}
	if err := disk.Remove(f.opts.FS, f.thinningPath()); err != nil {
		return err
	}
	names, err := f.opts.FS.List(f.opts.Dir)
	if err != nil {
		return err
	}
	links := map[uint32]map[blob.FileID]*link{} // for every pair
	for _, name := range names {
		var number uint32
		var id blob.FileID
		parts, _ := fmt.Sscanf(name, "%d.%d.", &number, &id)
		if parts > 0 && links[number] == nil {
			links[number] = map[blob.FileID]*link{}
		}
		if parts > 1 {
			links[number][id] = &link{}
		}
	}
	for _, number := range slices.Sorted(maps.Keys(links)) {
		labels, _ := f.readIndex(number) // A label that is missing is a gap like any other.
		pair := file{number: number, bytes: int64(len(labels)), stored: math.MinInt64, links: links[number]}
		if info, err := f.opts.FS.Stat(f.path(blocksFormat, number)); err == nil {
			pair.bytes += info.Size()
		}
		for rest := labels; len(rest) >= labelLen; rest = rest[labelLen:] {
			if sound(rest[:labelLen]) {
				b := parseLabel(rest, number)
				date := b.dated
				b.takeStamp(rest[labelLen:])
				pair.add(b, date)
				pair.valueBytes += int64(b.place.valueBytes)
				found(b)
			}
		}
		f.all, f.next = append(f.all, pair), number+1
	}
	f.measure() // This finds the orphans before the store can use their IDs again.
	return nil
}

// noteStored follows open, once the block has a running time.
func (f *files) noteStored(b *block) {
	i, _ := f.search(b.place.file)
	f.all[i].stored = max(f.all[i].stored, b.stored)
}

// readIndex returns what it can, even with an error.
func (f *files) readIndex(number uint32) ([]byte, error) {
	index, err := f.opts.FS.Open(f.path(indexFormat, number))
	if err != nil {
		return nil, err
	}
	defer index.Close()
	return io.ReadAll(index)
}

// read returns a block's entries, or none if they are gone or damaged.
func (f *files) read(b *block) []kv.Entry {
	entries, err := f.tryRead(b)
	if errors.Is(err, disk.ErrDamaged) {
		if _, known := f.bad.LoadOrStore(b.place, true); !known {
			f.opts.Damaged(fmt.Errorf("the block at offset %d of %s, whose readers will get it from other members: %w", b.place.offset, f.path(blocksFormat, b.place.file), err))
		}
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) { // Otherwise it has just been trimmed.
		f.opts.Logger.Warn("a block of the change feed is unreadable; its readers will get it from other members",
			"chain", b.chain, "file", f.path(blocksFormat, b.place.file), "offset", b.place.offset, "error", err)
	}
	return entries
}

func (f *files) readAt(at place) ([]byte, error) {
	blocks, err := f.opts.FS.Open(f.path(blocksFormat, at.file))
	if err != nil {
		return nil, err
	}
	defer blocks.Close()
	data := make([]byte, at.size)
	if _, err := blocks.ReadAt(data, int64(at.offset)); err != nil && err != io.EOF {
		return nil, err
	}
	return data, nil
}

func (f *files) tryRead(b *block) ([]kv.Entry, error) {
	f.unlinking.RLock()
	defer f.unlinking.RUnlock()
	data, err := f.readAt(b.place)
	if err != nil {
		return nil, err
	}
	entries := parseBlock(data)
	if len(entries) == 0 || entries[0].Prev() != b.prev || entries[len(entries)-1].Seq != b.last {
		return nil, disk.Damaged("its checksum or its label is wrong")
	}
	for i := 0; hasRefs(data) && i < len(entries); i++ {
		if entries[i].Effects, err = f.withValues(b.place.file, entries[i].Effects); err != nil {
			return nil, err
		}
	}
	return entries, nil
}

// isFull reports whether the last pair has its share of the limit.
func (f *files) isFull() bool {
	last := f.all[len(f.all)-1]
	return last.bytes+last.valueBytes >= min(f.opts.Bytes/filesKept, maxFileBytes)
}

// write appends the first few blocks, at least one, and returns their places.
func (f *files) write(queue []*block) (places []place, err error) {
	if f.blocks == nil || f.isFull() {
		if err := f.start(); err != nil {
			return nil, err
		}
	}
	last := &f.all[len(f.all)-1]
	f.buffer, f.labeled = f.buffer[:0], f.labeled[:0]
	for _, b := range queue {
		refs, start := b.refs, len(f.buffer)
		if !f.link(refs) {
			refs = nil
		}
		f.buffer = appendBlock(f.buffer, b.entries, refs)
		at := place{file: last.number, offset: uint32(f.size) + uint32(start), size: uint32(len(f.buffer) - start)}
		for _, ref := range refs {
			at.valueBytes += uint32(ref.Size())
		}
		places, f.labeled = append(places, at), appendStamp(appendLabel(f.labeled, b, at), b)
		last.add(b, b.date())
		last.bytes += int64(at.size) + 2*labelLen
		last.valueBytes += int64(at.valueBytes)
		if last.stored = max(last.stored, b.stored); len(f.buffer) >= disk.SyncBytes || f.isFull() {
			break
		}
	}
	f.size, f.unsynced = f.size+int64(len(f.buffer)), true
	if _, err = f.blocks.Write(f.buffer); err == nil {
		_, err = f.index.Write(f.labeled)
	}
	if err == nil && f.size-f.underWay >= disk.SyncBytes {
		f.underWay = f.size
		_, err = f.blocks.SyncTo(f.size)
	}
	return places, err
}

// start moves on to a new file.
func (f *files) start() (err error) {
	if err := f.finish(); err != nil {
		return err
	}
	f.all, f.started, f.size, f.underWay = append(f.all, file{number: f.next, links: map[blob.FileID]*link{}}), time.Now(), 0, 0
	if f.index, err = f.opts.FS.Create(f.path(indexFormat, f.next), vfs.WriteCategoryUnspecified); err != nil {
		return err
	}
	if f.blocks, err = f.opts.FS.Create(f.path(blocksFormat, f.next), vfs.WriteCategoryUnspecified); err != nil {
		return errors.Join(err, f.index.Close())
	}
	f.next++
	return disk.SyncDir(f.opts.FS, f.opts.Dir)
}

func (f *files) sync() error {
	if !f.unsynced {
		return nil
	}
	err := errors.Join(f.blocks.SyncData(), f.index.SyncData())
	if f.linked {
		err = errors.Join(err, disk.SyncDir(f.opts.FS, f.opts.Dir))
	}
	f.unsynced, f.linked = false, false
	return err
}

func (f *files) finish() error { return errors.Join(f.sync(), f.close()) }

func (f *files) close() error {
	if f.blocks == nil {
		return nil
	}
	err := errors.Join(f.blocks.Close(), f.index.Close())
	f.blocks, f.index, f.unsynced = nil, nil, false
	return err
}

// trim removes the oldest files while they have nothing since that running time, take too much, or are not in use.
func (f *files) trim(since time.Duration, firstInUse uint32) (removed bool, err error) {
	if f.blocks != nil && time.Since(f.started) > f.opts.grain() {
		err = f.finish()
	}
	for size := f.measure(); err == nil && len(f.all) > 0; size = f.measure() {
		oldest, limit := f.all[0], max(f.opts.Bytes, f.stretched.Load())
		wanted := oldest.stored > since && f.opts.Retention > 0 && oldest.number >= firstInUse
		if wanted && size <= limit {
			return removed, nil
		} else if wanted && f.thin(limit) {
			continue
		}
		var i int
		if wanted {
			i = f.firstToGo()
		}
		f.lostUpTo.Store(max(f.lostUpTo.Load(), int64(oldest.stored)))
		f.cutShort.Store(oldest.stored > since && oldest.number >= firstInUse)
		if len(f.all) == 1 {
			err = f.close()
		}
		err, f.all, removed = errors.Join(err, f.remove(f.all[i])), slices.Delete(f.all, i, i+1), true
	}
	return removed, err
}

// trimFrom removes the newest files, from this one on. None may be open.
func (f *files) trimFrom(number uint32) (err error) {
	for len(f.all) > 0 && f.all[len(f.all)-1].number >= number {
		err, f.all = errors.Join(err, f.remove(f.all[len(f.all)-1])), f.all[:len(f.all)-1]
	}
	return err
}

func (f *files) remove(pair file) (err error) {
	paths := []string{f.path(blocksFormat, pair.number), f.path(indexFormat, pair.number)}
	for id := range pair.links {
		paths = append(paths, f.valuesPath(pair.number, id))
	}
	for _, path := range paths {
		err = errors.Join(err, disk.Remove(f.opts.FS, path))
	}
	return err
}

// has reports whether a file has not been trimmed.
func (f *files) has(number uint32) bool {
	_, found := f.search(number)
	return found
}

func (f *files) search(number uint32) (index int, found bool) {
	return slices.BinarySearchFunc(f.all, number, func(pair file, number uint32) int { return cmp.Compare(pair.number, number) })
}
