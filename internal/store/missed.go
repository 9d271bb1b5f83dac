package store

import (
	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// A node that has been away fetches the entries that it missed (C1). At the peak the log may reach back only half a
// minute, and a longer one would cost memory for each entry and time at each start. The change feed has the same entries
// and costs only disk. So it supplies them, and grows while a chain lacks a member.

const (
	// maxMissedBytes is over eight minutes of the peak on a node that holds all 400 chains.
	maxMissedBytes = 16 << 30
	// feedShrinkBytes are given back in a second, since removing gigabytes at once would hold up the log's syncs.
	feedShrinkBytes = 128 << 20
)

// KeepMissed says whether some chain of this node lacks a member, which may come back for what it missed.
func (s *Store) KeepMissed(keep bool) { s.keepMissed.Store(keep) }

// fitFeed is called once a second. The feed never grows into the last of the disk.
func (s *Store) fitFeed(space Space) {
	limit := s.opts.feedShare(space)
	// A chain that is whole but damaged needs the feed too, to use the keys of a node that returns (D3).
	if (s.keepMissed.Load() || len(s.InNeed()) > 0) && space.Free > 2*space.Reserve {
		limit = max(limit, s.opts.missedBytes)
	}
	s.feed.Stretch(max(limit, min(s.feed.Size()-feedShrinkBytes, max(s.opts.sharedBytes, s.opts.missedBytes))))
}

// feedShare is what the feed may take beyond its usual size. It only borrows that, while the disk has plenty of room,
// so it never brings on a full disk, however many nodes share one.
func (o Options) feedShare(space Space) int64 {
	if space.Free > max(space.Size/4, 2*space.Reserve) {
		return o.sharedBytes
	}
	return 0
}

// EntriesAfter is Entries for a log that ends at a position, and looks in the change feed first.
// That has the newest entries in memory and the others in blocks, while each entry of the log takes a read of the disk.
// It returns nil if it has no entry that follows that very position.
func (c *Chain) EntriesAfter(at view.Position, maxBytes int) []kv.Entry {
	// The feed outlasts a purge. A new replica must not get from it, into its log and tables, what that has removed.
	if at.Seq == 0 && len(c.Entries(1, 0)) == 0 {
		return nil
	}
	entries := c.fedEntries(at.Seq+1, maxBytes)
	if len(entries) == 0 {
		entries = c.Entries(at.Seq+1, maxBytes)
	}
	if len(entries) == 0 || entries[0].Prev() != at {
		return nil
	}
	return entries
}

func (c *Chain) fedEntries(from view.Seq, maxBytes int) (entries []kv.Entry) {
	for applied := c.Applied(); ; {
		block := c.feed.Entries(from + view.Seq(len(entries)))
		if len(block) == 0 {
			return entries
		}
		for _, e := range block {
			if maxBytes -= e.Size(); e.Seq > applied || maxBytes < 0 && len(entries) > 0 {
				return entries
			}
			entries = append(entries, e)
		}
	}
}
