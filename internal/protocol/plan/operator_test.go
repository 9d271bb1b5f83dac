package plan

import (
	"errors"
	"testing"
	"time"

	"github.com/tallow-arcade/picket/internal/model/format"
	"github.com/tallow-arcade/picket/internal/model/view"
)

func TestANodeIsForgottenOnlyOnceNoChainNamesIt(t *testing.T) {
	witness := view.Arbiters{Witnesses: []string{"a"}}
	for as, c := range map[string]*Chain{
		"nothing":             {},
		"a member":            {View: view.View{Members: []view.Member{{Node: "a"}}}},
		"a former member":     {Former: []Former{{Node: "a"}}},
		"a learner":           {Learners: []Learner{{Learner: view.Learner{Node: "a"}}}},
		"a rival":             {Rivals: []string{"a"}},
		"a witness":           {View: view.View{Arbiters: witness}},
		"an outgoing witness": {Outgoing: witness},
	} {
		s := &State{Nodes: map[string]Node{"a": {Lost: true}}, Chains: []*Chain{c}, Standings: map[string]Standing{"a": {Strikes: 1}}}
		_, err := Forget(s, NewObservations(time.Time{}), "a", time.Time{})
		next, conflict := s.Apply([]Change{{Forget: "a"}})
		needed := as != "nothing"
		if errors.Is(err, ErrStillNamed) != needed || errors.Is(conflict, ErrConflict) != needed || (len(next.Nodes)+len(next.Standings) > 0) != needed {
			t.Errorf("named as %s: %v, %v, and %v are left", as, err, conflict, next.Nodes)
		}
	}
}

func TestAFormatIsUsedOnlyOnceEveryFolderIsMarked(t *testing.T) {
	s := &State{Settings: view.Settings{Format: 5, RequiredFormat: 6}, Chains: []*Chain{{}}}
	for _, last := range []Formats{{"b": {Oldest: 5, Newest: 6}}, {"b": {}}} {
		if _, err := UseFormat(s, last); err == nil {
			t.Errorf("format 6 is used beside %v", last)
		}
	}
	if changes, err := UseFormat(s, Formats{"b": {Oldest: 6, Newest: 6}}); err != nil || changes[0].Settings.To.Format != 6 {
		t.Errorf("got %v, %v", changes, err)
	}
}

func TestU4AnOutdatedClusterRisesByItself(t *testing.T) {
	for _, stored := range [][2]format.Level{{5, 5}, {6, 7}, {7, 8}, {8, 9}, {9, 9}, {9, 10}} {
		c := settled(t, 1, 5, 0)
		c.state.Settings.Format, c.state.Settings.RequiredFormat = stored[0], stored[1]
		c.run(time.Second)
		if got := c.state.Settings; got.Format != format.Known.Oldest || got.RequiredFormat != format.Known.Oldest {
			t.Errorf("from %v, it uses format %d and requires %d", stored, got.Format, got.RequiredFormat)
		}
	}
}

func TestMinReplicasTakesReplicasUpWithIt(t *testing.T) { // L8, simulator seed 40916
	c := settled(t, 1, 5, 0)
	c.state.Chains[0].View.Sizes = view.Sizes{Replicas: 2, MinReplicas: 1}
	c.state.Settings.Replicas, c.state.Settings.MinReplicas = 6, 3
	c.run(time.Second)
	if sizes := c.state.Chains[0].View.Sizes; sizes.MinReplicas > sizes.Replicas || sizes.MinReplicas != 3 {
		t.Errorf("the view has %+v", sizes)
	}
}

func TestAnHeirIsGivenUpOnceNoMemberMayMove(t *testing.T) {
	c := settled(t, 1, 5, 0)
	chain := c.state.Chains[0]
	chain.Heir, c.state.Settings.MinReplicas = chain.View.Members[2].Node, 5
	if c.run(5 * time.Second); c.state.Chains[0].Heir != "" {
		t.Error("the chain still names it, so it could never be forgotten")
	}
}

func TestARebuildWaitsThoughNoNodeIsOnRecordYet(t *testing.T) {
	summary := &view.MapSummary{Settings: view.Settings{Chains: 1}, Nodes: []string{"a", "b"}}
	_, err := Rebuild(new(State), NewObservations(time.Time{}), []*view.MapSummary{summary}, []string{"b"}, nil, time.Time{})
	if !errors.Is(err, ErrNodesMissing) {
		t.Errorf("got %v", err)
	}
}

func TestAChainIsNotWholeUntilItHasTheNewSizes(t *testing.T) {
	c := settled(t, 1, 5, 0)
	c.state.Chains[0].View.Sizes = view.Sizes{Replicas: 5, MinReplicas: 5}
	if d := Diagnose(c.state, c.seen, c.now)[0]; d.Health != Changing {
		t.Errorf("with the old min-replicas, the diagnosis is %+v", d)
	}
	c.run(time.Second)
	if d := Diagnose(c.state, c.seen, c.now)[0]; d.Health != Whole {
		t.Errorf("a second later it is %+v", d)
	}
}
