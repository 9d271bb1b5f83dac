package manager

import (
	"slices"

	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/control"
)

// largeStatus is the most chains whose status is quick to pass around, and fits on a page.
const largeStatus = 1024

// narrow counts each cell's chains for the status page. If they are too many to show, it keeps only those in the cell of one.
func narrow(status *control.Status, around view.ChainID) {
	places := map[control.Tally]int{}
	for _, c := range status.Chains {
		kind := control.Tally{Cell: status.Cells.Of(c.Slots[0]), Health: c.Health, Writable: c.Writable, Silent: len(c.Silent) > 0}
		if _, seen := places[kind]; !seen {
			places[kind], status.Tallies = len(status.Tallies), append(status.Tallies, kind)
		}
		status.Tallies[places[kind]].Chains++
		status.Tallies[places[kind]].Example = c.ID
	}
	if len(status.Chains) <= largeStatus {
		return
	}
	var slot view.Slot
	if c := status.Chain(around); c != nil {
		slot = c.Slots[0]
	}
	shown := status.Cells.Of(slot)
	status.Chains = slices.DeleteFunc(status.Chains, func(c control.ChainStatus) bool { return status.Cells.Of(c.Slots[0]) != shown })
}
