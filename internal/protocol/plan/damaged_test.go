package plan

import (
	"slices"
	"testing"
	"time"

	"github.com/tallow-arcade/picket/internal/model/format"
	"github.com/tallow-arcade/picket/internal/model/view"
)

func TestC8WaitsForTheLogThatCutOnesGaveWayTo(t *testing.T) {
	for floor, wantRestart := range map[view.Seq]bool{100: true, 101: false} {
		c := settled(t, 1, 5, 0)
		c.state.Settings.RestartFromMost = true
		number := c.state.Chains[0].View.Number
		c.do("kill", []string{"a", "b", "c", "d", "e"})
		c.run(2 * time.Second)
		c.do("restart", []string{"a", "b", "c"})
		for range 6 * time.Second / step {
			c.now = c.now.Add(step)
			for _, name := range []string{"a", "b", "c"} {
				said := view.Report{Incarnation: 1000, View: number, Log: &view.Position{View: number, Seq: 100}}
				if name == "b" {
					said.Log.Seq = 40
					said = said.WithFloor(view.Position{View: number, Seq: floor})
				}
				c.seen.Hear(&view.NodeReport{Node: c.byName[name].info, Process: 1000, Replicas: []view.Report{said}}, c.now)
			}
			c.apply(Next(c.state, c.seen, c.now))
		}
		if restarted := slices.ContainsFunc(c.state.Chains[0].Gaps, func(g view.Gap) bool { return g.Until > number }); restarted != wantRestart {
			t.Errorf("the best log ends at 100, and a cut one had the floor %d: restarted is %t", floor, restarted)
		}
	}
}

func TestD4TheMapTellsWhoHasStayedThroughRestartsThatNeverOpened(t *testing.T) {
	c := settled(t, 1, 5, 0)
	c.state.Settings.Format = format.Known.Newest
	c.run(time.Second) // for the view that makes the chain a star
	all := []string{"a", "b", "c", "d", "e"}
	was := c.state.Chains[0].View
	for range 2 {
		number := c.state.Chains[0].View.Number
		c.do("kill", all)
		c.run(2 * time.Second)
		c.do("restart", all)
		for i := 0; i < 100 && c.state.Chains[0].View.Number == number; i++ {
			c.run(step)
		}
		a := c.state.Map().Chain(0)
		for _, m := range was.Members {
			now := a.View.Members[slices.Index(a.View.Nodes(), m.Node)]
			if first := view.FirstView(a.Stays, now); now.Since != number+1 || first != m.Since {
				t.Fatalf("%v had joined in view %d, and the map says %d", now, m.Since, first)
			}
		}
	}
	if c.run(2 * time.Second); len(c.state.Chains[0].Stays) > 0 {
		t.Errorf("the chain has opened, and the map still has %v", c.state.Chains[0].Stays)
	}
}
