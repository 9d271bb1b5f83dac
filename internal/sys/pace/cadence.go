package pace

import "time"

const (
	// The requests are counted in windows. One in each second may be a trial.
	cadenceWindow  = 25 * time.Millisecond
	windowsInCycle = 40
	// A proven beat is tried only in every so many cycles, since a busy node pays dearly for a window without it.
	cyclesOnBeat = 3
	// With fewer requests in a window, too few would share a beat to be worth the wait.
	leastInWindow = 250
)

// cadence decides whether the connections that may wait are read only on the beat. One wake-up then serves them all,
// and each packet carries more, at the price of up to a beat for each request.
//
// Behind a connection that keeps sending there may be just a few callers who each wait, and a beat would cost those
// most of their speed. The two look alike, so the cadence finds out by trying: now and then it does the opposite for
// one window, and it keeps the beat only if that brings as many requests, near enough.
type cadence struct {
	on     bool // in the present window
	chosen bool // for those between two trials
	// passedAt is how many requests a window had when the beat passed its last trial, or 0 if it failed.
	passedAt int

	window            int64
	requests          int // in it
	windows, together int // the busy windows of this cycle, and their requests
}

// proven reports whether the beat passed its last trial, under the load of this cycle. It needs a busy window.
func (c *cadence) proven() bool {
	usual := c.together / c.windows
	return max(usual-c.passedAt, c.passedAt-usual) <= c.passedAt/20
}

// advance moves on to the window of the time of day.
func (c *cadence) advance(timeOfDay time.Duration) {
	next := int64(timeOfDay / cadenceWindow)
	switch {
	case next == c.window:
		return
	case c.on != c.chosen && next == c.window+1:
		with, without := c.requests, c.together/c.windows
		if c.chosen {
			with, without = without, with
		}
		if with >= without*9/10 {
			c.chosen, c.passedAt = true, with
		} else { // A proven beat gets a second trial, since this one may have met the burst after a stall.
			c.chosen, c.passedAt = c.proven(), 0
		}
	}
	if c.window%windowsInCycle == 0 {
		c.windows, c.together = 0, 0
	} else if c.requests >= leastInWindow {
		c.windows++
		c.together += c.requests
	}
	ended := c.on && c.requests < leastInWindow && c.together < int(c.window%windowsInCycle)*leastInWindow
	if ended || next < c.window || next-c.window > windowsInCycle { // What was chosen was for another load.
		*c = cadence{}
	}
	trial := next%windowsInCycle == 0 && c.windows >= windowsInCycle/4 && (!c.proven() || next/windowsInCycle%cyclesOnBeat == 0)
	c.on, c.window, c.requests = c.chosen != trial, next, 0
}
