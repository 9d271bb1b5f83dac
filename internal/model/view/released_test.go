package view

import "testing"

func TestAReleaseRoutesSlotsUntilTheManagersEndItsMove(t *testing.T) {
	mapAt := func(epoch Epoch) *Map {
		m := &Map{Settings: Settings{Chains: 2, FirstChains: 1},
			Chains: Entries(Assignment{Holding: Holding{Epoch: epoch}}, Assignment{View: View{Members: []Member{{Node: "a"}}}})}
		m.Index(nil)
		return m
	}
	move, told := Move{Epoch: 1, From: 0, To: 1, Slots: Range{First: 100, Last: SlotCount - 1}}, mapAt(0)
	m := told.WithReleased(move)
	if m.ChainOf(99) != 0 || m.ChainOf(100) != 1 || told.ChainOf(100) != 0 || len(m.Layout()) != 1 || m.WithReleased(move) != m {
		t.Errorf("slot 100 goes to chain %d, in layout %v", m.ChainOf(100), m.Layout())
	}
	if cancelled := mapAt(2).WithReleased(m.Released()...); cancelled.ChainOf(100) != 0 {
		t.Error("a move that was called off still routes")
	}
	if move.To = 7; told.WithReleased(move).ChainOf(100) != 0 {
		t.Error("a slot goes to a chain whose members are unknown")
	}
}
