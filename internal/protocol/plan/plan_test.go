package plan

import (
	"errors"
	"fmt"
	"reflect"
	"testing"
	"time"

	"github.com/tallow-arcade/picket/internal/model/view"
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
	changes := Next(old, c.seen, c.now)
	if Alarm(old, c.seen) == nil || len(changes) != 1 || changes[0] != (Change{Forgotten: changes[0].Forgotten}) {
		t.Fatalf("no alarm, or other changes than the alarm: %v", changes)
	}
	if _, err := c.state.Apply(changes); !errors.Is(err, ErrConflict) {
		t.Fatalf("a state that does know the view took the alarm: %v", err)
	}

	// The next leader hears only from nodes that know no better, and would remove b.
	c.state, c.seen = old, NewObservations(c.now)
	c.apply(changes)
	c.do("restart", []string{"b"})
	c.report()
	if changes := Next(c.state, c.seen, c.now); Alarm(c.state, c.seen) == nil || len(changes) > 0 {
		t.Fatalf("the alarm has ended, or changes: %v", changes)
	}
}

func TestM4WhatARestartedNodeCanShow(t *testing.T) {
	c := settled(t, 1, 5, 0)
	c.apply([]Change{{Timeline: 1}})
	before := c.state.Map().History()
	c.apply([]Change{{Timeline: 2}})
	c.apply(nil)
	now, number := c.state.Map().History(), c.state.Chains[0].View.Number
	for _, test := range []struct {
		name    string
		log     view.Number
		history view.History
		alarm   bool
	}{
		{"nothing", 0, view.History{}, false},
		{"the newest map and view", number, now, false},
		{"an earlier leader's map", number, before, false},
		{"a log from a later view", number + 1, now, true},
		{"a later map", 0, view.History{Version: now.Version + 1, Timelines: now.Timelines}, true},
		{"another map of a version that was used again", 0, view.History{Version: now.Version - 1, Timelines: before.Timelines}, true},
		{"another cluster's map", 0, view.History{Cluster: "other", Version: now.Version + 1}, false},
	} {
		seen := NewObservations(c.now)
		seen.HearHistory("a", test.history)
		seen.Hear(&view.NodeReport{Node: c.nodes[0].info, Replicas: []view.Report{{View: number, Log: &view.Position{View: test.log}}}}, c.now)
		if alarm := Alarm(c.state, seen); (alarm != nil) != test.alarm {
			t.Errorf("a node that has %s: the alarm is %v", test.name, alarm)
		}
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
