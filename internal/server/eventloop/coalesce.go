package eventloop

import "time"

const (
	shortestPeriod = 100 * time.Microsecond // A shorter sleep would cost as much as it saves.
	longestPeriod  = time.Millisecond
	// The period is this fraction of the time that a connection typically leaves between two
	// batches. So clients that wait for each reply lose at most about as much of their speed.
	periodDivisor = 8
	// averageOver is about how many batches the averages remember.
	averageOver = 64
)

// coalescer decides how often the sockets are polled, as a network card does with its interrupts.
// Sleeping between polls pays only when many connections each send now and then. With
// a few busy connections, or with little traffic in all, input is served as soon as it arrives.
type coalescer struct {
	gap      time.Duration // the mean time between two batches of the same connection
	spacing  time.Duration // the mean time between two batches of any
	inputAt  time.Duration
	polledAt time.Duration
	more     bool // that poll had no room for all
}

// noteInput counts a batch, given the time of its connection's previous one, which it updates.
func (c *coalescer) noteInput(now time.Duration, previous *time.Duration) {
	c.gap += (min(now-*previous, 2*periodDivisor*longestPeriod) - c.gap) / averageOver
	c.spacing += (min(now-c.inputAt, 2*longestPeriod) - c.spacing) / averageOver
	*previous, c.inputAt = now, now
}

// rest returns how long to sleep before the next poll, if that is above 0.
func (c *coalescer) rest(now time.Duration) time.Duration {
	period := min(c.gap/periodDivisor, longestPeriod)
	if period < shortestPeriod || period < 3*c.spacing || c.inputAt != c.polledAt || c.more {
		return 0
	}
	return c.polledAt + period - now
}
