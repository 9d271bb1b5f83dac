package manager

import (
	"fmt"
	"math"
	"time"

	"github.com/tallow-arcade/picket/internal/control"
	"github.com/tallow-arcade/picket/internal/plan"
)

// listBySlots takes a status whose chains are indexed by ID, and lists them as users see them.
func listBySlots(status *control.Status, s *plan.State) {
	byID := status.Chains
	status.Chains = make([]control.ChainStatus, 0, s.Settings.Chains)
	for _, share := range s.Layout() {
		status.Chains = append(status.Chains, byID[share.Chain])
	}
	for _, chain := range byID {
		if _, any := s.SlotsOf(chain.ID); !any && !s.Chains[chain.ID].Gone {
			chain.Retired = s.Chains[chain.ID].Retired
			status.Slotless = append(status.Slotless, chain)
		}
	}
}

func moveStatuses(s *plan.State, v sight) (moves []control.MoveStatus) {
	for _, move := range s.Moves() {
		status := control.MoveStatus{From: move.From, To: move.To, Ordered: move.Epoch != 0}
		status.Slots[0], status.Slots[1] = move.Slots.First, move.Slots.Last
		moves = append(moves, status)
	}
	return moves
}

// reshaping tells of the splits and merges that are left.
func reshaping(s *control.Status) []control.Problem {
	if s.Reshaped() {
		return nil
	}
	what := fmt.Sprintf("The cluster is going from %s to %d, with %s under way.", counted(len(s.Chains), "chain"), s.Settings.Chains, counted(len(s.Moves), "move"))
	if s.MovesSecondsLeft > 0 {
		what += fmt.Sprintf(" That should take about %v more.", time.Duration(math.Ceil(s.MovesSecondsLeft))*time.Second)
	}
	return []control.Problem{{What: what, Fix: "None needed. A move starts once both of its chains are whole. `picket status --wait 1h` waits for the last."}}
}
