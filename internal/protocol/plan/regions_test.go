package plan

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallow-arcade/picket/internal/model/format"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// inRegions returns a settled cluster whose nodes are named a1, a2, b1 and so on, after their regions.
func inRegions(t *testing.T, chains int, nodes ...int) *cluster {
	c := newCluster(t)
	for r, count := range nodes {
		for i := range count {
			region := string(rune('a' + r))
			c.add(view.NodeInfo{Name: fmt.Sprint(region, i+1), Region: region, Zone: fmt.Sprint(i % 2)})
		}
	}
	settings := view.DefaultSettings()
	settings.Chains, settings.Format, settings.RequiredFormat = chains, format.Known.Newest, format.Known.Newest
	c.run(step)
	c.command(Init(c.state, settings))
	c.run(time.Second)
	return c
}

// wantRuns checks the lengths of each chain's runs of members in one region, sorted.
func (c *cluster) wantRuns(want ...int) {
	c.t.Helper()
	for _, chain := range c.state.Chains {
		var runs []int
		for i, m := range chain.View.Members {
			if i == 0 || m.Node[0] != chain.View.Members[i-1].Node[0] {
				runs = append(runs, 0)
			}
			runs[len(runs)-1]++
		}
		if slices.Sort(runs); !slices.Equal(runs, want) {
			c.t.Fatalf("chain %d has %v, and not runs of %v", chain.View.Chain, chain.View, want)
		}
	}
}

// ends counts the chains' heads and tails by node.
func (c *cluster) ends() (heads, tails map[string]int) {
	heads, tails = map[string]int{}, map[string]int{}
	for _, chain := range c.state.Chains {
		nodes := chain.View.Nodes()
		heads[nodes[0]]++
		tails[nodes[len(nodes)-1]]++
	}
	return heads, tails
}

func (c *cluster) wantEvenEnds() {
	c.t.Helper()
	heads, tails := c.ends()
	for _, counts := range []map[string]int{heads, tails} {
		if all := slices.Collect(maps.Values(counts)); len(all) != len(c.nodes) || slices.Max(all) > slices.Min(all)+2 {
			c.t.Fatalf("the heads are %v, and the tails %v", heads, tails)
		}
	}
}

func (c *cluster) wantStill(d time.Duration) {
	c.t.Helper()
	c.story = nil
	if c.run(d); len(c.story) > 0 {
		c.t.Fatalf("it has not settled: %s", c.story[0])
	}
}

func (c *cluster) holdings() (all [][]string) {
	for _, chain := range c.state.Chains {
		all = append(all, slices.Sorted(slices.Values(chain.View.Nodes())))
	}
	return all
}

func TestEveryOrderIsGatheredUnderAnyHeadAndNoMemberMovesTwice(t *testing.T) {
	regions := []*domain{{}, {}, {}}
	for code := range 3 * 3 * 3 * 3 * 3 * 3 {
		var start []*node
		for ; len(start) < 6; code /= 3 {
			start = append(start, &node{region: regions[code%3]})
		}
		for _, head := range start {
			order, moved := start, map[*node]bool{head: true}
			for i := nextToMove(order, head); i >= 0; i = nextToMove(order, head) {
				if moved[order[i]] {
					t.Fatal("a member moved twice")
				}
				moved[order[i]], order = true, movedToEnd(order, i)
			}
			entered := map[*domain]bool{}
			for i, n := range order {
				if order[0] != head || entered[n.region] && order[i-1].region != n.region {
					t.Fatal("it stopped too soon")
				}
				entered[n.region] = true
			}
		}
	}
}

func TestReplicasLieTwoTwoOneAndAreRepairedFromNearby(t *testing.T) {
	c := inRegions(t, 60, 4, 4, 4)
	c.wantRuns(1, 2, 2)
	c.story = nil
	c.doTo("kill", "b2")
	c.run(40 * time.Second)
	c.wantRuns(1, 2, 2)
	var near, far int
	for _, line := range c.story {
		if learner, source, found := strings.Cut(line, " learns from "); found && learner[len(learner)-2] == source[0] {
			near++
		} else if found {
			far++
		}
	}
	// Of its 25 or so replicas, a fifth were alone in their region.
	if near < 15 || far > 8 {
		t.Errorf("%d copies came from nearby, and %d from afar", near, far)
	}
	c.doTo("wipe", "b2")
	c.run(90 * time.Second)
	c.wantRuns(1, 2, 2)
	c.wantEvenEnds()
	c.wantStill(10 * time.Second)
}

