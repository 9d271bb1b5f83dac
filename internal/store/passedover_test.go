package store

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallow-arcade/picket/internal/model/kv"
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

func TestAReadingPassesOverARunOfDeletedRowsOnlyAFewTimes(t *testing.T) {
	s := open(t, testOptions(vfs.NewMem()))
	defer s.Close()
	const players = 20_000
	random, keys := rand.New(rand.NewPCG(1, 2)), []string{"dlobby", "dlobby\x00", "dlobbz"}
	name := func(i int) string { return fmt.Sprintf("player%05d", i) }
	var joins, leaves []kv.Op
	stay := map[string][]string{}
	for _, key := range keys {
		joins = append(joins, asRows(key)...)
		for i := range players {
			op := put(key, name(i), nil)
			if random.IntN(4000) == 0 { // It joins as the others leave.
				leaves, stay[key] = append(leaves, op), append(stay[key], name(i))
				continue
			}
			joins = append(joins, op)
			if random.IntN(4000) == 0 || i/3 == 1000 {
				stay[key] = append(stay[key], name(i))
			} else {
				leaves = append(leaves, kv.Op{Kind: kv.Delete, Key: op.Key, Field: op.Field})
			}
		}
	}
	s.commit(1, entry(1, joins...))
	must(t, s.flush())
	defer s.engine.Snapshot(1).Close() // No compaction may drop the rows.
	s.commit(1, entry(2, leaves...))
	for _, where := range []string{"memory", "the tables"} {
		state, budget := s.Chain(1).Read(), kv.Budget(math.MaxInt32)
		state.sweeping = where == "the tables" // The cache of pages would hide them.
		state.ChargeTo(&budget)
		for range 1000 {
			key, from, most := keys[random.IntN(len(keys))], name(random.IntN(players)), 1+random.IntN(20)
			var got []string
			state.Fields([]byte(key), []byte(from), func(field, _ []byte) bool {
				if field[0] == 'p' && len(field) == len(from) {
					got = append(got, string(field))
				}
				return len(got) < most
			})
			first, _ := slices.BinarySearch(stay[key], from)
			if want := stay[key][first:min(first+most, len(stay[key]))]; !slices.Equal(got, want) {
				t.Fatalf("with the deletions in %s, %q from %s has %v, want %v", where, key, from, got, want)
			}
		}
		must(t, state.Err())
		state.Close()
		if passed := int(math.MaxInt32-budget) * deletedPerUnit; passed < len(leaves)/2 || passed > 6*len(leaves) {
			t.Errorf("with %d deletions in %s, it has passed over %d", len(leaves), where, passed)
		}
		must(t, s.flush())
		s.large.deleteChain(1)
	}
}
