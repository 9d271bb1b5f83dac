package timeofday

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tallow-arcade/picket/internal/model/kv"
)

// Two clocks of four are right. The others are off by little or by much, from the start.
func TestRestartsLeaveNoNodeSureOfAWrongClock(t *testing.T) {
	skews := []time.Duration{-time.Hour, -9 * time.Second, -4 * time.Second, 4 * time.Second, 9 * time.Second, time.Hour}
	for i, a := range skews {
		for _, b := range skews[i:] {
			t.Run(fmt.Sprint(a, b), func(t *testing.T) {
				w, voters := newWorld(4, time.Millisecond), newVoter(3, 0)
				w.machines[2].skew, w.machines[3].skew = a, b
				w.restartAll(0)
				voters.setViews("0 1 2 3")
				for i, m := range w.machines {
					m.name = fmt.Sprint(i)
					m.Locate(m.name, voters.voters.newest)
				}
				random := rand.New(rand.NewPCG(1, 2))
				for range 12 {
					w.staysAroundTheTruth(t, 15*time.Second)
					random.Shuffle(4, func(i, j int) { w.machines[i], w.machines[j] = w.machines[j], w.machines[i] }) // They hear in this order.
					m := w.machines[random.IntN(4)]
					m.cut = true
					w.staysAroundTheTruth(t, time.Duration(random.IntN(4))*time.Second)
					w.reboot(m, 0)
					m.cut = false
				}
			})
		}
	}
}

// staysAroundTheTruth fails if a machine would expire a key, or count a lifetime, by a time that is over two leases off.
func (w *world) staysAroundTheTruth(t *testing.T, d time.Duration) {
	t.Helper()
	for end := w.now + d; w.now < end; {
		w.run(beat, beat)
		for _, m := range w.machines {
			at, doubt := m.Read().At(w.steady(m, w.now))
			if ahead := at - kv.Timestamp((epoch + w.now).Milliseconds()); ahead-doubt.Span > 2000 || ahead < -2000 && doubt.Bound == kv.Firm {
				t.Fatalf("at %v, %s is ahead by %d ms, with %+v", w.now, m.name, ahead, doubt)
			}
		}
	}
}
