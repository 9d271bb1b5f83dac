package pipeline

import (
	"math"
	"sync"
	"sync/atomic"
	"time"
)

// A crowd is the connections that miss often, as those do on which idle players return. Its misses may always be
// one in earnedOneIn of the other connections' requests. Beyond that they get only the CPU which those do not miss.
//
// A request that waits for a core does so in its socket, where the node cannot time it. But a sleep that ends waits just
// as long, whichever process has the cores. So the crowd's rate goes by how late a timer fires. journal/cold-players.md has the figures.
const (
	earnedOneIn, mostEarned = 32, 64
	// While the others send fewer than busyOthers in othersWindow, there is nobody to protect.
	busyOthers, othersWindow = 128, 250 * time.Millisecond

	// leastCrowdRate, in misses a second, keeps a crowd moving however short the CPU is.
	leastCrowdRate = 50
	crowdNap       = 2 * time.Millisecond
	// Timers run up to a millisecond over on an idle machine.
	lateWake = 2 * time.Millisecond
	// These two cancel out when one nap in 60 ends late.
	afterLateWake, afterTimelyWake = 0.75, 1.005
	// A crowd has gone once it has needed only what it had earned for crowdLapses.
	crowdLapses = 250 * time.Millisecond
)

// crowd paces a node's crowd. It is safe for concurrent use.
type crowd struct {
	now    func() time.Duration
	others atomic.Uint64 // their requests so far
	here   atomic.Bool   // The timer runs.

	mu            sync.Mutex
	earned        float64
	earnedUpTo    uint64 // of others
	windowFrom    uint64 // of others
	windowEnds    time.Duration
	othersAreBusy bool

	rate     float64       // of the misses that are not earned
	nextAt   time.Duration // when the next of those may start
	wantedAt time.Duration // when one last asked
	started  int           // in this nap
	lately   float64       // the rate at which they have started
	naps     int
	napBegan time.Duration
	timer    *time.Timer
}

// mayMiss reports whether one of the crowd's misses may start. If that does, noteMiss must follow.
func (c *crowd) mayMiss(now time.Duration) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.countOthers(now)
	if !c.othersAreBusy || c.earned >= 1 {
		return true
	}
	c.wantedAt = now
	if !c.here.Swap(true) {
		c.rate, c.nextAt, c.started, c.naps = math.Inf(1), now, 0, 0
		c.nap(now)
	}
	return now >= c.nextAt
}

func (c *crowd) noteMiss(now time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.earned >= 1 {
		c.earned--
	} else if c.here.Load() {
		c.started++
		// A miss that was held back is looked at again only after a while, so the crowd may make up for two naps.
		c.nextAt = max(c.nextAt, now-2*crowdNap) + time.Duration(float64(time.Second)/c.rate)
	}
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

func (c *crowd) nap(now time.Duration) {
	c.napBegan = now
	if c.timer == nil {
		c.timer = time.AfterFunc(crowdNap, c.wake)
	} else {
		c.timer.Reset(crowdNap)
	}
}

func (c *crowd) wake() {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := c.now()
	if c.napBegan-c.wantedAt > crowdLapses { // A nap that is very late is no sign that the crowd has gone.
		c.here.Store(false)
		return
	}
	c.noteNap(now - c.napBegan)
	c.nap(now)
}

func (c *crowd) noteNap(took time.Duration) {
	c.naps++
	c.lately += (float64(c.started)/max(took, crowdNap).Seconds() - c.lately) / float64(min(c.naps, 16))
	c.started = 0
	if took > crowdNap+lateWake {
		c.rate = max(min(c.rate, c.lately)*afterLateWake, leastCrowdRate)
	} else {
		c.rate *= afterTimelyWake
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
