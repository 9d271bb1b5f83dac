package plan

import (
	"slices"
	"testing"
	"time"

	"github.com/tallow-arcade/picket/internal/model/view"
)

func (c *cluster) placesOf(node string) int {
	return count(c.state.Chains, func(chain *Chain) bool { return chain.View.Names(node) })
}

// In three regions each node is its region's last in some of its chains, and steps aside only from the others.
func TestANodeThatStaysLateIsReplacedWhereTheFloorKeptIt(t *testing.T) {
	c := inRegions(t, 60, 4, 4, 4)
	c.run(10 * time.Second)
	before := c.placesOf("b2")
	c.doTo("stall", "b2")
	c.run(10 * time.Second)
	if kept := c.placesOf("b2"); kept == 0 || kept == before {
		t.Fatalf("it has %d of its %d places", kept, before)
	}
	c.run(10 * time.Second)
	if kept := c.placesOf("b2"); kept > 0 {
		t.Fatalf("it still holds up %d chains", kept)
	}
	c.run(20 * time.Second)
	c.wantRuns(1, 2, 2)
}

// A replacement makes one chain four long for a moment. All the others would have to keep the node.
func TestNoNodeStepsAsideFromChainsOfThree(t *testing.T) {
	c := newCluster(t)
	settings := view.DefaultSettings()
	settings.Chains, settings.Replicas = 8, 3
	c.create(settings, 4, 0, 1)
	c.run(3 * time.Second)
	c.doTo("stall", "a")
	c.do("drain", []string{"b"})
	c.run(20 * time.Second)
	if standing := c.state.Standings["a"]; standing.Quarantined {
		t.Errorf("it is quarantined, and so no longer judged by its peers: %+v", standing)
	}
	if slices.ContainsFunc(c.state.Chains, func(chain *Chain) bool { return chain.View.Names("b") }) {
		t.Errorf("the drain has not ended")
	}
}
