package lanes

import "testing"

// The simulator also plays this story with each of its seeds, and has its mutants.
func TestManySeeds(t *testing.T) {
	for seed := range uint64(10_000) {
		if err := Play(seed, func(string, ...any) {}); err != nil {
			Play(seed, t.Logf)
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
}
