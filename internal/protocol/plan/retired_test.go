package plan

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallow-arcade/picket/internal/model/view"
)

// restartWithoutANode returns what the node will report of its other history of the chain.
func (c *cluster) restartWithoutANode(id view.ChainID) *view.NodeReport {
	lost := view.Position{View: c.state.Chains[id].View.Number, Seq: 101}
	c.do("add", []string{"z"})
	c.apply([]Change{{Node: &NodeChange{To: Node{NodeInfo: c.byName["z"].info, Drained: true}}}})
	c.do("kill", []string{"z"})
	c.do("restart", c.state.Chains[id].View.Nodes())
	c.run(20 * time.Second)
	return &view.NodeReport{Node: c.byName["z"].info, Replicas: []view.Report{{Chain: id, Incarnation: 999, Log: &lost, Diverged: true}}}
}

func (c *cluster) haltedAfter(report *view.NodeReport) (halted []view.ChainID) {
	for i, r := range report.Replicas {
		report.Replicas[i].View = c.state.Chains[r.Chain].View.Number
	}
	c.seen.Hear(report, c.now)
	c.run(2 * step)
	for _, share := range c.state.Layout() {
		if c.state.Map().Chain(share.Chain).Halted {
			halted = append(halted, share.Chain)
		}
	}
	return halted
}

func TestC9AGapHaltsJustTheChainsThatHaveItsSlots(t *testing.T) {
	c := growable(t, 1)
	c.askFor(2)
	c.finishMoves()
	rival := c.restartWithoutANode(0)
	c.askFor(4)
	c.finishMoves()
	heir := c.state.Layout()[1].Chain
	if halted := c.haltedAfter(rival); !slices.Equal(halted, []view.ChainID{0, heir}) {
		t.Fatalf("chains %v are halted, of %v", halted, c.state.Layout())
	}
	c.seen = NewObservations(c.now) // A new leader, which has not heard from the node.
	c.run(5 * time.Second)
	if d := Diagnose(c.state, c.seen, c.now)[heir]; d.Health != Halted || !strings.Contains(d.Problem, "chain 0, which had them") {
		t.Errorf("the diagnosis is %+v", d)
	}
	if halted := c.haltedAfter(&view.NodeReport{Node: rival.Node}); halted != nil {
		t.Errorf("chains %v stay halted without the copy", halted)
	}
}

func TestC9ARetiredChainWithEmptyDisksWaitsUntilEachIsDeclaredLost(t *testing.T) {
	c := growable(t, 2)
	c.askFor(1)
	c.finishMoves()
	c.run(20 * time.Second)
	nodes := c.state.Chains[1].View.Nodes()
	for _, name := range nodes {
		delete(c.byName[name].replicas, 1)
	}
	for _, name := range nodes {
		c.run(20 * time.Second)
		if d := Diagnose(c.state, c.seen, c.now)[1]; !d.Lost {
			t.Fatalf("before %s is declared lost, the chain is %+v: %+v", name, c.state.Chains[1].Holding, d)
		}
		c.do("kill", []string{name})
		c.run(2 * c.state.Settings.Lease)
		changes, err := MarkLost(c.state, c.seen, []string{name}, c.now)
		if err != nil {
			t.Fatal(err)
		}
		c.apply(changes)
		c.run(2 * step)
		c.do("restart", []string{name})
	}
	if c.run(20 * time.Second); !c.state.Chains[1].Gone {
		t.Errorf("the chain stays: %+v", c.state.Chains[1])
	}
}
