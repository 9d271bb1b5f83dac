package engine

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/colblk"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/record"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/store/disk"
)

// maxDirectBytes of blocks are read for one group. A larger one is left to Pebble, which stops when its caller does.
const maxDirectBytes = 128 << 10

// directTable is a table of records whose blocks are read without Pebble's iterators or its cache.
type directTable struct {
	groups    bitFilter
	ends      []place  // for each block: at least that of its last key, and at most that of the next block's first
	offsets   []uint32 // of each block, and of the end of the last
	deletions []deletion
	checksum  block.ChecksumType

	mu   sync.RWMutex
	file vfs.File // nil once it is closed
	fd   uintptr
	// inMemory says that its file system has no disk. That cannot be asked for a read that does not wait.
	inMemory bool
}

var errNotDirect = errors.New("only Pebble can read the table")

// openDirect returns nil if only Pebble can read the table. One of the last level needs no filter: it has nearly every group in its bounds.
func (e *Engine) openDirect(path string, filtered bool) *directTable {
	t := new(directTable)
	separators, err := e.readSeparators(path)
	if err != nil || e.withTable(path, func(table *sstable.Reader, _ sstable.ReadableFile) error { return t.describe(table) }) != nil ||
		len(t.offsets) != len(separators)+1 {
		return nil
	}
	t.ends = make([]place, len(separators))
	for i, separator := range separators {
		t.ends[i] = placeOfRow(separator)
	}
	if filtered {
		t.groups = groupsIn(e.readKeyList(path))
	}
	if t.file, err = e.opts.FS.Open(path, vfs.RandomReadsOption); err != nil {
		return nil
	}
	if t.fd = t.file.Fd(); t.fd != vfs.InvalidFd {
		disk.ForgoAccessTimes(t.fd)
		t.inMemory = disk.IsInMemory(t.fd)
	}
	return t
}

func (t *directTable) describe(table *sstable.Reader) error {
	layout, err := table.Layout()
	if err != nil || !layout.Format.BlockColumnar() || len(layout.ValueBlock) > 0 {
		return errNotDirect
	}
	t.offsets = make([]uint32, 1, len(layout.Data)+1)
	for i, handle := range layout.Data {
		end := handle.Offset + handle.Length + block.TrailerLen
		if handle.Offset != uint64(t.offsets[i]) || end >= 1<<32 {
			return errNotDirect
		}
		t.offsets = append(t.offsets, uint32(end))
	}
	t.checksum = table.BlockReader().ChecksumType()
	t.deletions, err = deletionsOf(table)
	return err
}

// groupsIn returns a filter that may have any group, if the list is no good.
func groupsIn(list keyList) bitFilter {
	if list.mark == "" {
		return nil
	}
	var places []place
	for key := range list.all {
		if at := placeOfRow(key); len(places) == 0 || at != places[len(places)-1] {
			places = append(places, at)
		}
	}
	filter := newBitFilter(len(places))
	for _, at := range places {
		filter.add(at.hash())
	}
	return filter
}

func (t *directTable) bytes() int {
	if t == nil {
		return 0
	}
	return 8*len(t.groups) + 8*len(t.ends) + 4*len(t.offsets)
}

func (t *directTable) close() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.file.Close()
	t.file = nil
}

// readAt fails if it would have to wait, and may not.
func (t *directTable) readAt(into []byte, offset uint32, mayWait bool, waits *disk.Waits) bool {
	if !t.mu.TryRLock() { // It is being closed, perhaps behind a read that has stalled.
		return false
	}
	defer t.mu.RUnlock()
	if t.file == nil {
		return false
	}
	if !t.inMemory && t.fd != vfs.InvalidFd && disk.ReadCached(t.fd, into, int64(offset)) {
		return true
	} else if !t.inMemory && !mayWait {
		return false
	}
	defer waits.End(waits.Begin())
	n, _ := t.file.ReadAt(into, int64(offset))
	return n == len(into)
}

// groupRows are the rows that the tables have of one group, with the newer rows of a key first.
type groupRows struct {
	mayWait bool   // for the disk
	start   []byte // of their keys
	rows    []groupRow
	deleted Spans // by the tables that have been read, in no order

	blocks, keys []byte
	decoder      colblk.DataBlockDecoder
	inBlock      colblk.DataBlockIter
	merger       merger
}

type groupRow struct {
	key, value []byte
	kind       pebble.InternalKeyKind
}

// directGroup reads the group into r.group by the directory, and reports whether it could.
func (r *Reader) directGroup(g kv.Group) bool {
	if r.group == nil {
		r.group = &groupRows{mayWait: true}
	}
	return r.err == nil && len(r.holes) == 0 && r.engine.readGroup(r.group, r.directory, r.chain, g)
}

var rowsAtOnce = sync.Pool{New: func() any { return new(groupRows) }}

// GroupAtOnce is Reader.Group as of now, for a caller that must not wait for the disk.
// It yields nothing, and returns false, unless the directory leads to blocks that the page cache has.
func (e *Engine) GroupAtOnce(chain view.ChainID, g kv.Group, yield func(key []byte, stored record.Record) bool) bool {
	found := rowsAtOnce.Get().(*groupRows)
	defer rowsAtOnce.Put(found)
	cuts, holes := e.cuts.Load(), e.holes.Load()
	if len((*holes)[chain]) > 0 || !e.readGroup(found, e.directories.present.Load(), chain, g) ||
		e.holes.Load() != holes || e.cutSince(cuts) != nil {
		return false
	}
	e.directories.noteMiss()
	return found.each(yield)
}

