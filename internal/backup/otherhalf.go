package backup

import (
	"context"
	"fmt"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/kv"
	"github.com/tallow-arcade/picket/internal/view"
)

// A restore may say that a transfer's other half stands only if the other player has not been restored since. That shows in the other's chain.

// otherHalf is the one that a restore leaves alone.
type otherHalf struct {
	name transferName
	// delivered is set for a home half that is known only from its delivery. Otherwise the half is in slot.
	delivered *command.Delivered
	slot      view.Slot
}

func (o otherHalf) chain(chains int) view.ChainID {
	if o.delivered != nil {
		return o.name.home
	}
	return view.EvenChain(o.slot, chains)
}

func (o otherHalf) isIn(slot view.Slot) bool {
	if o.delivered != nil {
		return o.delivered.IsFrom(slot)
	}
	return o.slot == slot
}

// readOthers sets each crossing's OtherRestored.
func (h *tagHistory) readOthers(ctx context.Context, s *source, c *cluster) error {
	crossings := make([]map[transferName]int, len(s.Chains)) // their indexes, by the chain of the other half
	for i, other := range h.others {
		id := other.chain(len(s.Chains))
		if crossings[id] == nil {
			crossings[id] = map[transferName]int{}
		}
		crossings[id][other.name] = i
	}
	err := eachChain(ctx, chainsBelow(len(s.Chains)), c.Parallel, func(ctx context.Context, id view.ChainID) error {
		if crossings[id] == nil {
			return nil
		}
		note := func(effects kv.Batch) error {
			h.noteOther(id, crossings[id], effects)
			return nil
		}
		at, err := s.scanLater(ctx, id, h.later[id], note)
		if err == nil {
			_, err = c.replay(ctx, id, at, note)
		}
		return err
	})
	if err != nil {
		return fmt.Errorf("looking whether their other players have been restored: %w", err)
	}
	return nil
}

// noteOther takes the next entry of a chain that has the other halves of some crossings. A restore that came before a half has not undone it.
func (h *tagHistory) noteOther(id view.ChainID, crossings map[transferName]int, effects kv.Batch) {
	if slot, _, found := command.RestoredSlotIn(effects); found && !command.RestoresTag(effects, h.tag, h.requestID) {
		for _, i := range crossings {
			h.Crossings[i].OtherRestored = h.Crossings[i].OtherRestored || h.others[i].isIn(slot)
		}
	}
	if d, found := command.DeliveryIn(effects); found {
		if i, listed := crossings[transferName{d.Origin, d.Number}]; listed && h.others[i].delivered == nil {
			h.Crossings[i].OtherRestored = false
		}
	}
	if s, found := command.SettlementIn(effects); found { // No home is restored while its transfer is pending.
		if i, listed := crossings[transferName{id, s.Number}]; listed && h.others[i].delivered != nil {
			h.Crossings[i].OtherRestored = false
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
