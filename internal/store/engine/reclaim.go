package engine

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tallow-arcade/picket/internal/sys/wait"
)

// FlushAtPace is Flush for a caller that can wait. It reports whether that ended before ctx did.
func (e *Engine) FlushAtPace(ctx context.Context) bool {
	flushed, err := e.db.AsyncFlush()
	e.check(err)
	select {
	case <-flushed:
		return true
	case <-ctx.Done():
		return false
	}
}

// usage is kept up to date between two calls of Measure, since a small disk can fill meanwhile.
type usage struct{ tables, unflushed, compacted atomic.Int64 }

func (u *usage) noteFlush(info pebble.FlushInfo) {
	for _, table := range info.Output {
		u.tables.Add(int64(table.Size))
	}
	// The input counts Pebble's overhead too, so it is more than was added for it.
	u.unflushed.Add(-min(int64(info.InputBytes), u.unflushed.Load()))
}

// Usage returns about how many bytes the tables and the files of IDs have, and how many are on their way there. It never waits.
func (e *Engine) Usage() (tables, unflushed int64) {
	return e.usage.tables.Load() + e.ids.bytes.Load(), e.usage.unflushed.Load()
}

// maxCompactionBytes is about the most that compactions write before they remove anything.
const maxCompactionBytes = 1 << 30

// Needs returns the room that it takes to flush the tables, and so many bytes more, and then to compact all of that at once.
// What compactions have written so far has come out of their share.
func (e *Engine) Needs(more int64) int64 {
	tables, unflushed := e.Usage()
	unflushed += more
	return unflushed + max(min(tables+unflushed, maxCompactionBytes)-e.usage.compacted.Load(), 0)
}

// Measure brings Usage and Needs up to date with compactions.
func (e *Engine) Measure() {
	metrics := e.db.Metrics()
	e.usage.tables.Store(metrics.Total().TablesSize)
	e.usage.compacted.Store(metrics.Compact.InProgressBytes)
}

// Pinned returns the bytes of the replaced tables that open Readers keep, and whether they keep more than one flushed memtable.
func (e *Engine) Pinned() (tables int64, muchMemory bool) {
	metrics := e.db.Metrics()
	return int64(metrics.Table.ZombieSize), metrics.MemTable.ZombieSize > 2*memTableBytes // Pebble itself keeps one, to use again.
}

// compactStepBytes bounds the room that Compact takes before it frees any.
const compactStepBytes = 256 << 20

// Compact frees the space of all that has been deleted or overwritten, unless ctx ends first.
func (e *Engine) Compact(ctx context.Context) {
	levels, err := e.db.SSTables()
	e.check(err)
	e.compactFrom(ctx, []byte{sectionCheckpoints}, levels[len(levels)-1])
}

// compactFrom is given the last level's tables from the start on.
func (e *Engine) compactFrom(ctx context.Context, start []byte, last []pebble.SSTableInfo) {
	for _, end := range append(stepEnds(last), []byte{sectionRows + 1}) {
		if err := e.db.Compact(ctx, start, end, false); ctx.Err() == nil && !errors.Is(err, pebble.ErrCancelledCompaction) && e.isDamage(err) {
			e.CutOutDamage() // which rewrites that part
		}
		start = end
	}
}

// stepEnds returns keys that divide a level into steps.
func stepEnds(level []pebble.SSTableInfo) (ends [][]byte) {
	var size uint64
	for _, table := range level {
		if size >= compactStepBytes {
			ends, size = append(ends, table.Smallest.UserKey), 0
		}
		size += table.Size
	}
	return ends
}

// Purge rewrites every table, unless ctx ends first. Compact leaves a table alone once it has reached the last
// level, and one that was written while a Snapshot was open may have taken deleted values there.
func (e *Engine) Purge(ctx context.Context) {
	e.Flush()
	e.Compact(ctx)
	levels, err := e.db.SSTables()
	e.check(err)
	for _, table := range levels[len(levels)-1] {
		// A tombstone within a table's range makes the next compaction rewrite it. No real key is this long.
		e.check(e.db.Delete(slices.Concat(table.Smallest.UserKey, make([]byte, 8<<10)), pebble.NoSync))
	}
	e.Flush()
	e.Compact(ctx)
	e.awaitRemoval(ctx)
}

// awaitRemoval waits for Pebble to remove the files of the tables that it has replaced so far.
func (e *Engine) awaitRemoval(ctx context.Context) {
	names, err := e.opts.FS.List(e.opts.Dir)
	e.check(err)
	for _, name := range names {
		for strings.HasSuffix(name, ".sst") && e.isObsolete(name) && wait.Sleep(ctx, 10*time.Millisecond) {
		}
	}
}

// isObsolete reports whether a file is there, and no table is in it. One that is still being written counts.
func (e *Engine) isObsolete(name string) bool {
	levels, err := e.db.SSTables()
	e.check(err)
	_, err = e.opts.FS.Stat(e.opts.FS.PathJoin(e.opts.Dir, name))
	return err == nil && !slices.ContainsFunc(slices.Concat(levels...), func(table pebble.SSTableInfo) bool {
		return table.BackingSSTNum.String()+".sst" == name
	})
}
