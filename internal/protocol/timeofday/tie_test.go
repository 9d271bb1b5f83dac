package timeofday

import (
	"fmt"
	"testing"
	"time"

	"github.com/tallow-arcade/picket/internal/model/kv"
)

// startHalves starts four machines, of which the last two are off by so much.
func startHalves(t *testing.T, skew time.Duration) *world {
	w := newWorld(4, time.Millisecond)
	w.skewHalf(skew)
	w.restartAll(0)
	voters := newVoter(3, 0)
	voters.setViews("0 1 2 3")
	for i, m := range w.machines {
		m.name = fmt.Sprint(i)
		m.Locate(m.name, voters.voters.newest)
	}
	w.neverEarly(t, time.Minute)
	return w
}

func (w *world) skewHalf(by time.Duration) { w.machines[2].skew, w.machines[3].skew = by, by }

func TestTheLaterOfTwoHalvesFarApartNeverBecomesFirm(t *testing.T) {
	w := startHalves(t, 2*day)
	for _, m := range w.machines {
		if _, doubt := m.Read().At(w.steady(m, w.now)); doubt.Bound == kv.Firm || !doubt.Bound.ServesLifetimes() {
			t.Errorf("%s has %+v", m.name, doubt)
		}
	}
}

func TestANewcomerInheritsASpreadWhileHalfTheClocksAreFarOff(t *testing.T) {
	for _, skew := range []time.Duration{-9 * time.Second, -3 * time.Second, 3 * time.Second, 9 * time.Second} {
		for _, jump := range []time.Duration{-2 * day, 2 * day} {
			t.Run(fmt.Sprint(skew, jump), func(t *testing.T) {
				w := startHalves(t, skew)
				w.skewHalf(jump)
				w.neverEarly(t, 4*time.Second)
				for _, m := range w.machines {
					m.cut = true
					w.neverEarly(t, 2*time.Second)
					m.cut = false
					for range 2 { // Its peers are in doubt only the first time.
						w.reboot(m, 0)
						w.neverEarly(t, 40*time.Second)
						w.expectAround(t, 0)
					}
				}
				w.skewAll(0)
				w.neverEarly(t, 2*time.Second)
				w.expect(t, 0, 0, 5*time.Millisecond)
			})
		}
	}
}
