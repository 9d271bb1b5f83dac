package redis

import "github.com/tallow-arcade/picket/internal/model/view"

// lostWatches records the WATCHes that have failed since a connection's last transaction.
//
// An EXEC that may rest on one must not run, since a client that pipelines may not have looked at the reply. But libraries
// send no UNWATCH after an error, and follow a MOVED unseen, so the next EXEC may be another caller's. An EXEC of another
// slot rests on no such WATCH: had the WATCH succeeded, the EXEC would get CROSSSLOT.
type lostWatches struct {
	slots   *[view.SlotCount / 64]uint64 // a bit for each, or nil
	unknown bool                         // one had no single slot, or was not read
}

func (l *lostWatches) add(slot view.Slot) {
	if l.slots == nil {
		l.slots = new([view.SlotCount / 64]uint64)
	}
	l.slots[slot/64] |= 1 << (slot % 64)
}

func (l *lostWatches) addUnknown() { l.unknown = true }

func (l *lostWatches) any() bool { return *l != lostWatches{} }

// mayGuard reports whether one of them may have been meant for a transaction of the slot.
func (l *lostWatches) mayGuard(slot view.Slot) bool {
	return l.unknown || l.slots != nil && l.slots[slot/64]&(1<<(slot%64)) != 0
}
