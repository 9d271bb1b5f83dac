package pipeline

import (
	"sync"
	"sync/atomic"
	"time"
)

// A crowd is the connections that miss often, as those do on which idle players return. The event loop fetches one of its misses
// for earnedOneIn of the other connections' requests. The rest go to readers that give way (journal/cold-players.md).
const (
	earnedOneIn, mostEarned = 32, 64
	// While the others send fewer than busyOthers in othersWindow, there is nobody to protect.
	busyOthers, othersWindow = 128, 250 * time.Millisecond
)

// crowd is a node's crowd's share of the event loop. It is safe for concurrent use.
type crowd struct {
	others atomic.Uint64 // their requests so far

	mu            sync.Mutex
	earned        float64
	earnedUpTo    uint64 // of others
	windowFrom    uint64 // of others
	windowEnds    time.Duration
	othersAreBusy bool
}

// takeTurn reports whether the event loop may fetch one of the crowd's misses.
func (c *crowd) takeTurn(now time.Duration) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.countOthers(now)
	if c.earned < 1 {
		return !c.othersAreBusy
	}
	c.earned--
	return true
}

func (c *crowd) countOthers(now time.Duration) {
	others := c.others.Load()
	c.earned, c.earnedUpTo = min(c.earned+float64(others-c.earnedUpTo)/earnedOneIn, mostEarned), others
	if now >= c.windowEnds {
		windows := 1 + float64(now-c.windowEnds)/float64(othersWindow)
		c.othersAreBusy = float64(others-c.windowFrom) >= busyOthers*windows
		c.windowFrom, c.windowEnds = others, now+othersWindow
	}
}

// A connection is of the crowd once over one in seldomOneIn of its requests has missed, after a burst of seldomBurst.
// Any other serves active players, and all their replies would wait behind one that queued with a crowd.
const seldomOneIn, seldomBurst = 16, 32

// missTally is how often a connection has missed. Its fields are numbers of requests.
type missTally struct {
	paidUpTo  uint64 // Each miss is paid for with seldomOneIn requests.
	toldUpTo  uint64 // The crowd has heard of these.
	triedUpTo uint64 // These have had their chance of fetchAtOnce.
}

// seldom reports whether the connection is not of the crowd, as of a request.
func (t *missTally) seldom(number uint64) bool { return t.paidUpTo+seldomOneIn <= number }

func (t *missTally) note(number uint64) {
	const burst = seldomOneIn * seldomBurst
	t.paidUpTo = min(max(t.paidUpTo, number-min(number, burst)), number+burst) + seldomOneIn
}

// toTell returns the requests that are to be added to crowd.others. They come many at a time, since all cores share that count.
func (t *missTally) toTell(number uint64) uint64 {
	const together = 64
	untold := number - t.toldUpTo
	if untold < together {
		return 0
	}
	t.toldUpTo = number
	if !t.seldom(number) {
		return 0
	}
	return untold
}
