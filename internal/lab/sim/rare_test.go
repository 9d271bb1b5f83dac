package sim

import (
	"flag"
	"fmt"
	"testing"
)

var rareSeeds = flag.Uint64("rare-seeds", 12, "how many seeds TestRareCases plays")

// TestRareCases plays only the staged cases, which few of the ordinary seeds have.
func TestRareCases(t *testing.T) {
	for i := range *rareSeeds {
		seed := firstRareSeed + i*rareEvery
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			var options Options
			if *traceMoves {
				options.Trace = t.Output()
			}
			w := newWorld(seed, rareStory, options)
			if failure := w.play(w.stagingARareCase).Failure; failure != nil {
				t.Error(failure)
			}
		})
	}
}
