package store

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallow-arcade/picket/internal/kv"
)

func TestAListingIsChargedForTheDeletedFieldsThatItPassesOver(t *testing.T) {
	s := open(t, testOptions(vfs.NewMem()))
	defer s.Close()
	joins, leaves := asRows("dlobby"), []kv.Op{}
	for i := range 4000 {
		op := put("dlobby", fmt.Sprint("player", i), nil)
		joins, leaves = append(joins, op), append(leaves, kv.Op{Kind: kv.Delete, Key: op.Key, Field: op.Field})
	}
	s.commit(1, entry(1, joins...))
	must(t, s.flush())
	defer s.engine.Snapshot(1).Close() // No compaction may drop the rows.
	s.commit(1, entry(2, leaves...))
	for _, where := range []string{"memory", "the tables"} {
		state, budget := s.Chain(1).Read(), kv.Budget(100)
		kv.ChargeTo(new(kv.Overlay).Over(state), &budget)
		state.Fields([]byte("dlobby"), nil, func(_, _ []byte) bool { return true })
		must(t, state.Err())
		state.Close()
		if !budget.Spent() {
			t.Errorf("with the deletions in %s, %d units are left", where, budget)
		}
		must(t, s.flush())
		s.large.deleteChain(1)
	}
}
