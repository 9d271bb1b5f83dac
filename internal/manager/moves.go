package manager

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/control"
	"github.com/tallow-arcade/picket/internal/protocol/plan"
)

// listBySlots takes a status whose chains are indexed by ID, and lists them as users see them.
func listBySlots(status *control.Status, s *plan.State) {
	byID := status.Chains
	status.Chains = make([]control.ChainStatus, 0, s.Settings.Chains)
	for _, share := range s.Layout() {
		status.Chains = append(status.Chains, byID[share.Chain])
	}
	status.Gone = map[view.ChainID]view.Holding{}
	for _, chain := range byID {
		record := s.Chains[chain.ID]
		if _, any := s.SlotsOf(chain.ID); !any && !record.Gone {
			chain.Retired = record.Retired
			status.Slotless = append(status.Slotless, chain)
		} else if record.Gone && record.Slots != nil {
			status.Gone[chain.ID] = view.Holding{Slots: record.Slots, Epoch: record.Epoch}
		}
	}
}

// describeMoves takes a status whose chains are indexed by ID. The estimate supposes that keys are spread evenly over
// a chain's slots, and that the moves to come are like those under way.
func describeMoves(status *control.Status, s *plan.State, v sight) {
	copying := map[view.ChainID]view.Report{}
	for _, heard := range v.heard {
		for _, report := range heard.Report.Replicas {
			if heard.Connected && report.Moved > 0 {
				copying[report.Chain] = report
			}
			if heard.Connected && report.MoveUnreadable && int(report.Chain) < len(status.Chains) {
				status.Chains[report.Chain].MoveUnreadable = true
			}
		}
	}
	for id, c := range s.Chains {
		status.Chains[id].MoveNeedsRoomOn = c.Shortage.Node
	}
	var done, total, rate float64
	for _, move := range s.Moves() {
		m, report := control.MoveStatus{From: move.From, To: move.To, Slots: [2]view.Slot{move.Slots.First, move.Slots.Last}, Ordered: move.Epoch != 0}, copying[move.To]
		all, _ := s.SlotsOf(move.From)
		m.Done = report.Moved
		m.Total = max(m.Done, status.Chains[move.From].Bytes*int64(move.Slots.Len())/int64(all.Len()))
		if report.MovingFor > 0 {
			rate += float64(m.Done) / report.MovingFor.Seconds()
		}
		status.Moves, done, total = append(status.Moves, m), done+float64(m.Done), total+float64(m.Total)
	}
	if rate > 0 {
		left := math.Abs(float64(s.Settings.Chains - len(s.Layout())))
		status.MovesSecondsLeft = (total*max(left/float64(len(status.Moves)), 1) - done) / rate
	}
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
	fix := "None needed. A move starts once both of its chains are whole. `picket status --wait 1h` waits for the last."
	giveUp := fmt.Sprintf(" To call the moves off, run `picket settings --chains %d`.", len(s.Chains))
	if i := slices.IndexFunc(s.Chains, func(c control.ChainStatus) bool { return c.MoveUnreadable }); i >= 0 {
		what += fmt.Sprintf(" The move from chain %d waits at damaged data.", s.Chains[i].ID)
		fix = "The head's log names it. If no node has a good copy, overwrite or delete that key, and the move goes on." + giveUp
	} else if i := slices.IndexFunc(s.Chains, func(c control.ChainStatus) bool { return c.MoveNeedsRoomOn != "" }); i >= 0 {
		what += fmt.Sprintf(" The move from chain %d waits, since node %s has no room for a second copy of its keys.", s.Chains[i].ID, s.Chains[i].MoveNeedsRoomOn)
		fix = "Add nodes, or free some of that disk, and the move starts by itself." + giveUp
	}
	return []control.Problem{{What: what, Fix: fix}}
}
