package eventloop

import (
	"runtime"
	"time"
)

const (
	// crewWindow is the time over which the workers' load is measured.
	crewWindow = 10 * time.Millisecond
	// A small crew works until it is saturated: the second worker is the dearest, and on four
	// cores a third leaves too few to spare for the beat (journal/peak.md). A larger crew is kept comfortable.
	smallCrew              = 2
	saturated, comfortable = 0.80, 0.65
	// worthAWake is the work that must be waiting for each busy worker before another of the crew is woken, which costs about half of it.
	worthAWake = 40 * time.Microsecond
	// helpAfter is how long the workers may be busy without a break before one joins them whom their load did not call for.
	helpAfter = 2 * timeSlice
	// These replace the last two while a small crew has only patient work waiting. A helper starts with
	// cold caches, and takes the replicas' memory from the leader's, which costs far more than its wake-up does.
	worthAWakeIfPatient = timeSlice
	helpAfterIfPatient  = 4 * time.Millisecond
	// Most of a round's work comes in its first half. So a lone worker who is this busy on average is saturated
	// in each round, and needs a helper for patient work as a crew of two would (journal/read-tail.md).
	saturatedInBursts = 0.5
)

// crew decides how many workers run tasks. Each one more costs wake-ups, and passes the
// tasks' memory from core to core, so it is the load that calls for them, and not each short queue.
type crew struct {
	cores int // of the process
	size  int // the workers that the load calls for, the leader among them
	// forBursts is how many may share the patient work of a small crew.
	forBursts int

	windowStart time.Duration
	worked      time.Duration // in this window, by all together
	helpAt      time.Duration // when another joins, unless a worker has had nothing to do by then
}

func newCrew() crew { return crew{cores: runtime.GOMAXPROCS(0), size: 1} }

// noteIdle says that a worker has had nothing to do until now.
func (c *crew) noteIdle(now time.Duration) { c.helpAt = now + helpAfter }

// noteWork follows each run of a task. If that ends a window, it returns how many workers were busy on average.
func (c *crew) noteWork(now, took time.Duration) (busy float64, ended bool) {
	c.worked += took
	window := now - c.windowStart
	if window < crewWindow {
		return 0, false
	}
	busy = float64(c.worked) / float64(window)
	c.cores = runtime.GOMAXPROCS(0)
	c.resize(busy)
	c.windowStart, c.worked = now, 0
	return busy, true
}

// resize is given how many workers were busy on average.
func (c *crew) resize(busy float64) {
	enough := int(busy/saturated) + 1
	if enough > smallCrew {
		enough = int(busy/comfortable) + 1
	}
	if enough > c.size {
		c.size += (c.size + 1) / 2
	} else {
		c.size = enough
	}
	c.size = min(c.size, c.cores)
	if c.forBursts = 1; busy >= saturatedInBursts && c.cores >= smallCrew+spareCores {
		c.forBursts = smallCrew
	}
}

// wantsAnother reports whether one more should join so many busy workers, while so much work waits.
func (c *crew) wantsAnother(now time.Duration, busy int, waiting time.Duration, patient bool) bool {
	size, worth, helpAt := c.size, worthAWake, c.helpAt
	if patient && c.size <= smallCrew {
		size, worth, helpAt = max(size, c.forBursts), worthAWakeIfPatient, helpAt+helpAfterIfPatient-helpAfter
	}
	if now >= helpAt {
		c.helpAt = now + 2*timeSlice
		return busy < c.cores
	}
	return busy < size && waiting >= worth*time.Duration(busy)
}
