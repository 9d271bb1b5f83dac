package backup

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// A restore may say that a transfer's other half stands only if the other player has not been restored since. That shows in the other's chain.

// otherHalf is the one that a restore leaves alone.
type otherHalf struct {
	name transferName
	// delivered is set for a home half that is known only from its delivery. Otherwise the half is in slot.
	delivered *command.Delivered
	slot      view.Slot
}

// chain returns the one that has the half's slot.
func (o otherHalf) chain(layout view.Layout) view.ChainID {
	if o.delivered == nil {
		return layout.ChainOf(o.slot)
	}
	slots, _ := slotsIn(layout, o.name.home) // It is nearly always still there.
	for _, slots := range []view.Range{slots, {Last: view.SlotCount - 1}} {
		if slot, found := o.delivered.HomeAmong(slots); found {
			return layout.ChainOf(slot)
		}
	}
	return o.name.home
}

func (o otherHalf) isIn(slot view.Slot) bool {
	if o.delivered != nil {
		return o.delivered.IsFrom(slot)
	}
	return o.slot == slot
}

// readOthers sets each crossing's OtherRestored.
func (h *tagHistory) readOthers(ctx context.Context, s *source, c *cluster) error {
	now := c.status.Load().Layout()
	crossings := map[view.ChainID]map[transferName]int{} // their indexes, by each chain that may have had the other half's slot
	for i, other := range h.others {
		chains := []view.ChainID{other.chain(now)}
		if c.settings.FirstChains != 0 { // It may have passed through any, between two cuts.
			chains = chainsBelow(max(c.ids(), len(h.later)))
		}
		for _, id := range chains {
			if crossings[id] == nil {
				crossings[id] = map[transferName]int{}
			}
			crossings[id][other.name] = i
		}
		h.Crossings[i].OtherRestored = false
	}
	var mu sync.Mutex
	err := eachChain(ctx, slices.Sorted(maps.Keys(crossings)), c.Parallel, func(ctx context.Context, id view.ChainID) error {
		restored := map[int]bool{}
		note := func(effects kv.Batch) error {
			h.noteOther(id, crossings[id], restored, effects)
			return nil
		}
		at, err := s.scanFrom(ctx, id, s.end(id), h.laterOf(id), note)
		if err == nil && c.mayHaveServed(id, s.Manifest) {
			_, err = c.replay(ctx, id, at, note)
		}
		mu.Lock()
		defer mu.Unlock()
		for i := range restored {
			h.Crossings[i].OtherRestored = true
		}
		return err
	})
	if err != nil {
		return fmt.Errorf("looking whether their other players have been restored: %w", err)
	}
	return nil
}

// noteOther takes the next entry of a chain that has the other halves of some crossings, and keeps
// in restored the indexes of those whose slot has had a restore. One that came before a half has not undone it.
func (h *tagHistory) noteOther(id view.ChainID, crossings map[transferName]int, restored map[int]bool, effects kv.Batch) {
	if slot, _, found := command.RestoredSlotIn(effects); found && !command.RestoresTag(effects, h.tag, h.requestID) {
		for _, i := range crossings {
			if h.others[i].isIn(slot) {
				restored[i] = true
			}
		}
	}
	if d, found := command.DeliveryIn(effects); found {
		if i, listed := crossings[transferName{d.Origin, d.Number}]; listed && h.others[i].delivered == nil {
			delete(restored, i)
		}
	}
	if s, found := command.SettlementIn(effects); found { // No home is restored while its transfer is pending.
		if i, listed := crossings[transferName{id, s.Number}]; listed && h.others[i].delivered != nil {
			delete(restored, i)
		}
	}
}

// expectStanding comes just before a lost chain lists a transfer.
func (l *loss) expectStanding(half otherHalf) {
	if l.standing == nil {
		l.standing = map[int]otherHalf{}
	}
	if !l.listed[half.name] {
		l.standing[len(l.Crossings)] = half
	}
}

// noteRestored takes the restore of a tag in another chain than the lost one.
func (l *loss) noteRestored(slot view.Slot) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for i := range l.Crossings {
		if half, found := l.standing[i]; found && half.isIn(slot) {
			l.Crossings[i].OtherRestored = true
		}
	}
}
