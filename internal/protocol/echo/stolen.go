package echo

import (
	"slices"
	"time"

	"github.com/tallow-arcade/picket/internal/model/view"
)

// A hypervisor takes cores from most machines now and then, and to leave and return costs more than a short spell of that.
// So only a large and lasting loss counts. The nodes of one machine all read the same count, and so never stand out by it.
const (
	// The loss is a mean over the last stolenOver, of which the readings must cover all but a tenth.
	stolenOver = 10 * time.Second
	// A node is late once it loses robbedAbove in each second, and robbedBy times what its peers do.
	robbedAbove = 500 * time.Millisecond
	robbedBy    = 3
	// A core that is taken away holds up a sync for a moment. A machine that lost all its time would be allowed stolenStall for that.
	stolenStall = 200 * time.Millisecond
)

// reading is the time that the hypervisor had taken from the machine's average core, at some moment.
type reading struct {
	at     Time
	stolen time.Duration
}

// theft has the recent readings, oldest first.
type theft []reading

// NoteStolen takes the time that the hypervisor has taken from the machine's average core, in all. It is due with NoteQueued.
func (w *Watch) NoteStolen(now Time, stolen time.Duration) {
	w.theft = append(w.theft.recent(now), reading{now, stolen})
}

func (t theft) recent(now Time) theft {
	if i := slices.IndexFunc(t, func(r reading) bool { return now-r.at <= stolenOver }); i >= 0 {
		return t[i:]
	}
	return nil
}

// rate returns what the machine loses in a second. A node that has rested cannot tell. It then returns the whole second,
// so that no peer seems robbed beside it.
func (t theft) rate(now Time) (stolen time.Duration, known bool) {
	if t = t.recent(now); len(t) == 0 {
		return time.Second, false
	}
	first, last := t[0], t[len(t)-1]
	if last.at-first.at < stolenOver*9/10 {
		return time.Second, false
	}
	return time.Duration(float64(last.stolen-first.stolen) / (last.at - first.at).Seconds()), true
}

// robbery is the lateness of a node whose hypervisor takes far more than its peers' do.
func (w *Watch) robbery(now Time, peers Pace) view.Lateness {
	limit := max(robbedAbove, robbedBy*peers.Stolen)
	if w.lasting.Cause != "" { // Whatever it was first late for, this may be the reason.
		limit = limit * 2 / 3
	}
	if stolen, known := w.theft.rate(now); known && stolen > limit {
		return view.Lateness{Cause: view.Robbed, Takes: stolen, Peers: peers.Stolen}
	}
	return view.Lateness{}
}

// stolenAllowance is how much longer than its peers' a sync may take, on a machine that loses more time than theirs.
func (w *Watch) stolenAllowance(now Time, peers Pace) time.Duration {
	if stolen, known := w.theft.rate(now); known && stolen > peers.Stolen {
		return time.Duration((stolen - peers.Stolen).Seconds() * float64(stolenStall))
	}
	return 0
}
