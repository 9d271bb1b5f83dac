package backup

import (
	"testing"

	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/control"
)

// B4. Chain 1 is being merged into chain 0, and chain 2 split into chain 4. A merge of chain 3 into chain 2 is yet to be ordered.
// Whichever chains are lost, some command must be accepted, and it may leave out only those that it could not have named.
func TestEveryLossHasACommandThatLeavesOutNoChainWhichItCouldRestore(t *testing.T) {
	const ids = 5
	layout := view.NewLayout(4, func(id view.ChainID) (view.Range, bool) { return view.EvenSlots(id, 4), true })
	moves := []control.MoveStatus{{From: 1, To: 0, Ordered: true}, {From: 2, To: 4, Ordered: true}, {From: 3, To: 2}}
	chainsOf := func(set int) (chains []view.ChainID) {
		for id := range view.ChainID(ids) {
			if set>>id&1 == 1 {
				chains = append(chains, id)
			}
		}
		return chains
	}
	const withSlots, merging = 0b01111, 0b00011
	for lost := range 1 << ids {
		accepted := 0
		for named := 1; named < 1<<ids; named++ {
			if named&^(lost&withSlots) != 0 {
				continue
			}
			r := roster{chainsOf(named), layout, moves}
			accepts := r.check() == nil && r.expectAll(chainsOf(lost)) == nil
			want := named == lost&withSlots
			if lost&merging == merging {
				want = named|merging == lost&withSlots && named&merging != 0 && named&merging != merging
			}
			if accepts != want {
				t.Errorf("with chains %v lost, a restore of %v is accepted: %t", chainsOf(lost), chainsOf(named), accepts)
			} else if accepts {
				accepted++
			}
		}
		if accepted == 0 && lost&withSlots != 0 {
			t.Errorf("nothing restores chains %v", chainsOf(lost))
		}
	}
}
