package timeofday

import (
	"fmt"
	"testing"
	"time"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
)

const (
	beat  = 125 * time.Millisecond
	day   = 24 * time.Hour
	epoch = 60 * 365 * day
)

// machine has a steady clock that runs at its own rate, and a time of day that is off by skew.
type machine struct {
	*Clock
	name string
	rate float64
	skew time.Duration
	cut  bool
}

// world is one chain's members, who ask each other at every step.
type world struct {
	now, roundTrip time.Duration
	machines       []*machine
}

func newWorld(machines int, roundTrip time.Duration) *world {
	w := &world{roundTrip: roundTrip}
	for i := range machines {
		w.machines = append(w.machines, &machine{name: fmt.Sprint("n", i), rate: 1 + 0.01*float64(i%3-1)})
		w.restart(w.machines[i])
	}
	w.run(2*time.Second, beat)
	return w
}

func (w *world) steady(m *machine, at time.Duration) time.Duration {
	return time.Duration(float64(at) * m.rate)
}

func (w *world) restart(m *machine) {
	m.Clock = new(Clock)
	m.Tick(w.steady(m, w.now), epoch+w.now+m.skew)
	m.Configure(view.DefaultSettings())
	m.SetMember(0, true)
}

func (w *world) last(m *machine) time.Duration { return m.Read().Last(w.steady(m, w.now)) }

// recall takes 0 for an empty disk.
func (w *world) recall(m *machine, last time.Duration) {
	if last != 0 {
		m.Recall(last, w.steady(m, w.now))
	}
}

// stopAll starts every machine again after an outage.
func (w *world) stopAll(outage time.Duration) {
	var last []time.Duration
	for _, m := range w.machines {
		last = append(last, w.last(m))
	}
	w.now += outage
	for i, m := range w.machines {
		w.restart(m)
		w.recall(m, last[i])
	}
}

func (w *world) acceptAll(t *testing.T, shift time.Duration) {
	t.Helper()
	for _, m := range w.machines {
		if !m.Accept(epoch + w.now + shift) {
			t.Fatalf("%s refuses a time that is off by %v", m.name, shift)
		}
	}
	w.run(time.Second, beat)
}

func (w *world) run(d, step time.Duration) {
	for end := w.now + d; w.now < end; {
		w.now += step
		for _, m := range w.machines {
			m.Tick(w.steady(m, w.now), epoch+w.now+m.skew)
		}
		for _, m := range w.machines {
			for _, peer := range w.machines {
				if peer != m && !m.cut && !peer.cut {
					word := peer.Read().Tell(w.steady(peer, w.now-w.roundTrip/2))
					m.Hear(peer.name, word, w.steady(m, w.now-w.roundTrip), w.steady(m, w.now))
				}
			}
		}
	}
}

func (w *world) skewAll(by time.Duration) {
	for _, m := range w.machines {
		m.skew = by
	}
}

// expect checks each machine's interval, as offsets from the true time.
func (w *world) expect(t *testing.T, earliest, latest, within time.Duration) {
	t.Helper()
	for _, m := range w.machines {
		at, doubt := m.Read().At(w.steady(m, w.now))
		late := time.Duration(at)*time.Millisecond - epoch - w.now
		early := late - time.Duration(doubt.Span)*time.Millisecond
		if (early-earliest).Abs() > within || (late-latest).Abs() > within || earliest == latest && doubt != (kv.Doubt{}) {
			t.Fatalf("%s is off by %v to %v (%+v), want %v to %v", m.name, early, late, doubt, earliest, latest)
		}
	}
}

func TestRightClocksAreExactAcrossRegions(t *testing.T) {
	w := newWorld(5, 220*time.Millisecond)
	w.run(time.Minute, beat)
	w.expect(t, 0, 0, time.Millisecond)
}

func TestTwoWrongClocksMoveTheTimeByARoundTripAtMost(t *testing.T) {
	for _, skew := range []time.Duration{-365 * day, -time.Second, 100 * time.Millisecond, 5 * time.Second, 365 * day} {
		w := newWorld(5, 220*time.Millisecond)
		w.machines[0].skew, w.machines[1].skew = skew, skew
		w.run(time.Minute, beat)
		w.expect(t, 0, 0, w.roundTrip)
	}
}

func TestDaysOfDriftAloneAreNoJump(t *testing.T) {
	w := newWorld(3, time.Millisecond)
	w.machines[0].cut = true
	w.run(3*day, 5*time.Second)
	w.machines[0].cut = false
	for range 20 {
		w.run(beat, beat)
		w.expect(t, 0, 0, 10*time.Millisecond)
	}
}

func TestALongJumpAheadOutlastsDaysAndRestarts(t *testing.T) {
	w := newWorld(5, 220*time.Millisecond)
	w.skewAll(2 * time.Hour)
	for _, m := range w.machines {
		w.run(6*time.Hour, 900*time.Millisecond)
		w.restart(m)
	}
	w.run(time.Second, beat)
	w.expect(t, 0, 2*time.Hour, time.Second)
	w.skewAll(0)
	w.run(time.Second, beat)
	w.expect(t, 0, 0, time.Millisecond)
}

func TestNoJumpIsBelievedByWaiting(t *testing.T) {
	for _, jump := range []time.Duration{time.Minute, -time.Minute, time.Hour, -day} {
		w := newWorld(3, time.Millisecond)
		w.run(2*time.Hour, 500*time.Millisecond)
		w.skewAll(jump)
		w.run(5*time.Hour, 500*time.Millisecond)
		w.expect(t, min(0, jump), max(0, jump), time.Second)
		w.acceptAll(t, jump)
		w.expect(t, jump, jump, time.Millisecond)
	}
}