func TestC6ARegionThatIsOutKeepsItsPlaces(t *testing.T) {
	t.Parallel()
	c := inRegions(t, 18, 3, 3, 3)
	c.run(20 * time.Second)
	before := c.holdings()
	c.do("kill", []string{"c1", "c2", "c3"})
	c.run(3 * time.Second)
	c.wantStill(6 * time.Minute)
	c.do("elect", nil)
	c.wantStill(10 * time.Second)
	if d := Diagnose(c.state, c.seen, c.now)[0]; d.Health != Short || !d.Writable || !strings.Contains(d.Problem, "region that is out") {
		t.Fatalf("the diagnosis is %+v", d)
	}
	c.do("restart", []string{"c1", "c2"})
	c.run(time.Minute)
	c.doTo("restart", "c3")
	c.run(2 * time.Minute)
	if !slices.EqualFunc(before, c.holdings(), slices.Equal) {
		t.Errorf("the chains were on %v, and are on %v", before, c.holdings())
	}
	c.wantRuns(1, 2, 2)
	c.wantEvenEnds()
	c.wantStill(10 * time.Second)
}

func TestC6OtherPlacesAreFilledWhileARegionIsOut(t *testing.T) {
	c := inRegions(t, 18, 3, 3, 3)
	c.do("kill", []string{"c1", "c2", "c3"})
	c.run(10 * time.Second)
	before := c.holdings()
	c.doTo("kill", "a1")
	c.run(20 * time.Second)
	if now := c.holdings(); !slices.EqualFunc(before, now, func(a, b []string) bool { return len(a) == len(b) }) {
		t.Fatalf("the chains were on %v, and are on %v", before, now)
	}
	for _, name := range []string{"c1", "c2", "c3"} {
		c.do("lost", []string{name})
	}
	c.run(30 * time.Second)
	c.wantRuns(2, 3)
}

func TestARegionThatIsAddedGetsItsShare(t *testing.T) {
	c := inRegions(t, 30, 3, 3)
	c.wantRuns(2, 3)
	for _, name := range []string{"c1", "c2", "c3"} {
		c.add(view.NodeInfo{Name: name, Region: "c"})
	}
	c.run(time.Minute)
	c.wantRuns(1, 2, 2)
	c.wantStill(10 * time.Second)
}

func TestHeadsGoToTheHomeRegionAndSpreadAgain(t *testing.T) {
	c := inRegions(t, 36, 3, 3, 3)
	configure := func(home string) ([]Change, error) {
		settings := c.state.Settings
		settings.HomeRegion = home
		return Configure(c.state, settings)
	}
	if _, err := configure("d"); err == nil || !strings.Contains(err.Error(), "the regions are a, b, c") {
		t.Errorf("an unknown region gave %v", err)
	}
	c.command(configure("b"))
	c.run(30 * time.Second)
	c.wantRuns(1, 2, 2)
	if heads, _ := c.ends(); heads["b1"]+heads["b2"]+heads["b3"] != 36 || min(heads["b1"], heads["b2"], heads["b3"]) < 11 {
		t.Errorf("the heads are %v", heads)
	}
	c.wantStill(10 * time.Second)
	c.command(configure(""))
	c.run(30 * time.Second)
	c.wantEvenEnds()
}

func TestM3WitnessesSpreadOverRegionsThatStartLater(t *testing.T) {
	c := inRegions(t, 1, 15, 15, 15)
	first := chooseWitnesses(c.state.Nodes, nil, func(name string) bool { return name[0] == 'a' })
	seats, all := map[byte]int{}, func(string) bool { return true }
	next := chooseWitnesses(c.state.Nodes, first, all)
	for _, name := range next {
		seats[name[0]]++
	}
	if seats['a'] != 5 || seats['b'] != 5 || !slices.Equal(next, chooseWitnesses(c.state.Nodes, next, all)) {
		t.Errorf("the witnesses are %v", next)
	}
}
