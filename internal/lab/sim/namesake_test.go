package sim

import (
	"flag"
	"fmt"
	"testing"
)

var namesakeSeeds = flag.Uint64("namesakes", 4, "how many seeds TestNamesakes plays")

// These break M12.
func init() {
	edits = append(edits, []edit{
		{"M12 a chain that is made after a rebuild has its era", "protocol/plan/ids.go", "made.Chain.Era = eraOf(s.Chains[0])", ""},
		{"M12 set a namesake aside", "protocol/chain/namesake.go", "case r.allAsideAt != r.log.last():", "case false:"},
	}...)
}

// TestNamesakes plays only the story of a namesake, which few of the ordinary seeds have.
func TestNamesakes(t *testing.T) {
	for i := range *namesakeSeeds {
		seed := firstNamesakeSeed + i*namesakeEvery
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := newWorld(seed, namesakeStory, Options{})
			if failure := w.play(w.meetingANamesake).Failure; failure != nil {
				t.Error(failure)
			}
		})
	}
}
