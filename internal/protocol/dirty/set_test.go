package dirty

import (
	"math/rand/v2"
	"testing"

	"github.com/tallow-arcade/picket/internal/model/view"
)

// The keys outnumber the near places, and share buckets of the table.
func TestNoDirtyKeyIsTakenForCleanThroughTruncations(t *testing.T) { // R1, R5
	random := rand.New(rand.NewPCG(1, 2))
	hashes := make([]uint64, 40)
	for i := range hashes {
		hashes[i] = random.Uint64() &^ 0x7c
	}
	var set Set
	var log []uint64 // each entry's key
	applied := 0
	for range 20_000 {
		switch random.IntN(40) {
		case 0:
			applied += random.IntN(len(log) - applied + 1)
		case 1:
			log = log[:applied+random.IntN(len(log)-applied+1)]
			set.LowerTo(view.Seq(len(log)))
		default:
			log = append(log, hashes[random.IntN(len(hashes))])
			set.Add(log[len(log)-1], view.Seq(len(log)), view.Seq(applied))
		}
		for i := applied; i < len(log); i++ {
			if newest := int(set.Newest(log[i], view.Seq(applied))); newest <= i || newest > len(log) {
				t.Fatalf("the key of entry %d of %d is dirty up to entry %d", i+1, len(log), newest)
			}
		}
	}
}

// A read of a key that stayed dirty would wait for an entry that may never come.
func TestATruncatedEntryThatTouchedEveryKeyIsForgotten(t *testing.T) { // R5
	var set Set
	set.AddAll(9)
	set.LowerTo(7)
	if newest := set.Newest(1, 0); newest != 7 {
		t.Errorf("a key is dirty up to entry %d of 7", newest)
	}
}
