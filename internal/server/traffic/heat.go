package traffic

import (
	"math"
	"slices"
	"time"

	"github.com/tallow-arcade/picket/internal/model/view"
)

const (
	// heatHorizon is about the time over which the slots' rates are taken.
	heatHorizon = 3 * time.Second
	// A cut must leave at least this share of a chain's requests on each side.
	leastShare = 0.1
)

// rates are requests a second.
type rates struct{ reads, writes float64 }

// heat has the rates of the slots that have lately been sampled. Each sample counts for less and less.
type heat struct {
	slots   []rates // by slot, or nil while all are cold
	fadedAt time.Duration
}

func (h *heat) add(slot view.Slot, write bool, now time.Duration) {
	if h.slots == nil || now-h.fadedAt > heatHorizon {
		h.fade(now)
	}
	if h.slots == nil {
		h.slots = make([]rates, view.SlotCount)
	}
	r, weight := &h.slots[slot], SampleEvery/heatHorizon.Seconds()/h.left(now)
	if write {
		r.writes += weight
	} else {
		r.reads += weight
	}
}

// left is the part of the stored rates that still counts.
func (h *heat) left(now time.Duration) float64 {
	return math.Exp(-(now - h.fadedAt).Seconds() / heatHorizon.Seconds())
}

func (h *heat) fade(now time.Duration) {
	left, warm := h.left(now), false
	for slot, r := range h.slots {
		if (r.reads+r.writes)*left < 0.25 {
			h.slots[slot] = rates{}
		} else {
			h.slots[slot], warm = rates{r.reads * left, r.writes * left}, true
		}
	}
	if !warm {
		h.slots = nil
	}
	h.fadedAt = now
}

// ByChain returns the recent rates of each chain that has had requests.
func (s *Sampler) ByChain(chainOf func(view.Slot) view.ChainID, now time.Duration) map[view.ChainID]view.ChainUsage {
	s.mu.Lock()
	s.heat.fade(now)
	all := slices.Clone(s.heat.slots)
	s.mu.Unlock()

	slots := map[view.ChainID][]view.Slot{}
	for slot, r := range all {
		if r != (rates{}) {
			id := chainOf(view.Slot(slot))
			slots[id] = append(slots[id], view.Slot(slot))
		}
	}
	chains := make(map[view.ChainID]view.ChainUsage, len(slots))
	for id, own := range slots {
		var sum rates
		for _, slot := range own {
			sum = rates{sum.reads + all[slot].reads, sum.writes + all[slot].writes}
		}
		usage := view.ChainUsage{Chain: id, Reads: int64(math.Ceil(sum.reads)), Writes: int64(math.Ceil(sum.writes))}
		total := sum.reads + sum.writes
		before, best := 0.0, leastShare*total
		for _, slot := range own {
			if lesser := min(before, total-before); lesser > best {
				usage.Cut, best = slot, lesser
			}
			before += all[slot].reads + all[slot].writes
		}
		chains[id] = usage
	}
	return chains
}
