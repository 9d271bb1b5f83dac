package sim

import "testing"

// TestRegions plays only that story, which few seeds reach by themselves.
func TestRegions(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+min(*seeds/8, 500); seed++ {
		w := newWorld(seed, 41, Options{})
		if result := w.play(w.spanningRegions); result.Failure != nil {
			t.Errorf("seed %d: %v", seed, result.Failure)
		}
	}
}
