package sim

import "testing"

// TestSeedsWithFullLinks plays the first story of each seed, with links that go on filling when the faults have ended.
func TestSeedsWithFullLinks(t *testing.T) { // W7
	var links fullLinks
	for seed := *firstSeed; seed < *firstSeed+*seeds/4; seed++ {
		w := newWorld(seed, 0, Options{})
		w.fullLinks = &links
		result := w.play(func() {
			w.boot()
			w.injectFaults(faults)
			w.calm()
		})
		if result.Failure != nil {
			t.Errorf("seed %d: %v", seed, result.Failure)
		}
	}
	if t.Logf("%+v", links); links.turns == 0 || links.passed == 0 {
		t.Error("no head has waited for a link, or nothing has passed one")
	}
}
