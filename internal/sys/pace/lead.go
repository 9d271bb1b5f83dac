package pace

import "time"

const (
	// One sync in lateOneIn may end after the exchange, which costs its keys some time dirty and each peer a packet.
	lateOneIn = 20
	// The lead rises by a leadSteps-th of the round after each sync that outlasts it.
	leadSteps = 16
)

// lead is how long before an exchange the log's sync has to begin. The later it does, the more time the round's entries
// have to arrive, and an entry that misses the sync at any member waits a whole round.
type lead struct {
	needs   time.Duration
	beganAt time.Duration // of the sync that is under way, or 0
}

// end moves the lead toward the time that all syncs but one in lateOneIn take.
func (l *lead) end(now, round time.Duration) {
	if l.beganAt == 0 {
		return
	}
	if step := round / leadSteps; now-l.beganAt > l.needs {
		l.needs = min(l.needs+step, round)
	} else {
		l.needs = max(l.needs-step/(lateOneIn-1), 0)
	}
	l.beganAt = 0
}
