package sim

import (
	"flag"
	"fmt"
	"testing"
)

var (
	moveSeeds  = flag.Uint64("move-seeds", 16, "how many seeds TestMoves runs")
	traceMoves = flag.Bool("trace-moves", false, "have TestMoves tell each story")
)

// TestMoves plays only the story of splits and merges, which few of the ordinary seeds have.
func TestMoves(t *testing.T) {
	for i := range *moveSeeds {
		seed := firstMovingSeed + i*movingEvery
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			var options Options
			if *traceMoves {
				options.Trace = t.Output()
			}
			w := newWorld(seed, movingStory, options)
			if failure := w.play(w.moving).Failure; failure != nil {
				t.Error(failure)
			}
		})
	}
}
