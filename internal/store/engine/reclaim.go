package engine

import (
	"context"

	"github.com/cockroachdb/pebble/v2"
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

// Bytes returns the size of all tables.
func (e *Engine) Bytes() int64 { return e.db.Metrics().Total().TablesSize }

// compactStepBytes bounds the room that Compact takes before it frees any.
const compactStepBytes = 256 << 20

// Compact frees the space of all that has been deleted or overwritten, unless ctx ends first.
func (e *Engine) Compact(ctx context.Context) {
	levels, err := e.db.SSTables()
	e.check(err)
	start := []byte{sectionCheckpoints}
	for _, end := range append(stepEnds(levels[len(levels)-1]), []byte{sectionRows + 1}) {
		if err := e.db.Compact(ctx, start, end, false); ctx.Err() == nil {
			e.check(err)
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
