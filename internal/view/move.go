package view

// MoveReport is what a proven member's applied state says of its chain's slots. Like the
// rest of a Report, it is evidence only about the view in which it was made (S8).
type MoveReport struct {
	// Settled is the last of the manager's decisions that the state accounts for.
	Settled Epoch `json:"settled,omitempty"`
	// Slots are those whose rows the chain holds as their owner, if any. Once a target is settled
	// to its move's own epoch, it has acquired the move's slots if they are among these, and has cancelled otherwise.
	Slots *Range `json:"slots,omitempty"`
	// Clean says that the chain holds no rows of other slots.
	Clean bool `json:"clean,omitempty"`
}
