package plan

import (
	"fmt"
	"testing"
	"time"

	"github.com/tallow-arcade/picket/internal/model/view"
)

func (c *cluster) addNodes(count int) {
	for i := range count {
		info := c.nodes[0].info
		info.Name = fmt.Sprint("new", i)
		info.Machine = info.Name
		c.add(info)
	}
}

func TestNewNodesTakeNoReplicaOfAChainInAMove(t *testing.T) {
	c := growable(t, 16)
	c.askFor(8)
	c.run(10 * step)
	c.addNodes(5)
	taken := func() int {
		return count(c.state.Chains, func(chain *Chain) bool { return chain.View.Names("new0") })
	}
	if c.run(time.Minute); len(c.state.Moves()) != 8 || taken() > 0 {
		t.Fatalf("amid %d moves, a new node has %d replicas", len(c.state.Moves()), taken())
	}
	c.finishMoves()
	if c.run(time.Minute); taken() == 0 {
		t.Error("after the moves, a new node has no replica")
	}
}

// A head that is removed leaves its writes in doubt (R5).
func TestAReplacedHeadStepsDownThoughNoMemberIsSpare(t *testing.T) {
	c := growable(t, 16)
	to := c.state.Settings
	to.MinReplicas = to.Replicas
	changes, err := Configure(c.state, to)
	if err != nil {
		t.Fatal(err)
	}
	c.apply(changes)
	c.run(time.Minute)
	head := c.state.Chains[0].View.Members[0].Node
	if changes, err = Drain(c.state, head, true); err != nil {
		t.Fatal(err)
	}
	c.apply(changes)
	var last view.View
	for range 10_000 {
		if !c.state.Chains[0].View.Names(head) {
			if last.Members[0].Node == head {
				t.Error("the head was removed from its place")
			}
			return
		}
		last = c.state.Chains[0].View
		c.run(step)
	}
	t.Error("the drain has not ended")
}