func TestOnlyAShortOutageNeedsNoOperator(t *testing.T) {
	w := newWorld(5, time.Millisecond)
	w.run(3*time.Hour, 500*time.Millisecond)
	w.stopAll(14 * time.Minute)
	w.run(2*beat, beat)
	w.expect(t, 0, 0, 5*time.Millisecond)

	w.stopAll(16 * time.Minute)
	w.run(time.Hour, 500*time.Millisecond)
	w.expect(t, -16*time.Minute, 0, time.Second)
	w.stopAll(time.Minute) // A second start does not make it true either.
	w.run(time.Minute, beat)
	w.expect(t, -17*time.Minute, 0, time.Second)

	w.acceptAll(t, 0)
	w.stopAll(time.Minute)
	w.run(2*beat, beat)
	w.expect(t, 0, 0, 5*time.Millisecond)
}

func TestClocksThatGoWrongInAnOutageAreDoubtedUntilTheyReturn(t *testing.T) {
	const outage = 5 * time.Minute
	for _, skew := range []time.Duration{2 * day, -2 * day} {
		w := newWorld(5, time.Millisecond)
		w.skewAll(skew)
		w.stopAll(outage)
		w.neverEarly(t, time.Minute)
		w.expect(t, min(-outage, skew), max(-outage, skew), time.Second)
		w.skewAll(0)
		w.run(time.Second, beat)
		w.expect(t, 0, 0, 5*time.Millisecond)
	}
}

// Three nodes have been down for a week when the other two restart. They all start together, or those three first.
func TestNodesThatWereLongAwayRaiseNoDoubt(t *testing.T) {
	for _, gap := range []time.Duration{0, time.Second} {
		w := newWorld(5, time.Millisecond)
		for i, m := range w.machines {
			last := w.last(m)
			if m.cut = i >= 3; !m.cut {
				last -= 7 * day
			}
			w.restart(m)
			w.recall(m, last)
		}
		w.run(gap, beat)
		w.machines[3].cut, w.machines[4].cut = false, false
		w.run(time.Minute, beat)
		w.expect(t, 0, 0, 5*time.Millisecond)
	}
}

// A virtual machine that is paused may lose time on its steady clock too.
func TestANodeWhoseSteadyClockStoodStillYieldsToItsPeers(t *testing.T) {
	w := newWorld(5, time.Millisecond)
	w.run(time.Minute, beat)
	w.machines[1].belief.trusted -= time.Hour
	w.run(time.Second, beat)
	if w.machines[1].Read().Jump == 0 {
		t.Fatal("it sees no jump")
	}
	w.run(2*time.Second, beat)
	w.expect(t, 0, 0, 5*time.Millisecond)
}

func TestOnlyTheTimeThatTheClocksShowIsAccepted(t *testing.T) {
	for _, jump := range []time.Duration{2 * time.Minute, day, -day} {
		w := newWorld(3, time.Millisecond)
		w.run(time.Hour, 500*time.Millisecond)
		w.skewAll(jump)
		w.run(time.Second, beat)
		for _, m := range w.machines {
			if m.Accept(epoch+w.now) || m.Accept(epoch+w.now+jump+time.Hour) {
				t.Fatalf("after a jump of %v, %s accepts a time that its clocks do not show", jump, m.name)
			}
		}
		w.restart(w.machines[0]) // A newcomer must not take the doubt again from those that hear the operator later.
		for _, m := range w.machines {
			if w.run(time.Second, beat); !m.Accept(epoch + w.now + jump) {
				t.Fatalf("%s refuses a jump of %v", m.name, jump)
			}
		}
		w.run(time.Second, beat)
		w.expect(t, jump, jump, time.Millisecond)
	}
}

func TestSmallStepsAheadAddUpToAJump(t *testing.T) {
	w := newWorld(5, time.Millisecond)
	w.run(time.Hour, 500*time.Millisecond)
	for skew := time.Duration(0); skew <= 2*time.Hour; skew += 8 * time.Second {
		w.skewAll(skew)
		w.run(time.Second, beat)
	}
	w.run(3*time.Hour, 500*time.Millisecond)
	w.expect(t, 0, 2*time.Hour, 2*SmallestJump)
}

func TestATimeDaemonsOccasionalStepsAreNoJump(t *testing.T) {
	w := newWorld(3, time.Millisecond)
	for skew := time.Duration(0); skew <= 3*time.Minute; skew += 9 * time.Second {
		w.skewAll(skew)
		w.run(time.Second, beat)
		w.expect(t, skew, skew, 10*time.Millisecond)
		w.run(11*time.Minute, 500*time.Millisecond)
	}
}

func TestLifetimesCountFromTheClocksWhileTheTrustedTimeIsHeldBack(t *testing.T) {
	w := newWorld(5, time.Millisecond)
	w.run(time.Minute, beat)
	const ahead = 69 * time.Second
	for skew := 6 * time.Second; skew <= ahead; skew += 9 * time.Second {
		w.skewAll(skew)
		w.run(time.Second, beat)
	}
	w.expect(t, 6*time.Second, ahead, time.Second)
	w.skewAll(0)
	w.run(time.Second, beat)
	w.expect(t, 0, 0, time.Second)
}
