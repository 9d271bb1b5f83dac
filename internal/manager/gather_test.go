package manager

import (
	"testing"
	"time"

	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/protocol/plan"
)

func TestViewsThatOpenTripsApartShareOneCommit(t *testing.T) { // M9
	var chains []*plan.Chain
	var openings []plan.Change
	for id := range view.ChainID(2) {
		v := view.View{Chain: id, Members: []view.Member{{Node: "n2"}}}
		chains = append(chains, &plan.Chain{View: v, Former: []plan.Former{{Node: "n1"}}})
		openings = append(openings, plan.Change{Chain: &plan.Chain{View: v}})
	}
	far, now := view.Unmeasured, time.Now()
	var reports gathering
	for _, round := range []struct {
		what   string
		timing view.Timing
		after  time.Duration
		opened int
		held   bool
	}{
		{"in one region", view.Timing{}, 0, 1, false},
		{"with nothing to do", far, 0, 0, false},
		{"at the first opening", far, time.Minute, 1, true},
		{"two trips later", far, 2 * far.Trip, 1, true},
		{"at the last opening", far, planGap, 2, false},
		{"at the next event", far, time.Minute, 1, true},
		{"if a view never opens", far, 4 * far.Trip, 1, false},
	} {
		now = now.Add(round.after)
		if held := reports.holdsBack(round.timing, chains, openings[:round.opened], now); held != round.held {
			t.Errorf("%s, the round is held back: %t", round.what, held)
		}
	}
}

func TestViewsWhoseNoticesWereGatheredAreNotHeldAgain(t *testing.T) { // M9, M11
	var chains []*plan.Chain
	var views []plan.Change
	for id := range view.ChainID(3) {
		v := view.View{Chain: id, Members: []view.Member{{Node: "n2"}}}
		chains = append(chains, &plan.Chain{View: v})
		v.Number++
		views = append(views, plan.Change{Chain: &plan.Chain{View: v, Former: []plan.Former{{Node: "n1"}}}})
	}
	chains[0].Notice, chains[1].Notice = new(plan.Notice), new(plan.Notice)
	for issued, held := range map[int]bool{1: true, 2: false} {
		if span := gatherSpan(view.Unmeasured, chains, views[:issued], time.Minute); (span > 0) != held {
			t.Errorf("with views for %d notices of two, the round is held for %v", issued, span)
		}
	}
}
