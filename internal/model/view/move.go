package view

// Epoch counts the managers' decisions about a chain's slots. One orders a move, and the next ends it.
type Epoch uint64

// Move is the managers' order that a range of slots go from one chain, the source, to another, the target.
type Move struct {
	Epoch Epoch   `json:"epoch"`
	From  ChainID `json:"from"`
	To    ChainID `json:"to"`
	Slots Range   `json:"slots"`
}

// Release names the freeze at which a source gave slots up, and their target.
type Release struct {
	To     ChainID  `json:"to"`
	Freeze Position `json:"freeze"`
}

// Stage is how far a chain has got with a move.
type Stage string

const (
	Idle      Stage = ""
	Frozen    Stage = "frozen"    // The source holds the slots' writes. It may still go back to Idle by itself.
	Released  Stage = "released"  // The source serves them no more.
	Copying   Stage = "copying"   // The target takes in their rows.
	Ready     Stage = "ready"     // The target has every row up to a freeze.
	Acquired  Stage = "acquired"  // The target serves them.
	Cancelled Stage = "cancelled" // The source will never release them. The target acquires them only if the managers say so.
)

// Tenure is what a chain's replicated state says of its slots (S1).
type Tenure struct {
	Slots   Range `json:"slots"`
	Settled Epoch `json:"settled,omitempty"` // the last end of a move that it accounts for
	Move    Move  `json:"move,omitzero"`     // its latest
	Stage   Stage `json:"stage,omitempty"`
	// Freeze names an entry of the source's log, after which that has no change to the moving slots.
	// A target has one only while it has every row up to it.
	Freeze Position `json:"freeze,omitzero"`
	// Copy tells one attempt at copying from another.
	Copy Position `json:"copy,omitzero"`
	// Leftover says that it has rows to drop, of slots that it does not own.
	Leftover bool `json:"leftover,omitempty"`
	// Unborn says that it has never had slots. Born is where its feed begins, if a split made it.
	Unborn bool     `json:"unborn,omitempty"`
	Born   Position `json:"born,omitzero"`
}

// FirstTenure returns that of a chain which has logged none, in a cluster that was created with so many.
func FirstTenure(id ChainID, chains int) Tenure {
	if int(id) >= chains {
		return Tenure{Slots: NoSlots, Unborn: true}
	}
	return Tenure{Slots: EvenSlots(id, chains)}
}

// StageOf returns how far the chain has got with a move that the managers have yet to end.
func (t *Tenure) StageOf(move Move) Stage {
	if t.Move != move {
		return Idle
	}
	return t.Stage
}

// Epoch returns that of the last of the managers' decisions that the chain has acted on.
func (t *Tenure) Epoch() Epoch { return max(t.Settled, t.Move.Epoch) }

// HandedOver reports whether its latest move is past its release.
func (t *Tenure) HandedOver() bool { return t.Stage == Released || t.Stage == Acquired }

// Forfeits reports whether the chain has acquired slots by a move that the managers have since called off, as they may while its disks
// show as lost (S7). They give it these slots at this epoch. Its rows may then be the last copy of acknowledged writes (C9).
func (t *Tenure) Forfeits(epoch Epoch, slots Range) bool {
	return t.Stage == Acquired && t.Move.Epoch+1 == epoch && !slots.Has(t.Move.Slots.First)
}

// Restart is what the managers knew of a chain's slots when it last restarted from its disks, which may have been old (S6).
type Restart struct {
	Epoch Epoch `json:"epoch"`
	Sure  Range `json:"sure"` // the slots that it had, and that were not moving
}

// Doubts reports whether the disks may have forgotten a step of a move.
func (r Restart) Doubts(t *Tenure) bool { return t.Settled < r.Epoch }

// Served returns the slots that the chain may serve.
func (r Restart) Served(t *Tenure) Range {
	if r.Doubts(t) {
		return t.Slots.Intersect(r.Sure)
	}
	return t.Slots
}
