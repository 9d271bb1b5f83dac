package plan

import (
	"reflect"
	"time"

	"github.com/tallow-arcade/picket/internal/model/view"
)

// If the last round changed nothing, and there has been no news since, only a wait that has run out
// can give the next one work. So rounds grow rarer while the calm lasts, and an idle cluster of any size costs a few percent of a core.
const (
	// A rest lasts at most one part in restOneIn of the calm so far, so no wait is longer by more than that.
	restOneIn    = 8
	restForChain = 100 * time.Microsecond
	longestRest  = 1500 * time.Millisecond
)

// rest is what a leader remembers in order to skip rounds.
type rest struct {
	state              *State // of the last round
	idle               bool   // that round changed nothing, and there has been no news since
	calmSince, roundAt time.Time
	skippedAt          time.Time
}

// news calls for a whole round, and newsOf for one of the node's cell.
func (o *Observations) news() {
	o.idle = false
	o.focus.wakeAll()
}

func (o *Observations) newsOf(node string) {
	o.idle = false
	o.focus.wake(node)
}

// skips reports whether this round is not needed.
func (r *rest) skips(s *State, now time.Time) bool {
	longest := min(now.Sub(r.calmSince)/restOneIn, time.Duration(len(s.Chains))*restForChain, longestRest)
	if r.state != s || !r.idle || now.Sub(r.roundAt).Abs() >= longest {
		return false
	}
	r.skippedAt = now
	return true
}

func (r *rest) noteRound(s *State, changes []Change, now time.Time) {
	if r.state != s || !r.idle {
		r.calmSince = now
	}
	r.state, r.idle, r.roundAt = s, len(changes) == 0, now
}

// isNews reports whether a report differs from the last, or ends a silence.
func (r *rest) isNews(last *heard, report *view.NodeReport, now time.Time) bool {
	return r.state == nil || last == nil || last.disconnected || now.Sub(last.at) >= presentFor.of(r.state.Settings.Lease) ||
		!reflect.DeepEqual(withoutMeasures(*last.report), withoutMeasures(*report))
}

// withoutMeasures leaves out what changes all the time, and can wait for the next round.
func withoutMeasures(r view.NodeReport) *view.NodeReport {
	r.Room, r.CopyTime, r.RoundTrips, r.Busy, r.Scanning = min(r.Room, view.NoRoom+1), 0, nil, false, false
	r.Dropping = nil
	return &r
}
