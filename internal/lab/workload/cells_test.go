package workload

import (
	"slices"
	"testing"

	"github.com/tallow-arcade/picket/internal/model/view"
)

func TestEachPartKeepsToItsCell(t *testing.T) {
	c := DefaultConfig()
	c.Seed, c.Players, c.Parts, c.OwnCell = 1, 400, 4, true
	c.Cells = [][]view.Range{{{First: 0, Last: 99}, {First: 9000, Last: 16383}}, {{First: 100, Last: 8999}}}
	for c.Part = range c.Parts {
		players := newPlayers(c, oneChain{})
		for i := range players {
			if slot := players[i].Slot; len(players) != 100 || !slices.ContainsFunc(c.Cells[c.Part%2], func(run view.Range) bool { return run.Has(slot) }) {
				t.Fatalf("part %d has %d players, one in slot %d", c.Part, len(players), slot)
			}
		}
	}
}
