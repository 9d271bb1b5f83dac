package backup

import (
	"testing"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// B11. A courier's delivery could be refused, so the half must never stay pending.
func TestADecidedSaleIsSettledThoughItsSellerIsNotRestoredWithIt(t *testing.T) {
	for want, isLost := range map[string]bool{"verdict": true, "away": false} {
		home, away, number, parcel := pendingSwap(t)
		home.sales, home.roster, home.idle = newSales(), roster{named: []view.ChainID{home.chain}}, make([]bool, 2)
		home.idle[away.chain] = isLost
		home.sales.elsewhere[number], home.outcomes[number] = parcel, []byte("the verdict")
		err := home.planElsewhere(t.Context())
		if err != nil || len(home.Crossings) != 1 || home.Crossings[0].Undone != want || home.outcomes[number] == nil || len(home.sales.elsewhere) > 0 {
			t.Errorf("it lists %v, and not %q, and settles with %q: %v", home.Crossings, want, home.outcomes[number], err)
		}
	}
}

// B11
func TestAPartInAnotherChainMayHaveBeenPaidIfTheListIsIncomplete(t *testing.T) {
	for _, unlisted := range []error{nil, errFellOff} {
		home, _, number, parcel := pendingSwap(t)
		sale := command.Sale{Parts: []command.SalePart{{Slot: parcel.Home()}, {Slot: parcel.Away()}}}
		home.sales.later, home.Unlisted = []listedTransfer{{Number: number, HomeSlot: new(parcel.Home()), Sale: sale}}, unlisted
		if home.listUnpaid(); len(home.Unpaid) != 2 || home.Unpaid[0].Unsure || home.Unpaid[1].Unsure != (unlisted != nil) {
			t.Errorf("with %v, it lists %+v", unlisted, home.Unpaid)
		}
	}
}
