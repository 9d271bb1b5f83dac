package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallow-arcade/picket/internal/model/view"
)

func TestLeftFeedAgreesWithTheOldestEntry(t *testing.T) {
	s := open(t, feedOptions(vfs.NewMem(), 1<<20))
	defer s.Close()
	log := s.commitMore(0, nil, 1000, 0)
	must(t, s.flush())
	s.feed.Trim()
	oldest := s.Chain(0).History().Oldest().Seq
	if oldest == 0 {
		t.Fatal("the feed has shed nothing")
	}
	for seq := range view.Seq(len(log) + 2) {
		if left := s.Chain(0).LeftFeed(seq); left != (seq <= oldest) {
			t.Fatalf("the feed begins after entry %d, and %d has left it: %t", oldest, seq, left)
		}
	}
}

func TestFlushAtPaceLeavesADropNothingToFlush(t *testing.T) {
	s := open(t, testOptions(vfs.NewMem()))
	defer s.Close()
	s.commitMore(0, nil, 10, 0)
	s.Chain(0).FlushAtPace(t.Context())
	if flushed := s.engine.Flushed()[0]; flushed.Seq != 10 {
		t.Errorf("the tables go up to %v", flushed)
	}
}
