package store

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestABackupDoesNotQueueBehindTheFeedsReaders(t *testing.T) {
	s := open(t, feedOptions(vfs.NewMem(), 64<<20))
	defer s.Close()
	s.commitMore(0, nil, 10, 0)
	for range maxFeedReads {
		s.readingFeed <- struct{}{}
	}
	read := make(chan int, 1)
	go func() { read <- len(s.Chain(0).AppliedEntries(1)) }()
	select {
	case entries := <-read:
		if entries == 0 {
			t.Error("it got no entries")
		}
	case <-time.After(time.Minute):
		t.Error("it waits for the readers")
	}
}
