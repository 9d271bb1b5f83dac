package store

import (
	"bytes"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
)

func TestCopiedFeedsLoseTheirOldestEntriesFirst(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		disk := vfs.NewMem()
		source, learner := open(t, feedOptions(vfs.NewMem(), 64<<20)), open(t, feedOptions(disk, 4<<20))
		logs := make([][]kv.Entry, 4)
		for id := range view.ChainID(len(logs)) {
			for hours := time.Duration(20); hours > 0; hours-- {
				logs[id] = source.commitMore(id, logs[id], 10, hours*time.Hour)
			}
			var stream bytes.Buffer
			must(t, source.Chain(id).WriteCopy(&stream, true, nil))
			snapshot, err := learner.Chain(id).ReceiveCopy(&stream, nil)
			must(t, err)
			must(t, learner.Chain(id).Install(snapshot))
		}
		if restarts {
			must(t, learner.Close())
			learner = open(t, feedOptions(disk, 4<<20))
		}
		learner.commitMore(4, nil, 550, 0)
		must(t, learner.flush())
		learner.feed.Trim()
		for id, log := range logs {
			kept := len(learner.fed(view.ChainID(id)))
			if kept < 60 || kept > 170 {
				t.Errorf("chain %d keeps %d of its %d entries; restarted: %t", id, kept, len(log), restarts)
			}
			learner.expectFeed(view.ChainID(id), log[len(log)-kept:])
		}
		must(t, learner.Close())
		must(t, source.Close())
	}
}
