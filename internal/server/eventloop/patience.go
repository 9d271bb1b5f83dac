package eventloop

import "time"

// patience tells whether a connection's input may wait for the beat. That would cost a caller who sends each request
// on the heels of the last reply most of its speed. Two other kinds of client lose nothing but the wait itself:
// those that put many callers on one connection, and those that are mostly silent.
type patience struct {
	shared, silent score
	size, lastSize int // the requests of the present batch, and of the one before
}

const (
	// manyRequests in a batch, and not as many as in the last, are a sign of many callers. One caller's pipelines are short or alike.
	manyRequests = 8
	// longSilence is longer than a caller that answers at once seems to take on the beat.
	longSilence = 4 * time.Millisecond
)

// note begins a batch. It is told whether the client sent that while it was owed replies, and after how long a silence.
func (p *patience) note(overlapped bool, silence time.Duration) (patient bool) {
	// Most batches of a shared connection show no sign, so one in 32 is enough.
	p.shared.note(overlapped || p.size >= manyRequests && p.lastSize > 0 && p.size != p.lastSize, 32, 100, 512)
	p.silent.note(silence >= longSilence, 1, 3, 4)
	p.size, p.lastSize = 0, p.size
	return p.shared.holds || p.silent.holds
}

// score weighs the signs of a trait. The trait holds from when there are enough points until there are none.
type score struct {
	points int
	holds  bool
}

// note adds so many points for a batch with a sign, and takes one for any other.
func (s *score) note(sign bool, points, enough, most int) {
	if sign {
		s.points = min(s.points+points, most)
	} else {
		s.points = max(s.points-1, 0)
	}
	s.holds = s.points >= enough || s.holds && s.points > 0
}
