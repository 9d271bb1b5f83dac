package importer

import (
	"fmt"
	"iter"
	"slices"

	"github.com/tallow-arcade/picket/internal/view"
)

// An heir answers only for the keys that its ancestor had at the last look. A key that has moved since may have been
// with any master, so each must answer for all the time in between.

// doubtedSlots returns the slots that have moved since the last look, unless no master can have lost their keys.
// earlier are the masters of that look.
func (o *origin) doubtedSlots(src *source, earlier lineage) map[view.Slot]bool {
	if src.nodes == nil {
		return nil
	}
	allKept := !slices.ContainsFunc(src.lineage, func(now history) bool { return !o.hasKeptAll(src, now, earlier) })
	unsent, moved := o.slotsOfIdleGivers(src), map[view.Slot]bool{}
	for _, now := range src.lineage {
		var had [view.SlotCount]bool
		if i := slices.IndexFunc(earlier, now.continues); i >= 0 {
			for slot := range slotsIn(o.last.Holdings[earlier[i].Process].Slots) {
				had[slot] = true
			}
		}
		for slot := range slotsIn(src.holdings[now.Process].Slots) {
			if !had[slot] && (!allKept || unsent[slot]) {
				moved[slot] = true
			}
		}
	}
	return moved
}

// slotsOfIdleGivers marks the earlier slots of each master that has sent no keys since. If it has lost such a slot, it has dropped the keys.
func (o *origin) slotsOfIdleGivers(src *source) (unsent [view.SlotCount]bool) {
	for process, then := range o.last.Holdings {
		if now, isMaster := src.holdings[process]; isMaster && now.Migrations <= then.Migrations && !now.sendsLater {
			for slot := range slotsIn(then.Slots) {
				unsent[slot] = true
			}
		}
	}
	return unsent
}

// hasKeptAll reports whether a master has been one, in one process and with no eviction, ever since the last look.
func (o *origin) hasKeptAll(src *source, now history, earlier lineage) bool {
	if i := slices.IndexFunc(earlier, now.continues); i >= 0 {
		return now.Process == earlier[i].Process
	}
	return o.wasSpare(now) || now.stayedMasterSince(history{}) && now.noneEver() && src.holdings[now.Process].startedBy.Before(o.last.At)
}

// slotsIn takes ranges such as "0-8191".
func slotsIn(ranges []string) iter.Seq[view.Slot] {
	return func(yield func(view.Slot) bool) {
		for _, slots := range ranges {
			var first, last view.Slot
			fmt.Sscanf(slots, "%d-%d", &first, &last)
			for slot := first; slot <= min(last, view.SlotCount-1); slot++ {
				if !yield(slot) {
					return
				}
			}
		}
	}
}
