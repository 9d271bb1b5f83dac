package node

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// roundsRig stands in for a node's log and links. Each entry also queues a message.
type roundsRig struct {
	*rounds

	mu           sync.Mutex
	backlog      int
	holding      bool
	queuedAt     time.Time // of the oldest message, or zero
	syncs, sends int
	longestWait  time.Duration
}

const roundPeriod = 2500 * time.Microsecond

func newRoundsRig() *roundsRig {
	r := new(roundsRig)
	r.rounds = newRounds(roundPeriod,
		func(on bool) { r.locked(func() { r.holding = on; r.flush() }) },
		func() (unsynced bool) { r.locked(func() { unsynced = r.backlog > 0 }); return },
	)
	return r
}

func (r *roundsRig) locked(f func()) { r.mu.Lock(); defer r.mu.Unlock(); f() }

func (r *roundsRig) flush() {
	if !r.queuedAt.IsZero() {
		r.longestWait, r.queuedAt = max(r.longestWait, time.Since(r.queuedAt)), time.Time{}
		r.sends++
	}
}

// run has an entry arrive at every gap for so long, and counts afresh.
func (r *roundsRig) run(gap, syncTakes, length time.Duration) {
	r.locked(func() { r.syncs, r.sends, r.longestWait = 0, 0, 0 })
	appended := make(chan struct{}, 1)
	go func() {
		defer close(appended)
		for range length / gap {
			time.Sleep(gap)
			r.locked(func() {
				if r.backlog++; r.queuedAt.IsZero() {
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
		if r.locked(func() { entries = r.backlog }); entries > 0 {
			time.Sleep(syncTakes)
			r.locked(func() { r.backlog -= entries; r.syncs++ })
			r.afterSync(entries)
		}
	}
}

func TestAQuietNodeHoldsNothingBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRoundsRig()
		if r.run(2*time.Millisecond, 300*time.Microsecond, 3*time.Second); r.syncs != 1500 || r.longestWait > 0 {
			t.Errorf("1500 entries took %d syncs, and a message waited for %v", r.syncs, r.longestWait)
		}
	})
}

func TestABusyNodeWorksInRounds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const gap, fastSync = 200 * time.Microsecond, 300 * time.Microsecond
		r := newRoundsRig()
		r.run(gap, fastSync, 2*time.Second)
		r.run(gap, fastSync, time.Second)
		rounds := int(time.Second/roundPeriod) + 2
		if r.syncs > rounds/2+1 || r.sends > 3*rounds/2+3 || r.longestWait > roundPeriod {
			t.Errorf("%d rounds had %d syncs and %d sends, and a message waited for %v", rounds, r.syncs, r.sends, r.longestWait)
		}

		if r.run(gap, 500*time.Millisecond, 400*time.Millisecond); r.longestWait > roundPeriod {
			t.Errorf("a message waited %v for a stalled disk", r.longestWait)
		}

		r.run(gap, fastSync, 2*time.Second)
		synctest.Wait()
		if r.holding || !r.queuedAt.IsZero() {
			t.Error("the links still hold messages back, though no sync is to come")
		}
	})
}
