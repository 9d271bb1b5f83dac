package sim

import "testing"

// TestOneSickNode holds M6 to the claim that the drills can make only of a host that never stalls.
//
//ci:long
func TestOneSickNode(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seeds/8; seed++ {
		w := newWorld(seed, sickStory, Options{})
		if result := w.play(w.ailingAlone); result.Failure != nil {
			t.Errorf("seed %d: %v", seed, result.Failure)
		}
	}
}
