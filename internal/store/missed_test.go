package store

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/store/engine"
)

func TestTheFeedKeepsWhatAnAbsentNodeMisses(t *testing.T) {
	opts := feedOptions(vfs.NewMem(), 512<<10)
	opts.missedBytes = 64 << 20
	s := open(t, opts)
	c := s.Chain(0)
	trim := func() {
		must(t, s.flush())
		s.Store.fitFeed(unknownSpace)
		s.Store.feed.Trim()
	}
	log := s.commitMore(0, nil, 10, 0)
	left := log[len(log)-1].Position

	s.KeepMissed(true)
	for range 6 {
		trim()
		log = s.commitMore(0, log, 100, 0)
	}
	trim()
	if len(c.Entries(left.Seq+1, 1)) > 0 {
		t.Fatal("the log still has what was missed, so this tests nothing")
	}
	var fetched []kv.Entry
	for at := left; at.Seq < c.Applied(); at = fetched[len(fetched)-1].Position {
		entries := c.EntriesAfter(at, 100<<10)
		if len(entries) == 0 || kv.SizeOf(entries) > 100<<10 {
			t.Fatalf("after %v come %d entries of %d bytes", at, len(entries), kv.SizeOf(entries))
		}
		fetched = append(fetched, entries...)
	}
	if !slices.EqualFunc(fetched, log[left.Seq:], func(a, b kv.Entry) bool { return sameEntry(a, b) && a.Time == b.Time }) {
		t.Error("what was fetched is not what was missed")
	}
	if c.EntriesAfter(view.Position{View: left.View + 1, Seq: left.Seq}, 1) != nil {
		t.Error("a log that ends in an entry that was cut is given what follows another")
	}

	s.KeepMissed(false)
	if trim(); s.FeedSize() > opts.Feed.Bytes {
		t.Errorf("the feed still takes %d bytes once nobody is away", s.FeedSize())
	}
}

func TestANewReplicaReplaysNothingThatAPurgeHasRemoved(t *testing.T) {
	s := open(t, feedOptions(vfs.NewMem(), 64<<20))
	defer s.Close()
	s.commitMore(0, nil, 3, 0)
	if len(s.Chain(0).EntriesAfter(view.Position{}, 1<<20)) != 3 {
		t.Fatal("a short log is not replayed")
	}
	must(t, s.Purge(t.Context()))
	if entries := s.Chain(0).EntriesAfter(view.Position{}, 1<<20); len(entries) > 0 {
		t.Errorf("it gets %d entries", len(entries))
	}
}

func TestTheFeedGrowsWhileAChainIsDamaged(t *testing.T) { // D3
	opts := feedOptions(vfs.NewMem(), 512<<10)
	opts.missedBytes = 64 << 20
	s := open(t, opts)
	defer s.Close()
	log := s.commitMore(0, nil, 10, 0)
	left := log[len(log)-1].Position
	s.engine.Lose(0, engine.SpanOf([]byte("dlost")))
	for range 7 {
		s.Store.fitFeed(unknownSpace)
		log = s.commitMore(0, log, 100, 0)
		must(t, s.flush())
		s.Store.feed.Trim()
	}
	if len(s.Chain(0).appliedAfter(left, left.Seq+1)) == 0 {
		t.Error("the keys of a node that left then could no longer be brought up to date")
	}
}

func TestTheFeedBorrowsItsShareOnlyOfADiskWithRoom(t *testing.T) {
	opts := feedOptions(vfs.NewMem(), 512<<10)
	opts.sharedBytes = 64 << 20
	s := open(t, opts)
	var log []kv.Entry
	for range 6 {
		log = s.commitMore(0, log, 100, 0)
		must(t, s.flush())
		s.Store.feed.Trim()
	}
	must(t, s.Close())
	s = open(t, opts)
	defer s.Close()
	if s.Store.feed.Trim(); s.FeedSize() <= opts.Feed.Bytes || len(s.Chain(0).feed.Entries(1)) == 0 {
		t.Fatalf("after a restart the feed takes %d bytes, and lacks its first entry or has borrowed nothing", s.FeedSize())
	}
	// The store's own look at the disk, which finds room, may come in between.
	for tries := 0; s.FeedSize() > opts.Feed.Bytes; tries++ {
		if tries == 10 {
			t.Fatalf("the feed still takes %d bytes of a disk that is seven eighths full", s.FeedSize())
		}
		s.Store.fitFeed(Space{Size: 1 << 40, Free: 1 << 37, Reserve: 1 << 30})
		s.Store.feed.Trim()
	}
}
