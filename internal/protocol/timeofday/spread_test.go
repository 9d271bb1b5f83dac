package timeofday

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tallow-arcade/picket/internal/model/kv"
)

// eachSmallSkew starts four machines, of which two are right, with the others a few seconds off. Shift moves them all.
func eachSmallSkew(t *testing.T, story func(t *testing.T, w *world, shift func(time.Duration))) {
	seconds := []time.Duration{-6, -3, 3, 6, 9}
	for _, a := range seconds {
		for _, b := range seconds {
			t.Run(fmt.Sprint(int(a), int(b)), func(t *testing.T) {
				w := newWorld(4, time.Millisecond)
				shift := func(by time.Duration) {
					for i, skew := range []time.Duration{0, 0, a * time.Second, b * time.Second} {
						w.machines[i].skew = skew + by
					}
				}
				shift(0)
				w.restartAll(0)
				voters := newVoter(3, 0)
				voters.setViews("0 1 2 3")
				for i, m := range w.machines {
					m.name = fmt.Sprint(i)
					m.Locate(m.name, voters.voters.newest)
				}
				w.neverEarly(t, time.Minute)
				story(t, w, shift)
			})
		}
	}
}

// expectAround fails unless each machine's interval holds that time, serves lifetimes, and is too short for a jump.
func (w *world) expectAround(t *testing.T, shift time.Duration) {
	t.Helper()
	for _, m := range w.machines {
		at, doubt := m.Read().At(w.steady(m, w.now))
		ahead := at - kv.Timestamp((epoch + w.now + shift).Milliseconds())
		if ahead < -100 || ahead-doubt.Span > 100 || doubt.Bound != kv.Firm || doubt.Span > 10_000 {
			t.Fatalf("%s is ahead by %d ms, with %+v", m.name, ahead, doubt)
		}
	}
}

func TestClocksAFewSecondsApartSeeAJump(t *testing.T) {
	eachSmallSkew(t, func(t *testing.T, w *world, shift func(time.Duration)) {
		for _, jump := range []func(){
			func() { shift(2 * day) },
			func() { w.skewAll(2 * day) }, // The jump ends the skew.
			func() { shift(10 * time.Minute) },
			func() { shift(-day) },
		} {
			w.expectAround(t, 0)
			jump()
			w.neverEarly(t, 20*time.Second)
			if slices.ContainsFunc(w.machines, func(m *machine) bool { return m.Read().Jump == 0 }) {
				t.Fatal("a machine has seen no jump")
			}
			shift(0)
			w.neverEarly(t, 5*time.Second)
		}
		w.expectAround(t, 0)
		w.skewAll(0)
		w.neverEarly(t, 2*time.Second)
		w.expect(t, 0, 0, 5*time.Millisecond)
	})
}

func TestClocksAFewSecondsApartKeepAJumpThroughRestarts(t *testing.T) {
	eachSmallSkew(t, func(t *testing.T, w *world, shift func(time.Duration)) {
		shift(2 * day)
		w.neverEarly(t, 5*time.Second)
		for _, m := range w.machines {
			w.reboot(m, 0)
			w.neverEarly(t, 20*time.Second)
		}
		for _, m := range w.machines {
			w.reboot(m, w.last(m))
		}
		w.neverEarly(t, 20*time.Second)
		shift(0)
		w.neverEarly(t, 5*time.Second)
		w.expectAround(t, 0)
	})
}

func TestClocksAFewSecondsApartOutlastARollingRestart(t *testing.T) {
	eachSmallSkew(t, func(t *testing.T, w *world, _ func(time.Duration)) {
		for _, m := range w.machines {
			w.reboot(m, 0)
			w.neverEarly(t, 2*time.Second)
			w.expectAround(t, 0)
		}
	})
}

func TestClocksAFewSecondsApartFollowAJumpThatTheOperatorAccepts(t *testing.T) {
	eachSmallSkew(t, func(t *testing.T, w *world, shift func(time.Duration)) {
		for _, to := range []time.Duration{time.Minute, 0} {
			shift(to)
			w.run(2*time.Minute, beat)
			w.acceptAll(t, to)
			w.expectAround(t, to)
		}
	})
}

func TestTheOperatorDecidesBetweenClocksAFewSecondsApart(t *testing.T) {
	eachSmallSkew(t, func(t *testing.T, w *world, _ func(time.Duration)) {
		for _, m := range w.machines {
			if !m.Accept(epoch + w.now) {
				t.Fatalf("%s refuses the true time", m.name)
			}
		}
		w.neverEarly(t, time.Minute)
		w.expect(t, 0, 0, 100*time.Millisecond)
	})
}

// reboot is restart for a machine that has a map.
func (w *world) reboot(m *machine, last time.Duration) {
	newest := m.voters.newest
	w.restart(m)
	m.Locate(m.name, newest)
	w.recall(m, last)
}
