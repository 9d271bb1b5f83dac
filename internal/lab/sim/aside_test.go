package sim

import (
	"flag"
	"fmt"
	"testing"
)

var asideRounds = flag.Int("aside-rounds", 1, "how often TestSteppingAside plays each scene")

// TestSteppingAside plays only that story, which few of the ordinary seeds have.
func TestSteppingAside(t *testing.T) {
	for i := range *asideRounds * len(asideScenes) {
		seed := uint64(firstAsideSeed + i*asideEvery)
		t.Run(fmt.Sprintf("scene %d seed %d", i%len(asideScenes), seed), func(t *testing.T) {
			t.Parallel()
			var options Options
			if *traceMoves {
				options.Trace = t.Output()
			}
			w := newWorld(seed, asideStory, options)
			if failure := w.play(w.steppingAside).Failure; failure != nil {
				t.Error(failure)
			}
		})
	}
}
