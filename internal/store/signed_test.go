package store

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/store/feed"
)

func TestTheFeedKeepsSignaturesBesideLargeValues(t *testing.T) {
	t.Parallel()
	opts := testOptions(vfs.NewMem())
	opts.Feed = feed.Limits{Retention: time.Hour, Bytes: 64 << 20}
	s := open(t, opts)
	defer s.Close()
	entries := []kv.Entry{entry(1, put("dk", "save", noise(1, 20_000))), entry(2, put("dk", "coins", noise(2, 8))), entry(3, put("dk", "gems", noise(3, 8)))}
	entries[0].Effects.Sign("saves")
	entries[1].Effects.Sign("shop")
	s.commit(1, entries...)
	must(t, s.flush())
	if got := s.Chain(1).fedEntries(1, 1<<20); !slices.EqualFunc(got, entries, sameEntry) {
		t.Errorf("the feed has %d entries, and they are not the log's", len(got))
	}
}
