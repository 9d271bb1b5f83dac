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

func TestAPartSpreadsItsPlayersEvenlyOverItsCell(t *testing.T) {
	const first, pieces, slotsInEach, inEach = 1332, 12, 37, 1000
	c := DefaultConfig()
	c.Seed, c.Players, c.Parts, c.OwnCell = 1, 111*pieces*inEach, 111, true
	c.Cells = [][]view.Range{{{First: first, Last: first + pieces*slotsInEach - 1}}, {{First: 0, Last: 0}}}
	var counts [pieces]int
	players := newPlayers(c, oneChain{})
	for i := range players {
		counts[(players[i].Slot-first)/slotsInEach]++
	}
	if slices.Max(counts[:]) > inEach*112/100 {
		t.Errorf("equal pieces of the cell have %v players", counts)
	}
}
