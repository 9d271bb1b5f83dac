package eventloop

import (
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/tallow-arcade/picket/internal/sys/pace"
)

// Helpers are called while they doze, as their doze runs out, and after that. Each call must bring just one back.
func TestEachCallWakesOneHelperThatRests(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(4))
	l := &Loop{epoch: time.Now(), crew: crew{cores: 8, size: 8, helpAt: time.Hour}}
	l.onBeat, l.pace = true, pace.NewSchedule(0)
	l.dayAtEpoch = -time.Hour // No beat is due before the time of day is 0.
	l.called.L = &l.mu
	l.ready.push(&Task{took: time.Second})
	var helpers sync.WaitGroup
	rest := func() {
		l.helpers = 2
		for range 2 {
			l.mu.Lock() // The helper lets go of it, once it rests.
			helpers.Go(func() {
				l.rest()
				l.mu.Unlock()
			})
		}
	}
	for i := range 60 {
		rest()
		time.Sleep((pace.LongestBeat + missedAfter) * time.Duration(i%6) / 2)
		for range 2 {
			l.mu.Lock()
			wake := l.findHelp()
			l.mu.Unlock()
			if wake == nil {
				t.Fatal("a helper at rest was not found")
			}
			wake(l)
		}
		helpers.Wait()
		if l.helpers != 2 || l.resting != 0 || l.dozing {
			t.Fatalf("%d helpers at work and %d at rest; dozing: %v", l.helpers, l.resting, l.dozing)
		}
	}

	rest()
	l.mu.Lock()
	l.dayAtEpoch = time.Hour // A beat has been missed, so the one that dozes comes uncalled.
	for l.helpers == 0 {
		l.unlocked(func() { time.Sleep(missedAfter) })
	}
	l.mu.Unlock()
	l.Close()
	helpers.Wait()
}
