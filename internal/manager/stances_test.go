package manager

import (
	"testing"
	"time"

	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/control"
)

func TestAMajorityStandsOnlyWithItsLeaderAndInOneTerm(t *testing.T) { // W5
	at := func(second int64, term uint64, leads bool) datedStance {
		return datedStance{control.Stance{Term: term, Leads: leads}, time.Unix(second, 0)}
	}
	stranger := at(8, 4, true)
	stranger.Group = "another"
	for name, c := range map[string]struct {
		managers int
		stances  []datedStance // its own first
		want     time.Time
	}{
		"with the leader":             {3, []datedStance{at(9, 4, false), at(7, 4, true)}, time.Unix(7, 0)},
		"as the leader":               {3, []datedStance{at(9, 4, true), at(5, 4, false), at(8, 4, false)}, time.Unix(8, 0)},
		"a leader that fell silent":   {3, []datedStance{at(9, 4, false), at(8, 4, false), at(2, 4, true)}, time.Unix(2, 0)},
		"alone":                       {3, []datedStance{at(9, 4, true)}, time.Time{}},
		"followers with no leader":    {3, []datedStance{at(9, 4, true), at(8, 0, false), at(8, 5, false)}, time.Time{}},
		"two of five":                 {5, []datedStance{at(9, 4, true), at(8, 4, false)}, time.Time{}},
		"with another group's leader": {3, []datedStance{at(9, 4, false), stranger}, time.Time{}},
	} {
		if got := majorityStoodAt(c.stances[0].Stance, c.stances, c.managers); !got.Equal(c.want) {
			t.Errorf("%s: it stood at %v, want %v", name, got, c.want)
		}
	}
}

func TestOfTwoDistantCandidatesOnlyOneGoesOn(t *testing.T) {
	far, asked := view.Unmeasured, time.Now()
	arrives, answered := asked.Add(far.Trip/2), asked.Add(far.Trip)
	var first, second candidacy
	if !first.mayBack(far, arrives) || !second.mayBack(far, arrives) {
		t.Fatal("a manager with no pre-vote refuses another's")
	}
	second.giveWay(arrives)
	if !first.accepts(far, asked, answered) || second.accepts(far, asked, answered) {
		t.Error("want only the first by name to go on")
	}
	if first.mayBack(far, answered.Add(far.Trip)) {
		t.Error("it backs another while it collects votes")
	}
	if later := answered.Add(far.Election()); !first.mayBack(far, later) || !second.accepts(far, later, later) {
		t.Error("a failed election still holds the other back")
	}
}
