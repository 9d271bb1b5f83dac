package plan

import (
	"reflect"
	"time"

	"github.com/tallow-arcade/picket/internal/view"
)

// A round reads every chain. If the last one changed nothing, and there has been no news since, only a wait that has run out
// can give the next one work. So rounds grow rarer while the calm lasts, and an idle cluster of any size costs a few percent of a core.
const (
	// A rest lasts at most one part in restOneIn of the calm so far, so no wait is longer by more than that.
	restOneIn    = 8
	restForChain = 100 * time.Microsecond
	longestRest  = weighEvery
)

// rest is what a leader remembers in order to skip rounds.
type rest struct {
	idleIn             *State // what the last round found nothing to do about; nil after news
	calmSince, roundAt time.Time
	skippedAt          time.Time
}

func (r *rest) news() { r.idleIn = nil }

// skips reports whether this round is not needed.
func (r *rest) skips(s *State, now time.Time) bool {
	longest := min(now.Sub(r.calmSince)/restOneIn, time.Duration(len(s.Chains))*restForChain, longestRest)
	if r.idleIn != s || now.Sub(r.roundAt).Abs() >= longest {
		return false
	}
	r.skippedAt = now
	return true
}

func (r *rest) noteRound(s *State, changes []Change, now time.Time) {
	if r.idleIn != s {
		r.calmSince = now
	}
	r.idleIn, r.roundAt = s, now
	if len(changes) > 0 {
		r.news()
	}
}

// noteReport finds news in a report that differs from the last, or that ends a silence.
func (r *rest) noteReport(last *heard, report *view.NodeReport, now time.Time) {
	if r.idleIn == nil {
		return
	}
	if last == nil || last.disconnected || now.Sub(last.at) >= presentFor.of(r.idleIn.Settings.Lease) ||
		!reflect.DeepEqual(withoutMeasures(*last.report), withoutMeasures(*report)) {
		r.news()
	}
}

// withoutMeasures leaves out what changes all the time, and can wait for the next round.
func withoutMeasures(r view.NodeReport) *view.NodeReport {
	r.Room, r.CopyTime, r.RoundTrips, r.Busy, r.Scanning = min(r.Room, view.NoRoom+1), 0, nil, false, false
	return &r
}
