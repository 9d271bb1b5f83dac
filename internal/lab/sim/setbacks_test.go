package sim

import (
	"flag"
	"fmt"
	"testing"
)

var setbackSeeds = flag.Uint64("setback-seeds", 8, "how many seeds TestMovesWithSetbacks runs")

// TestMovesWithSetbacks plays only the story of that name, which few of the ordinary seeds have.
func TestMovesWithSetbacks(t *testing.T) {
	for i := range *setbackSeeds {
		seed := firstSetbacksSeed + i*setbacksEvery
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			var options Options
			if *traceMoves {
				options.Trace = t.Output()
			}
			w := newWorld(seed, setbacksStory, options)
			if failure := w.play(w.movingWithSetbacks).Failure; failure != nil {
				t.Error(failure)
			}
		})
	}
}

func init() { edits = append(edits, setbackEdits...) }

var setbackEdits = []edit{
	{"S2 a copy waits at a row that cannot be read", "protocol/move/source.go", "!readable && !g.Sleep(Tick)", "!readable && g.Sleep(Tick)"},
	{"S2 a source slows the writes on which its copy does not gain", "protocol/move/slow.go", "!gains && (g.walked || lacks > farBehindBytes)", "!gains && false"},
	{"S10 call off a move that has no room", "protocol/plan/moveroom.go", "!n.full() && n.heard.report.Room >= bytes", "true"},
	{"S10 call off a move that is not wanted", "protocol/plan/chains.go", "c.isTarget() && !c.Cancel && drops(c)", "false"},
}
