package sim

import (
	"flag"
	"fmt"
	"testing"
)

var endingSeeds = flag.Uint64("ending-seeds", 32, "how many seeds TestEndings runs")

// TestEndings plays only the story of a chain's end, which few of the ordinary seeds have.
func TestEndings(t *testing.T) {
	for i := range *endingSeeds {
		seed := firstEndingSeed + i*endingEvery
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			var options Options
			if *traceMoves {
				options.Trace = t.Output()
			}
			w := newWorld(seed, endingStory, options)
			if failure := w.play(w.endingAChain).Failure; failure != nil {
				t.Error(failure)
			}
		})
	}
}
