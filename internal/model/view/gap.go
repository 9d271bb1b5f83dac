package view

import "slices"

// Gap records that a chain was started again from its disks, any of which may have been an old one (C5).
// Of the entries from views before Until, the chain has none that ranks above After.
type Gap struct {
	After Position `json:"after"` // the end of the log that it went on from
	Until Number   `json:"until"` // the view in which it did
	// Slots are those whose writes may have fallen into it. They are zero if the chain was as `picket init` made it, and in a gap
	// that an earlier release recorded: see [Gap.SlotsOf].
	Slots Range `json:"slots,omitzero"`
	// Routine says that every disk which it asked for was there, and had a log.
	Routine bool `json:"routine,omitempty"`
	// FromCopies says that it chose among restored folders, with no true disk that bounds what was acknowledged.
	FromCopies bool `json:"from_copies,omitempty"`
	// GivenUp says that the chain has since gone back to a log from before this restart. The gap then holds nothing.
	GivenUp bool `json:"given_up,omitempty"`
	// Contested says that a log which ends in it has halted the chain.
	Contested bool `json:"contested,omitempty"`
	// Forgot is the latest Until of the gaps that were forgotten to make room for this one, or for those before it.
	Forgot Number `json:"forgot,omitempty"`
}

// Holds reports whether the entry at p falls into the gap, so that the chain lacks it.
func (g Gap) Holds(p Position) bool { return !g.GivenUp && p.Compare(g.After) > 0 && p.View < g.Until }

// SlotsOf returns the slots whose writes may have fallen into this gap of a chain.
func (g Gap) SlotsOf(id ChainID, h Holding, s *Settings) Range {
	switch {
	case g.Slots != Range{}:
		return g.Slots
	case int(id) < s.ChainsAtInit():
		first := EvenSlots(id, s.ChainsAtInit())
		if h.Slots != nil {
			return first.Span(*h.Slots)
		}
		return first
	case h.Slots != nil: // A chain's first slot never changes, and nothing says where its last was.
		return Range{h.Slots.First, SlotCount - 1}
	}
	return NoSlots
}

// InGap reports whether any of the gaps holds the entry at p.
func InGap(gaps []Gap, p Position) bool {
	return slices.ContainsFunc(gaps, func(g Gap) bool { return g.Holds(p) })
}

// ForgottenBefore returns the view before which an entry may fall into a gap that is no longer listed.
func ForgottenBefore(gaps []Gap) (number Number) {
	for _, g := range gaps {
		number = max(number, g.Forgot)
	}
	return number
}
