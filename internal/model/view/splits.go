package view

import "slices"

// Split says that a chain was without the slots from At onward, at some time in the move of this epoch.
type Split struct {
	Epoch Epoch `json:"epoch"`
	At    Slot  `json:"at"`
}

// Splits are a chain's, without those that a later one cut as deep as. A merge may bring such slots back,
// and a disk from before the split then has old rows of slots that the chain owns (S6). A list is never changed, and nil is empty.
type Splits []Split

// With returns the list after one more split.
func (s *Splits) With(move Move) *Splits {
	split := Split{move.Epoch, move.Slots.First}
	return new(append(slices.DeleteFunc(slices.Clone(s.all()), split.covers), split))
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

// Covers reports whether the list already closes the slots from At onward to every disk from before Epoch.
func (s *Splits) Covers(split Split) bool {
	return slices.ContainsFunc(s.all(), func(known Split) bool { return known.covers(split) })
}

func (s Split) covers(other Split) bool { return s.At <= other.At && s.Epoch >= other.Epoch }

// CurrentAt returns an epoch at which the rows of all this tenure's slots were the newest.
// A target begins a copy only if its disks are current, but logs Cancel from any.
func (t *Tenure) CurrentAt(id ChainID) Epoch {
	if t.Move.To == id && t.Stage != Cancelled {
		return t.Epoch()
	}
	return t.Settled
}
