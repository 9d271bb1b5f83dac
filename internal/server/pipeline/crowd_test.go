package pipeline

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// crowdsRate offers 10,000 misses a second beside so many other requests, on a node that has CPU for so many misses.
// Naps end late while more than those start. It returns how many started in each of the last 10 seconds of 20.
func crowdsRate(t *testing.T, others, cpuFor float64) (rate float64) {
	synctest.Test(t, func(t *testing.T) {
		const step, offered, seconds = time.Millisecond, 10, 20
		var overrun atomic.Int64 // of the next nap
		began := time.Now()
		c := &crowd{now: func() time.Duration { return time.Since(began) + time.Duration(overrun.Swap(0)) }}
		backlog := 0.0
		for now := time.Duration(0); now < seconds*time.Second; now += step {
			c.others.Store(uint64(others * now.Seconds()))
			started := 0.0
			for ; started < offered && c.mayMiss(now); started++ {
				c.noteMiss(now)
			}
			if backlog = max(backlog+started-cpuFor*step.Seconds(), 0); backlog > 2*offered {
				backlog = 0
				overrun.Store(int64(2 * lateWake))
			}
			if now >= seconds/2*time.Second {
				rate += started / (seconds / 2)
			}
			time.Sleep(step)
			synctest.Wait()
		}
		time.Sleep(2 * crowdLapses)
		if c.here.Load() {
			t.Error("the timer outlasts the crowd")
		}
	})
	return rate
}

func TestACrowdGetsTheCPUThatOthersLeave(t *testing.T) {
	for name, c := range map[string]struct{ others, cpuFor, least, most float64 }{
		"CPU for all":       {32000, 20000, 9999, 10001},
		"CPU for some":      {32000, 4000, 2500, 4400},
		"no CPU":            {32000, 0, 1000, 1300},
		"nobody to protect": {100, 0, 9999, 10001},
	} {
		if got := crowdsRate(t, c.others, c.cpuFor); got < c.least || got > c.most {
			t.Errorf("with %s, %.0f misses started in a second", name, got)
		}
	}
}

func TestAConnectionIsOfTheCrowdWhileItMissesOften(t *testing.T) {
	var tally missTally
	number := uint64(0)
	run := func(requests, missEvery uint64) (seldom bool, told uint64) {
		for end := number + requests; number < end; number++ {
			if number%missEvery == 0 {
				tally.note(number)
			}
			told += tally.toTell(number)
		}
		return tally.seldom(number), told
	}
	if seldom, told := run(10000, 2*seldomOneIn); !seldom || told < 9000 {
		t.Errorf("with rare misses: seldom %v, and %d requests counted", seldom, told)
	}
	if seldom, _ := run(seldomBurst/2, 1); !seldom {
		t.Error("one burst made it of the crowd")
	}
	if seldom, told := run(100000, 3); seldom || told > 200 {
		t.Errorf("with logins: seldom %v, and %d requests counted", seldom, told)
	}
	if seldom, _ := run(2000, 1000); !seldom {
		t.Error("it stayed of the crowd")
	}
}

func TestJobsThatTheCrowdsPaceHoldsBackAreAllDone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var done atomic.Int32
		began := time.Now()
		now := func() time.Duration { return time.Since(began) }
		c := &crowd{now: now, othersAreBusy: true, windowEnds: never, rate: leastCrowdRate}
		c.here.Store(true)
		rs := newReaders(readerOptions{now: now, crowd: c, work: func(*call) {}, done: func(*call) { done.Add(1) }})
		for range 10 * leastCrowdRate {
			rs.add(new(call), false, 0)
		}
		time.Sleep(time.Second)
		if got := done.Load(); got < leastCrowdRate*9/10 || got > leastCrowdRate*11/10 {
			t.Errorf("%d jobs were done in a second", got)
		}
		if rs.close(); done.Load() != 10*leastCrowdRate {
			t.Errorf("%d jobs were done in all", done.Load())
		}
	})
}
