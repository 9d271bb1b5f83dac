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

func TestOtherJumpsAreBelievedWithinTheHour(t *testing.T) {
	for jump, wait := range map[time.Duration]time.Duration{time.Minute: time.Minute, -time.Minute: time.Minute, -day: time.Hour} {
		w := newWorld(3, time.Millisecond)
		w.run(2*time.Hour, 500*time.Millisecond)
		w.skewAll(jump)
		w.run(wait*95/100, 500*time.Millisecond)
		w.expect(t, min(0, jump), max(0, jump), time.Second)
		w.run(wait/10, 500*time.Millisecond)
		w.expect(t, jump, jump, time.Millisecond)
	}
}

func TestALateRestartNeedsNoOperator(t *testing.T) {
	w := newWorld(5, time.Millisecond)
	w.now += 30 * day
	for _, m := range w.machines {
		w.restart(m)
	}
	w.run(2*beat, beat)
	w.expect(t, 0, 0, 5*time.Millisecond)
}

func TestALongJumpAheadOutlastsARestartOfAll(t *testing.T) {
	for _, skew := range []time.Duration{day, 0} { // The clocks stay ahead, or are set right during the outage.
		w := newWorld(5, time.Millisecond)
		w.skewAll(day)
		w.run(time.Minute, beat)
		w.skewAll(skew)
		w.now += time.Hour
		for _, m := range w.machines {
			memo := m.Read().Memo
			w.restart(m)
			m.Recall(memo)
		}
		w.run(time.Minute, beat)
		w.expect(t, 0, skew, 20*time.Millisecond)
		if memo := w.machines[0].Read().Memo; (memo.Jump - skew).Abs() > time.Second {
			t.Errorf("with the clocks ahead by %v, the memo is %+v", skew, memo)
		}
	}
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

func TestAJumpOfExactlyAnHourNeverAsksForTheOperator(t *testing.T) {
	w := newWorld(5, time.Millisecond)
	for i := range 10 {
		w.skewAll(time.Hour + time.Duration(i%2*2-1)*20*time.Millisecond)
		w.run(beat, beat)
		for _, m := range w.machines {
			if m.Read().NeedsOperator {
				t.Fatalf("it does for a jump of %v", m.Read().Jump)
			}
		}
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
	w.expect(t, 0, 2*time.Hour, 2*time.Minute)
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

// A node that starts has a fresh allowance, and deletes by the clocks' time at once.
func TestLifetimesCountFromTheClocksWhileTheTrustedTimeIsHeldBack(t *testing.T) {
	w := newWorld(3, time.Millisecond)
	w.run(time.Minute, beat)
	const ahead = 69 * time.Second
	for skew := 6 * time.Second; skew <= ahead; skew += 9 * time.Second {
		w.skewAll(skew)
		w.run(time.Second, beat)
	}
	w.expect(t, mostCreep, ahead, time.Second)
	w.skewAll(0)
	w.run(time.Second, beat)
	w.expect(t, 0, ahead, time.Second)
	w.skewAll(ahead)
	w.run(time.Hour, 500*time.Millisecond)
	w.expect(t, ahead, ahead, 10*time.Millisecond)
}
