package timeofday

import (
	"testing"
	"time"
)

// neverEarly runs the world, and fails if a machine could ever delete by a time that has not come.
func (w *world) neverEarly(t *testing.T, d time.Duration) {
	t.Helper()
	for end := w.now + d; w.now < end; {
		w.run(beat, beat)
		for _, m := range w.machines {
			at, doubt := m.Read().At(w.steady(m, w.now))
			if early := time.Duration(at-doubt.Span)*time.Millisecond - epoch - w.now; early > time.Second {
				t.Fatalf("%s would delete what has %v to run", m.name, early)
			}
		}
	}
}

// restartAll keeps the stored times of all but the first so many machines.
func (w *world) restartAll(forgetful int) {
	for i, m := range w.machines {
		last := w.last(m)
		if w.restart(m); i >= forgetful {
			w.recall(m, last)
		}
	}
}

func TestALongJumpAheadOutlastsLostDisks(t *testing.T) {
	for forgetful := 1; forgetful <= 2; forgetful++ {
		w := newWorld(5, time.Millisecond)
		w.skewAll(day)
		w.run(time.Minute, beat)
		w.restartAll(forgetful)
		w.neverEarly(t, time.Minute)
		w.expect(t, 0, day, 20*time.Millisecond)
	}
}

func TestALongJumpAheadOutlastsARestartThatUndoesLittleOfIt(t *testing.T) {
	w := newWorld(5, time.Millisecond)
	w.skewAll(day)
	w.run(time.Minute, beat)
	w.skewAll(day - time.Hour)
	w.restartAll(0)
	w.neverEarly(t, time.Minute)
	w.expect(t, 0, day-time.Hour, time.Second)
}

func TestANodeThatMissedTheOperatorGivesWay(t *testing.T) {
	w := newWorld(5, time.Millisecond)
	w.skewAll(day)
	w.run(time.Minute, beat)
	away := w.machines[0]
	last := w.last(away)
	for _, m := range w.machines[1:] {
		m.Accept(epoch + w.now + day)
	}
	w.restart(away)
	w.recall(away, last)
	w.run(time.Second, beat)
	w.expect(t, day, day, time.Millisecond)
}

// Three restart on wrong clocks and hear only each other, for longer than a newcomer usually heeds its peers.
func TestNewcomersHeedMembersThatTheyHearLate(t *testing.T) {
	w := newWorld(5, time.Millisecond)
	w.machines[3].cut, w.machines[4].cut = true, true
	for _, m := range w.machines[:3] {
		m.skew = day
		w.restart(m)
	}
	w.run(time.Minute, beat)
	w.machines[3].cut, w.machines[4].cut = false, false
	w.neverEarly(t, time.Minute)
	w.expect(t, 0, day, time.Second)
}

// The older peer is in other chains too, where most clocks are right, so it sees no jump.
func TestANewcomerHeedsAnEarlierTimeThatIsNotInDoubt(t *testing.T) {
	w := newWorld(3, time.Millisecond)
	m := w.machines[0]
	m.skew = day
	w.restart(m)
	now := w.steady(m, w.now)
	m.Hear("wrong", Word{TimeOfDay: epoch + w.now + day}, now, now)
	m.Hear("wrong too", Word{TimeOfDay: epoch + w.now + day}, now, now)
	m.Hear("older", Word{TimeOfDay: epoch + w.now, Trusted: epoch + w.now}, now, now)
	w.machines = w.machines[:1]
	w.expect(t, 0, day, time.Millisecond)
}

func TestLifetimesCountFromTheLaterSideOfATie(t *testing.T) {
	w := newWorld(4, time.Millisecond)
	w.machines[0].skew, w.machines[1].skew = -day, -day
	w.restartAll(0)
	w.run(time.Minute, beat)
	w.machines[2].skew = -day
	w.run(10*time.Second, beat)
	for _, m := range w.machines {
		if at, _ := m.Read().At(w.steady(m, w.now)); (time.Duration(at)*time.Millisecond - epoch - w.now).Abs() > time.Second {
			t.Errorf("%s counts from %v", m.name, at.Time())
		}
	}
}

func TestATieAtTheStartIsNotBrokenAtOnce(t *testing.T) {
	for _, mended := range []bool{false, true} {
		w := newWorld(5, time.Millisecond)
		w.machines[0].skew, w.machines[1].skew, w.machines[4].cut = -day, -day, true
		w.restartAll(0)
		w.run(time.Minute, beat)
		w.machines[4].cut = false
		if mended { // Nothing is left to wait for.
			w.skewAll(0)
			w.run(time.Second, beat)
			w.expect(t, 0, 0, 5*time.Millisecond)
			continue
		}
		w.run(55*time.Second, beat)
		for _, m := range w.machines {
			if m.Read().isTrusted {
				t.Fatalf("%s trusts a time before it has lasted as long as the tie", m.name)
			}
		}
		w.run(10*time.Second, beat)
		w.expect(t, 0, 0, 20*time.Millisecond)
	}
}
