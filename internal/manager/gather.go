package manager

import (
	"time"

	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/protocol/plan"
)

// gathering holds a distant leader's round back for the rest of an event's reports (M9).
// Those that missed it would wait for its commit, and then for one of their own.
type gathering struct {
	elected time.Time
	began   time.Time // zero while no round is held back
}

func (g *gathering) holdsBack(timing view.Timing, chains []*plan.Chain, changes []plan.Change, now time.Time) bool {
	if g.began.IsZero() {
		g.began = now
	}
	if timing.Distant() && now.Sub(g.began) < gatherSpan(timing, chains, changes, g.began.Sub(g.elected)) {
		return true
	}
	g.began = time.Time{}
	return false
}

// gatherSpan returns how long a round may wait for more than the changes that it has, under a leader that has led for so long.
func gatherSpan(timing view.Timing, chains []*plan.Chain, changes []plan.Change, led time.Duration) time.Duration {
	changed, opened, announced := map[view.ChainID]bool{}, 0, false
	for _, change := range changes {
		if c := change.Chain; c != nil && int(c.View.Chain) < len(chains) {
			changed[c.View.Chain] = true
			if len(c.Former) == 0 && len(chains[c.View.Chain].Former) > 0 {
				opened++
			}
			announced = announced || chains[c.View.Chain].Notice != nil && c.View.Number > chains[c.View.Chain].View.Number
		}
	}
	var unchanged, unopened, noticed bool
	for id, c := range chains {
		if len(c.View.Members) > 0 && !changed[view.ChainID(id)] {
			unchanged, unopened, noticed = true, unopened || len(c.Former) > 0, noticed || c.Notice != nil
		}
	}
	switch {
	case opened > 0 && unopened: // Views that were issued together open up to three trips apart, and their writes wait for this round (W5).
		return 4 * timing.Trip
	case opened > 0, len(changes) == 0:
		return 0
	case !unchanged && led < timing.Commit(): // The reports gathered during the election.
		return 0
	case announced && !noticed: // They were gathered for the notices (M11).
		return 0
	}
	return timing.Trip + planGap
}
