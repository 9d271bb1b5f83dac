package wal

import (
	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// Lacking reports whether damage has taken entries that the tables have no effects of. The chain must
// then take no Append, and apply nothing, until Mend. Its Tip still says where its log ended.
func (c *Chain) Lacking() bool { return c.lacking.Load() }

// Committed returns how far the entries of a Lacking chain are known to have committed.
func (c *Chain) Committed() view.Seq { return c.committed }

// Tip returns the position of the last entry that was synced.
func (c *Chain) Tip() view.Position { return c.tip().Position }

func (c *Chain) tip() tip {
	x := &c.index
	x.mu.Lock()
	defer x.mu.Unlock()
	return tip{c.id, x.generation.Load(), x.tip}
}

// Base returns the entry before the first that the log may have.
func (c *Chain) Base() view.Seq {
	base, _ := c.index.span()
	return base
}

// Find returns what the log has at seq, if that can be read. Unlike Read, it may return an entry that
// a lost one replaced. So it is for those who know the position that they want.
func (c *Chain) Find(seq view.Seq) (e kv.Entry, found bool) {
	entries, _ := readRecords(c.log.opts, c.index.placeOf(seq))
	if len(entries) == 0 {
		return e, false
	}
	return entries[0], true
}

// Mend makes the entries all that follows the checkpoint of a Lacking chain, and returns once they are on disk.
// They go in one frame, so a crash leaves the log as it was, or mended.
func (c *Chain) Mend(checkpoint view.Position, entries []kv.Entry) {
	if len(entries) > 0 {
		c.Append(entries, 0)
	} else {
		end := &tip{c.id, c.index.generation.Load(), checkpoint}
		c.log.writer.queue.push(func(jobs []job) []job { return append(jobs, job{chain: c, endAt: end}) })
	}
	c.log.Drain()
	c.SetApplied(max(checkpoint.Seq, min(c.committed, c.Tip().Seq)))
}

// SetMended ends Lacking, once the caller has applied what Mend logged.
func (c *Chain) SetMended() { c.lacking.Store(false) }
