package eventloop

import "time"

const (
	// beat is the time between two polls of the patient connections. A dirty read may wait for two, and has 5 ms.
	beat = 500 * time.Microsecond
	// The patient connections' requests are counted in windows. One in each second is a trial.
	cadenceWindow  = 25 * time.Millisecond
	windowsInCycle = 40
	// With fewer requests in a window, too few would share a beat to be worth the wait.
	leastInWindow = 250
)

// cadence decides whether patient connections are polled only on a beat. One wake-up then serves them all,
// and each packet carries more, at the price of up to a beat for each request.
//
// A connection is patient if its client keeps sending while it is owed replies (see patience). Any other is served at once.
// But behind a patient connection there may be just a few callers who each wait, and a beat would cost those most of their
// speed. The two look alike, so the cadence finds out by trying: for one window in each second it does the opposite,
// and it keeps the beat only if that brings as many requests, near enough.
//
// Windows are counted on the time of day, so that all nodes try at once. Clocks that disagree cost only speed.
type cadence struct {
	on     bool // in the present window
	chosen bool // for those between two trials

	window            int64
	requests          int // in it
	windows, together int // the busy windows since the last trial, and their requests
}

// advance moves on to the window of the time of day.
func (c *cadence) advance(timeOfDay time.Duration) {
	next := int64(timeOfDay / cadenceWindow)
	switch {
	case next <= c.window:
		return
	case c.window%windowsInCycle == 0 && c.windows >= windowsInCycle/4 && next == c.window+1:
		with, without := c.requests, c.together/c.windows
		if c.chosen {
			with, without = without, with
		}
		c.chosen, c.windows, c.together = with >= without*9/10, 0, 0
	case c.requests >= leastInWindow:
		c.windows++
		c.together += c.requests
	}
	if c.on && c.requests < leastInWindow || next-c.window > windowsInCycle { // What was chosen was for a load that has ended.
		*c = cadence{}
	}
	trial := next%windowsInCycle == 0 && c.windows >= windowsInCycle/4
	c.on, c.window, c.requests = c.chosen != trial, next, 0
}

// patience tells whether a client sends without waiting for its replies. Most of its batches cannot show
// that, since those before them are answered so soon. So it goes by a score, which one batch in 32 keeps up.
type patience struct {
	score   int
	patient bool
}

func (p *patience) note(overlapped bool) (patient bool) {
	const step, enough, most = 32, 100, 512
	if overlapped {
		p.score = min(p.score+step, most)
	} else {
		p.score = max(p.score-1, 0)
	}
	p.patient = p.score >= enough || p.patient && p.score > 0
	return p.patient
}
