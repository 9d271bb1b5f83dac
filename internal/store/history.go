package store

import (
	"context"
	"io"
	"time"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/store/feed"
)

const (
	// feedRate is how many bytes a second all readers of the feed get together, while the disk has time for them.
	// It bounds the CPU that they take too. Following the whole peak takes 32 MB a second of all nodes together.
	feedRate = 48 << 20
	// maxFeedReads bounds the blocks that have been read, and wait to be counted against that rate.
	maxFeedReads = 2
)

// History returns the chain's applied entries. Its methods may wait for the disk, but hold no lock meanwhile.
func (c *Chain) History() kv.History { return applied{c} }

type applied struct{ *Chain }

func (h applied) Newest() view.Position {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.applied
}

func (h applied) Oldest() view.Position {
	newest := h.Newest()
	if oldest, any := h.feed.Oldest(newest.Seq); any {
		return oldest
	}
	return newest
}

func (h applied) Entries(from view.Seq) []kv.Entry {
	h.store.readingFeed <- struct{}{}
	defer func() { <-h.store.readingFeed }()
	entries := h.feed.EntriesOrLingering(from)
	h.store.feedReads.Wait(context.Background(), kv.SizeOf(entries))
	return entries
}

// AppliedEntries is History's Entries for backups and copies, which have a pace of their own, and must not queue behind the feed's readers.
func (c *Chain) AppliedEntries(from view.Seq) []kv.Entry { return c.feed.Entries(from) }

// AppliedEntriesOrLater starts at the feed's next entry if it lacks that one.
func (c *Chain) AppliedEntriesOrLater(from view.Seq) []kv.Entry { return c.feed.EntriesOrLater(from) }

func (h applied) GiveUp(seq view.Seq) { h.feed.GiveUp(seq) }

// LeftFeed reports whether the entry has been applied, and the feed now begins after it. It does no I/O.
func (c *Chain) LeftFeed(seq view.Seq) bool {
	newest := c.History().Newest().Seq
	return newest >= seq && !c.feed.ReachesBackTo(seq, newest)
}

// FeedSize is what the feeds of all chains take on disk.
func (s *Store) FeedSize() int64 { return s.feed.Size() }

// FeedReach is how far back the feeds go, and whether their size has cut that short.
func (s *Store) FeedReach() (reach time.Duration, cutShort bool) { return s.feed.Reach() }

// FeedStays is the most running time for which the feed's files hold on to a change.
func (s *Store) FeedStays() time.Duration { return s.opts.Feed.Stays() }

// WriteCopy streams all that a new replica needs: a snapshot, and then the feed that leads up to it.
// withLost lets it go on past the values and keys that no replica has. The copy is then short of them too (D6).
func (c *Chain) WriteCopy(w io.Writer, withLost bool, others feed.Others) error {
	past := noDamage
	if withLost {
		past = lostDamage
	}
	defer c.log.Hold(c.Applied())()
	if err := c.writeSnapshot(w, past); err != nil {
		return err
	}
	return c.feed.Send(w, c.Applied(), others)
}

// ReceiveCopy is ReceiveSnapshot for what WriteCopy wrote.
func (c *Chain) ReceiveCopy(r io.Reader, progress func(view.Progress)) (*Snapshot, error) {
	s, err := c.ReceiveSnapshot(r, progress)
	if err != nil {
		return nil, err
	}
	if s.feed, err = c.feed.Receive(r, s.Position.Seq); err != nil {
		s.Discard()
		return nil, err
	}
	return s, nil
}
