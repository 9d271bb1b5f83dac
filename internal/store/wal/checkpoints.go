package wal

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/store/disk"
)

// While the tables flush, the log grows beyond its size. At these parts of Options.Bytes the flush
// is hurried, and then awaited: a disk that takes no tables at all must not be filled with log.
const hurryFlushAt, awaitFlushAt = 8, 2

// checkpoints is what the writer knows of the tables. To ask them takes milliseconds, and a flush may take seconds, so
// both happen in the background. An old answer is safe, since it can only make the log keep more.
type checkpoints struct {
	flushed atomic.Pointer[map[view.ChainID]disk.Checkpoint]
	asking  atomic.Bool
	asked   sync.WaitGroup

	// Only the writer uses these.
	hurry   func()
	overdue int64 // the bytes that have been logged since a segment first stayed for the tables' sake
}

// latest returns the checkpoints that are known to outlast a crash.
func (c *checkpoints) latest(o Options) map[view.ChainID]disk.Checkpoint {
	if c.overdue > o.Bytes/awaitFlushAt {
		c.finish()
	}
	return *c.flushed.Load()
}

// renew follows each segment, of so many bytes. With flush, the tables are first asked to catch up.
func (c *checkpoints) renew(o Options, flush bool, bytes int) {
	if c.overdue += int64(bytes); !flush {
		c.overdue = 0
	}
	if !c.asking.Swap(true) {
		unhurried, hurry := context.WithCancel(context.Background())
		c.hurry = hurry
		c.asked.Go(func() {
			if flush {
				o.Tables.Flush(unhurried)
			}
			c.flushed.Store(new(o.Tables.Flushed()))
			c.asking.Store(false)
		})
	}
	if c.overdue > o.Bytes/hurryFlushAt {
		c.hurry()
	}
}

// finish waits for the question that is under way, if there is one.
func (c *checkpoints) finish() {
	if c.hurry != nil {
		c.hurry()
	}
	c.asked.Wait()
}
