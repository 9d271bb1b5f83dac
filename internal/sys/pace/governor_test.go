package pace

import (
	"math/rand/v2"
	"testing"
	"time"
)

// load returns the rate of writes at a moment, which may depend on whether they are being batched.
type load func(elapsed time.Duration, batching bool) (rate float64)

// govern has writes arrive at random for a minute. It returns their mean rate, and the share of the time spent batching.
func govern(offered load) (rate, batched float64) {
	const length = time.Minute
	var governor Governor
	random, start, batching := rand.New(rand.NewPCG(1, 2)), 1_800_000_000_370*time.Millisecond, false
	for elapsed := time.Duration(0); elapsed < length; {
		gap := time.Duration(random.ExpFloat64() / offered(elapsed, batching) * float64(time.Second))
		if elapsed += gap; batching {
			batched += gap.Seconds() / length.Seconds()
		}
		batching = governor.Observe(start+elapsed, 1)
		rate += 1 / length.Seconds()
	}
	return rate, batched
}

func TestIndependentWritesAreBatchedOnlyWhenFrequent(t *testing.T) {
	for rate, want := range map[float64]bool{5: false, 80: false, 833: false, 1400: true, 25_000: true} {
		_, batched := govern(func(time.Duration, bool) float64 { return rate })
		if want && batched < 0.95 || !want && batched > 0 {
			t.Errorf("%v writes a second were batched %.0f%% of the time", rate, 100*batched)
		}
	}
}

func TestClientsThatWaitKeepTheirThroughput(t *testing.T) {
	const free, slowed = 0.0015, 0.008 // seconds for a write
	for _, clients := range []float64{1, 2, 4, 16, 64} {
		rate, _ := govern(func(_ time.Duration, batching bool) float64 {
			if batching {
				return clients / slowed
			}
			return clients / free
		})
		if share := rate / (clients / free); share < 0.9 {
			t.Errorf("%v clients kept %.0f%% of their rate", clients, 100*share)
		}
	}
}

func TestBatchingOutlastsAShortStall(t *testing.T) {
	_, batched := govern(func(elapsed time.Duration, _ bool) float64 {
		if elapsed%(2*time.Second) > 1800*time.Millisecond {
			return 100
		}
		return 25_000
	})
	if batched < 0.95 {
		t.Errorf("with a stall of 0.2 s in every 2 s, writes were batched %.0f%% of the time", 100*batched)
	}
}

func TestBatchingEndsWithTheLoad(t *testing.T) {
	for _, after := range []float64{2, 500} {
		_, batched := govern(func(elapsed time.Duration, _ bool) float64 {
			if elapsed < 6*time.Second {
				return 25_000
			}
			return after
		})
		if batched < 0.08 || batched > 0.11 {
			t.Errorf("a tenth of the time was busy, and %.0f%% was batched when %v writes a second followed", 100*batched, after)
		}
	}
}
