package sim

import "testing"

// TestSeedsOfProvenExits plays only the stories of L13, which TestSeeds has in one seed of 32.
func TestSeedsOfProvenExits(t *testing.T) {
	for i := range *seeds / exitsEvery {
		seed := (*firstSeed/exitsEvery+i)*exitsEvery + firstExitsSeed
		if r := playExits(seed, Options{}, Result{}); r.Failure != nil {
			t.Errorf("seed %d: %v", seed, r.Failure)
		}
	}
}
