package plan

import (
	"testing"
	"time"

	"github.com/tallow-arcade/picket/internal/model/view"
)

func TestAChainIsSplitOnceForItsHeatOrItsSize(t *testing.T) {
	for name, test := range map[string]struct {
		usage view.ChainUsage
		last  view.Slot
	}{
		"hot":                {view.ChainUsage{Bytes: 1, Reads: 5000, Cut: 1000}, 999},
		"hot in one slot":    {view.ChainUsage{Bytes: 1, Reads: 5000}, 4095},
		"most, but of a few": {view.ChainUsage{Bytes: 1, Reads: 1900, Cut: 1000}, 4095},
		"large":              {view.ChainUsage{Bytes: 9 << 30}, 2047},
	} {
		t.Run(name, func(t *testing.T) {
			c := growable(t, 4)
			for _, n := range c.nodes {
				n.disk = 1 << 40
			}
			c.usage = func(id view.ChainID) view.ChainUsage {
				if id == 0 {
					return test.usage
				}
				return view.ChainUsage{Bytes: 1, Reads: 300}
			}
			if c.run(45 * time.Second); len(c.state.Chains) != 4 {
				t.Fatal("it was split in haste")
			}
			for range 12 {
				c.run(10 * time.Second)
				c.finishMoves()
			}
			if slots, _ := c.state.SlotsOf(0); slots.Last != test.last || len(c.state.Layout()) != c.state.Settings.Chains {
				t.Errorf("the layout is %v, and the settings have %d chains", c.state.Layout(), c.state.Settings.Chains)
			}
		})
	}
}

// A split waits for a restore, and an interrupted restore refuses to go on while a split is pending.
func TestNoChainIsSplitAmidARestore(t *testing.T) {
	c := growable(t, 4)
	for _, n := range c.nodes {
		n.disk = 1 << 40
	}
	c.usage = func(view.ChainID) view.ChainUsage { return view.ChainUsage{Bytes: 9 << 30} }
	c.sealed = map[view.ChainID]bool{3: true}
	if c.run(2 * time.Minute); len(c.state.Chains) != 4 {
		t.Fatalf("amid a restore, there are the moves %v", c.state.Moves())
	}
	c.sealed = nil
	if c.run(10 * time.Second); len(c.state.Chains) == 4 {
		t.Error("none is split afterwards")
	}
}
