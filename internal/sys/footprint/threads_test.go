package footprint

import (
	"testing"
	"time"
)

func TestThreadsFollowTheLoad(t *testing.T) {
	threads, u := Threads{count: 32, most: 32}, usage{}
	for _, phase := range []struct {
		cores         float64
		samples, want int
	}{{0.1, 40, minThreads}, {3.9, 100, 7}, {7, 2, 10}, {100, 5, 32}, {6, 40, 10}} {
		for range phase.samples {
			u.at += samplePeriod
			u.cpu += time.Duration(float64(samplePeriod) * min(phase.cores, float64(threads.count)))
			threads.sample(u)
		}
		if threads.count != phase.want {
			t.Fatalf("%d threads for a load of %v cores, want %d", threads.count, phase.cores, phase.want)
		}
	}
}

func TestALoadingNodeHasMoreThreadsThanCores(t *testing.T) {
	threads := Threads{count: minThreads, most: 16}
	if loading, loaded := threads.want(true), threads.want(false); loading <= 16 || loaded != minThreads {
		t.Errorf("%d threads while loading, and %d after", loading, loaded)
	}
}
