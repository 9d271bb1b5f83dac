package plan

import (
	"errors"
	"fmt"
	"reflect"
	"testing"
	"time"

	"github.com/tallow-arcade/picket/internal/view"
)

func settled(t testing.TB, chains, nodes, machines int) *cluster {
	settings := view.DefaultSettings()
	settings.Chains = chains
	c := newCluster(t)
	c.create(settings, nodes, machines, 3)
	c.run(3 * time.Second)
	return c
}

func TestV1AViewReplacesOnlyTheOneItWasMadeFrom(t *testing.T) {
	c := settled(t, 1, 5, 0)
	c.do("restart", []string{"a"})
	c.report()
	changes := Next(c.state, c.seen, c.now)
	c.apply(changes)
	if after, err := c.state.Apply(changes); !errors.Is(err, ErrConflict) || after != c.state {
		t.Fatalf("applying a change twice: %v", err)
	}
}

func TestM4ALeaderThatHasForgottenAViewIssuesNone(t *testing.T) {
	c := settled(t, 1, 5, 0)
	old := c.state
	c.do("kill", []string{"a"})
	c.run(time.Second)
	c.do("kill", []string{"b"})
	c.now = c.now.Add(time.Second)
	c.report()
	if Alarm(c.state, c.seen) != nil || len(Next(c.state, c.seen, c.now)) == 0 {
		t.Fatal("a leader that knows every view should remove b")
	}
	if changes := Next(old, c.seen, c.now); Alarm(old, c.seen) == nil || len(changes) > 0 {
		t.Fatalf("no alarm, or changes: %v", changes)
	}
}

// A report that a member sent as a learner, just before it last restarted, may arrive late.
func TestC3IgnoresAReportFromBeforeTheView(t *testing.T) {
	c := settled(t, 1, 5, 0)
	for _, n := range c.nodes {
		late := view.Report{Incarnation: 999, View: c.state.Chains[0].View.Number - 1, Log: &view.Position{View: 1, Seq: 1}}
		c.seen.Hear(&view.NodeReport{Node: n.info, Replicas: []view.Report{late}}, c.now)
	}
	if changes := Next(c.state, c.seen, c.now); len(changes) > 0 {
		t.Fatalf("changes: %+v", changes[0].Chain)
	}
}

func TestM1TheSameInputsGiveTheSameChanges(t *testing.T) {
	c := settled(t, 40, 12, 6)
	c.do("kill", []string{"a", "g"})
	for range 120 {
		c.now = c.now.Add(step)
		c.report()
		changes := Next(c.state, c.seen, c.now)
		if !reflect.DeepEqual(changes, Next(c.state, c.seen, c.now)) {
			t.Fatal("two calls differ")
		}
		c.apply(changes)
	}
}

func BenchmarkNext(b *testing.B) {
	for _, size := range [][2]int{{5, 5}, {100, 20}, {2000, 100}} {
		c := settled(b, 400, size[0], size[1])
		measure := func(b *testing.B) {
			for b.Loop() {
				Next(c.state, c.seen, c.now)
			}
		}
		b.Run(fmt.Sprintf("%d nodes/settled", size[0]), measure)
		for i := 0; i < size[0]; i += size[1] {
			c.doTo("kill", c.nodes[i].info.Name)
		}
		c.now = c.now.Add(time.Second)
		c.report()
		b.Run(fmt.Sprintf("%d nodes/a machine died", size[0]), measure)
	}
}
