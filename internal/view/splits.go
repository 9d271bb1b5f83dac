package view

import "slices"

// Split says that a chain gave away its slots from At onward, in the move of this epoch.
type Split struct {
	Epoch Epoch `json:"epoch"`
	At    Slot  `json:"at"`
}

// Splits are a chain's, oldest first, without those that a later one cut as deep as. A merge may bring such slots back,
// and a disk from before the split then has old rows of slots that the chain owns (S6). A list is never changed, and nil is empty.
type Splits []Split

// With returns the list after one more split.
func (s *Splits) With(move Move) *Splits {
	deeper := slices.DeleteFunc(slices.Clone(s.all()), func(earlier Split) bool { return earlier.At >= move.Slots.First })
	return new(append(deeper, Split{move.Epoch, move.Slots.First}))
}

// HeldSince returns those of the chain's slots that it has not given away since an epoch.
func (s *Splits) HeldSince(epoch Epoch, slots Range) Range {
	for _, split := range s.all() {
		if split.Epoch > epoch {
			slots = slots.Without(Range{split.At, SlotCount - 1})
		}
	}
	return slots
}

func (s *Splits) all() Splits {
	if s == nil {
		return nil
	}
	return *s
}
