package lane

import "time"

// Stops is the fence for calls that are on their way from another node (P3). After a refusal, that node sends more
// until it hears of it, and by then the lane here may be gone. So the lane's key is stopped until that node starts afresh.
// It may never do so, and a key is forgotten once nothing can be on its way any more.
type Stops struct {
	newer, older map[uint64]bool
	agedAt       time.Duration
}

// stopLasts is many times as long as a link may be silent.
const stopLasts = 10 * time.Second

// Admit reports whether a call that has arrived may run. If not, it gets ErrBehind.
func (s *Stops) Admit(key uint64, behind bool) bool {
	if behind {
		return !s.newer[key] && !s.older[key]
	}
	delete(s.newer, key)
	delete(s.older, key)
	return true
}

// Note must follow the end of each call that came by a link for writes.
func (s *Stops) Note(key uint64, outcome Outcome) {
	if outcome.State != Refused || outcome.Err == ErrBehind {
		return
	}
	if s.newer == nil {
		s.newer = map[uint64]bool{}
	}
	s.newer[key] = true
}

// Age forgets old keys.
func (s *Stops) Age(now time.Duration) {
	if now >= s.agedAt+stopLasts {
		s.newer, s.older, s.agedAt = nil, s.newer, now
	}
}