// readGroup reports whether the directory, which may be nil, has served the group.
func (e *Engine) readGroup(found *groupRows, dir *directory, chain view.ChainID, g kv.Group) bool {
	at := placeOf(chain, g)
	if dir == nil || !e.directories.isCurrent(dir, chain, at) {
		return false
	}
	hash := at.hash()
	found.start = appendRecordKey(found.start[:0], chain, g[:])
	found.rows, found.deleted, found.blocks, found.keys = found.rows[:0], found.deleted[:0], found.blocks[:0], found.keys[:0]
	for _, t := range dir.tables {
		if at < t.first || at > t.last {
			continue
		} else if t.directTable == nil {
			return false
		}
		deletions := t.deletionsAt(at)
		if t.groups.mayHave(hash) && !found.addTable(e, t.directTable, at, deletions) {
			return false
		}
		for _, d := range deletions {
			found.deleted = append(found.deleted, d.Span)
		}
	}
	slices.SortStableFunc(found.rows, func(a, b groupRow) int { return bytes.Compare(a.key, b.key) })
	return true
}

// deletionsAt returns those that may reach a place.
func (t *directTable) deletionsAt(at place) []deletion {
	first, _ := slices.BinarySearchFunc(t.deletions, at, func(d deletion, at place) int { return cmp.Compare(placeOfRow(d.To), at) })
	end := first
	for end < len(t.deletions) && placeOfRow(t.deletions[end].From) <= at {
		end++
	}
	return t.deletions[first:end]
}

func (g *groupRows) addTable(e *Engine, t *directTable, at place, deletions []deletion) bool {
	for i, _ := slices.BinarySearch(t.ends, at); i < len(t.ends); i++ {
		if !g.readBlock(e, t, i) {
			return false
		}
		for row := g.inBlock.SeekGE(g.start, 0); row != nil; row = g.inBlock.Next() {
			key := row.K.UserKey
			if !bytes.HasPrefix(key, g.start) {
				return true
			}
			// A range that a table deletes takes its own older rows, and all those of the tables that follow.
			if slices.ContainsFunc(g.deleted, func(s Span) bool { return s.Has(key) }) ||
				slices.ContainsFunc(deletions, func(d deletion) bool { return d.Has(key) && d.SeqNum > uint64(row.SeqNum()) }) {
				continue
			}
			g.keys = append(g.keys, key...)
			g.rows = append(g.rows, groupRow{g.keys[len(g.keys)-len(key)+prefixLen:], row.InPlaceValue(), row.Kind()})
		}
		if t.ends[i] > at {
			break
		}
	}
	return true
}

// readBlock has inBlock go through one of a table's blocks, unless that is bad.
func (g *groupRows) readBlock(e *Engine, t *directTable, i int) bool {
	const alignment = 8 // which Pebble's decoder needs
	start, size := (len(g.blocks)+alignment-1)&^(alignment-1), int(t.offsets[i+1]-t.offsets[i])
	if start+size > maxDirectBytes {
		return false
	}
	g.blocks = slices.Grow(g.blocks, max(start+size-len(g.blocks), 2*alignment))[:start+size]
	data, length := g.blocks[start:], size-block.TrailerLen
	if !t.readAt(data, t.offsets[i], g.mayWait, e.opts.Waits) || block.CompressionIndicator(data[length]) != block.NoCompressionIndicator ||
		block.ValidateChecksum(t.checksum, data, block.Handle{Length: uint64(length)}) != nil {
		return false
	}
	schema := e.pebble.KeySchemas[e.pebble.KeySchema]
	g.decoder.Init(schema, data[:length])
	g.inBlock.InitOnce(schema, comparer, nil)
	return g.inBlock.Init(&g.decoder, block.IterTransforms{}) == nil
}

// each yields the keys' records, as Pebble would have merged them, and reports whether it came to their end.
func (g *groupRows) each(yield func(key []byte, stored record.Record) bool) bool {
	for rows := g.rows; len(rows) > 0; {
		count := 1
		for count < len(rows) && bytes.Equal(rows[count].key, rows[0].key) {
			count++
		}
		if stored, exists := g.merge(rows[:count]); exists && !yield(rows[0].key, stored) {
			return false
		}
		rows = rows[count:]
	}
	return true
}

func (g *groupRows) merge(rows []groupRow) (stored record.Record, exists bool) {
	isSet := func(row groupRow) bool {
		return row.kind == pebble.InternalKeyKindSet || row.kind == pebble.InternalKeyKindSetWithDelete
	}
	if rows[0].kind != pebble.InternalKeyKindMerge {
		return rows[0].value, isSet(rows[0])
	}
	m := &g.merger
	m.merged = append(m.merged[:0], rows[0].value...)
	for _, row := range rows[1:] {
		if row.kind == pebble.InternalKeyKindMerge || isSet(row) {
			m.MergeOlder(row.value)
		}
		if row.kind != pebble.InternalKeyKindMerge {
			break
		}
	}
	stored, _, _ = m.Finish(true)
	return stored, true
}
