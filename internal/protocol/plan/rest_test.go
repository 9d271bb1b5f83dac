package plan

import (
	"reflect"
	"slices"
	"testing"
	"time"
)

func TestARestingPlannerSkipsRoundsButMissesNoNewsAndNoWait(t *testing.T) {
	t.Parallel()
	c := inCells(t, 2000, 6)
	c.run(4 * time.Second)
	c.step = step
	skipped := 0
	for range 20 {
		if c.run(step); c.seen.skippedAt.Equal(c.now) {
			skipped++
		}
	}
	if skipped < 10 || skipped == 20 {
		t.Errorf("%d of 20 idle rounds were skipped", skipped)
	}
	c.do("kill", []string{"n1"})
	if c.run(500 * time.Millisecond); slices.ContainsFunc(c.state.Chains, func(c *Chain) bool { return c.View.Names("n1") }) {
		t.Error("the first accusations did not remove the dead node")
	}
	c.story = nil
	if c.run(grace.of(time.Second) * (restOneIn + 1) / restOneIn); c.copiesTold() == 0 {
		t.Error("no repair began once the grace was over")
	}
}

func TestRoundsThatPassOverSleepingCellsChangeWhatWholeOnesWould(t *testing.T) {
	t.Parallel()
	c, narrow := inCells(t, 480, 48), 0
	c.rest()
	c.copyTime = time.Second
	for _, event := range [][]string{{"kill", "n1"}, {"restart", "n30"}, {"restart", "n1"}, {"slow", "n40"}, {"heal"}, {"drain", "n7"}, {"stop", "n20"}} {
		c.do(event[0], event[1:])
		for range 60 {
			c.now = c.now.Add(c.step)
			c.report()
			c.spreadBars()
			wholeAt := c.seen.focus.wholeAt
			changes := round(c.state, c.seen, c.now)
			if f := &c.seen.focus; f.last != nil && f.wholeAt == wholeAt {
				narrow += len(changes)
				other := *c.seen
				other.focus, other.cellsReviewedAt = focus{}, c.now
				if whole := round(c.state, &other, c.now); !reflect.DeepEqual(changes, whole) {
					t.Fatalf("after %v: %d changes, and %d others by a whole round", event, len(changes), len(whole))
				}
			}
			c.apply(changes)
		}
	}
	if narrow < 200 {
		t.Errorf("only %d changes came from narrow rounds", narrow)
	}
}

// BenchmarkAThousandNodes times rounds at 16,384 chains. Each starts from the same state, and applies nothing.
func BenchmarkAThousandNodes(b *testing.B) {
	c := inCells(b, 16384, 1000)
	c.run(25 * time.Second)
	b.Logf("after %d copies and %d views: %+v", c.copiesTold(), c.views, c.shape())
	measure := func(name string, f func()) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				f()
			}
		})
	}
	next := func() { round(c.state, c.seen, c.now) }
	empty, _ := (&State{Nodes: c.state.Nodes}).Apply([]Change{{Init: &c.state.Settings}})
	fresh := newCluster(b)
	fresh.join(1000)
	fresh.report()
	measure("bootstrap", func() { round(empty, fresh.seen, fresh.now) })
	measure("idle", func() { Next(c.state, c.seen, c.now) })
	measure("report", func() { c.seen.Hear(new(*c.seen.nodes["n1"].report), c.now) })
	measure("whole", func() { c.seen.news(); next() })
	measure("witnesses", func() { Witnesses(c.state, c.seen, nil, c.now) })
	for _, death := range []struct {
		name  string
		every int
	}{{"node", 1000}, {"zone", 3}} {
		for i := 0; i < 1000; i += death.every {
			c.doTo("kill", c.nodes[i].info.Name)
		}
		c.now = c.now.Add(600 * time.Millisecond)
		c.report()
		measure(death.name+" died", next)
		c.copyTime = time.Hour
		c.run(3750 * time.Millisecond)
		c.now = c.now.Add(time.Second)
		c.report()
		measure(death.name+" repair begins", next)
		c.run(2 * time.Second)
		measure(death.name+" repair goes on", next)
		measure(death.name+" diagnosis", func() { Diagnose(c.state, c.seen, c.now) })
	}
}
