package pipeline

import (
	"testing"
	"time"
)

func TestACrowdGetsAShareOfTheEventLoop(t *testing.T) {
	const step, offered = time.Millisecond, 10
	for others, want := range map[uint64]int{32000: 1000, 3200: 100, 100: 10000} {
		var c crowd
		turns := 0 // in the second of two seconds
		for now := time.Duration(0); now < 2*time.Second; now += step {
			c.others.Store(others * uint64(now/step) / 1000)
			for range offered {
				if c.takeTurn(now) && now >= time.Second {
					turns++
				}
			}
		}
		if turns < want-1 || turns > want+1 {
			t.Errorf("beside %d other requests a second, it had %d turns, not %d", others, turns, want)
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
