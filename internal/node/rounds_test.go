package node

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallow-arcade/picket/internal/net/peer"
	"github.com/tallow-arcade/picket/internal/server/eventloop"
)

const roundPeriod = 3 * time.Millisecond

// roundsRig stands in for a node's log, links and replicas, around a real loop. Each entry also queues a message.
type roundsRig struct {
	*rounds
	lines bool

	mu       sync.Mutex
	backlog  int
	holding  bool
	queuedAt time.Time // of the oldest message, or zero
	unheard  int       // the syncs that the replicas have not been told of
	syncedAt time.Time
	roundsCounts
}

type roundsCounts struct {
	syncs, toldAtOnce, toldOnRound int
	sends                          int
	longestWait                    time.Duration
}

func newRoundsRig(t *testing.T) *roundsRig {
	r, loop := new(roundsRig), eventloop.New()
	r.rounds = newRounds(loop, roundPeriod, r, r.hear)
	t.Cleanup(loop.Close)
	return r
}

func (r *roundsRig) locked(f func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	f()
}

func (r *roundsRig) paceLinks(p peer.Pace) {
	r.locked(func() { r.holding = p == peer.ByRound })
	r.sendHeld()
}

// endTurn has nothing to do, since each of the rig's entries is a turn of its own.
func (r *roundsRig) endTurn() {}

func (r *roundsRig) sendHeld() { r.locked(r.flush) }

func (r *roundsRig) flush() {
	if !r.queuedAt.IsZero() {
		r.longestWait, r.queuedAt = max(r.longestWait, time.Since(r.queuedAt)), time.Time{}
		r.sends++
	}
}

func (r *roundsRig) hear(synced []upcoming) {
	r.locked(func() {
		r.unheard -= len(synced)
		if time.Now().Equal(r.syncedAt) {
			r.toldAtOnce += len(synced)
		} else if time.Now().UnixNano()%int64(roundPeriod) == 0 {
			r.toldOnRound += len(synced)
		}
	})
}

// run has an entry arrive at every gap for so long. It returns what happened after the first two seconds.
func (r *roundsRig) run(gap, syncTakes, length time.Duration) (counts roundsCounts) {
	appended := make(chan struct{}, 1)
	go func() {
		defer close(appended)
		for i := range (2*time.Second + length) / gap {
			time.Sleep(gap)
			r.locked(func() {
				if i == 2*time.Second/gap {
					r.roundsCounts = roundsCounts{}
				}
				r.backlog++
				if r.queuedAt.IsZero() {
					r.queuedAt = time.Now()
				}
				if !r.holding {
					r.flush()
				}
			})
			select {
			case appended <- struct{}{}:
			default:
			}
		}
	}()
	for range appended {
		var entries int
		r.locked(func() { entries, r.backlog = r.backlog, 0 })
		if entries > 0 {
			time.Sleep(syncTakes)
			r.locked(func() { r.syncs, r.unheard, r.syncedAt = r.syncs+1, r.unheard+1, time.Now() })
			r.afterSync(make([]upcoming, 1), entries, r.lines)
		}
	}
	r.locked(func() { counts = r.roundsCounts })
	return counts
}

func TestAQuietNodeHoldsNothingBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newRoundsRig(t).run(2*time.Millisecond, 300*time.Microsecond, 3*time.Second)
		if c.syncs != 1500 || c.toldAtOnce != 1500 || c.longestWait > 0 {
			t.Errorf("1500 entries gave %+v", c)
		}
	})
}

func TestABusyNodeTellsOfEachSyncOnTheNextRound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRoundsRig(t)
		c := r.run(200*time.Microsecond, 300*time.Microsecond, time.Second)
		if c.syncs < 332 || c.syncs > 336 || c.toldAtOnce > 0 || c.toldOnRound < c.syncs-1 || c.longestWait > roundPeriod*2/3 {
			t.Errorf("333 rounds gave %+v", c)
		}
		// A round has 15 entries. The 6 or 7 that come while the links are open may leave alone, and the rest leave together.
		if c.sends > (7+1)*c.syncs {
			t.Errorf("too little was held back: %+v", c)
		}

		time.Sleep(2 * time.Second)
		r.locked(func() {
			if r.holding || !r.queuedAt.IsZero() || r.unheard > 0 {
				t.Error("something is still held back, though the writes have ended")
			}
		})
	})
}

func TestASyncThatMissesItsRoundIsToldAtOnce(t *testing.T) {
	for _, syncTakes := range []time.Duration{2300 * time.Microsecond, 21100 * time.Microsecond, 500100 * time.Microsecond} {
		synctest.Test(t, func(t *testing.T) {
			c := newRoundsRig(t).run(200*time.Microsecond, syncTakes, time.Second)
			if c.syncs < int(time.Second/max(syncTakes, roundPeriod))-1 || c.toldAtOnce < c.syncs-1 || c.longestWait > roundPeriod*2/3 {
				t.Errorf("syncs of %v gave %+v", syncTakes, c)
			}
		})
	}
}

// A log that is late can fit a whole sync between an exchange and the next sync's beat. That round may be the last.
func TestASyncInTheLastRoundIsTold(t *testing.T) {
	for first := range time.Duration(2) {
		synctest.Test(t, func(t *testing.T) {
			r := newRoundsRig(t)
			r.run(200*time.Microsecond, 300*time.Microsecond, 0)
			time.Sleep(first * roundPeriod)
			for end := time.Now().Add(time.Second); time.Now().Before(end); {
				intoRound := time.Duration(time.Now().UnixNano()) % roundPeriod
				time.Sleep(2*roundPeriod - intoRound + 100*time.Microsecond)
				r.locked(func() {
					if r.unheard > 0 {
						t.Error("a sync has not been told after a whole round")
					}
					r.unheard += 2
				})
				r.afterSync(make([]upcoming, 1), 1, false)
				r.afterSync(make([]upcoming, 1), 1, false)
			}
		})
	}
}

func TestALineHearsOfItsSyncAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRoundsRig(t)
		r.lines = true
		if c := r.run(200*time.Microsecond, 300*time.Microsecond, time.Second); c.syncs > 336 || c.toldAtOnce != c.syncs {
			t.Errorf("333 rounds gave %+v", c)
		}
	})
}

func TestAStoppedNodesLogWaitsForNoRound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRoundsRig(t)
		r.run(200*time.Microsecond, 300*time.Microsecond, 0)
		began, waiting := time.Now(), make(chan struct{})
		go func() {
			defer close(waiting)
			for range 3 {
				r.locked(func() { r.unheard++ })
				r.afterSync(make([]upcoming, 1), 1, false)
			}
		}()
		synctest.Wait()
		r.stop()
		<-waiting
		if r.unheard > 0 || time.Since(began) > 0 {
			t.Errorf("it took %v, and %d syncs were never told", time.Since(began), r.unheard)
		}
	})
}
