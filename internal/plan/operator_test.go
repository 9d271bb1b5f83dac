package plan

import (
	"errors"
	"testing"
	"time"

	"github.com/tallow-arcade/picket/internal/view"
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

func TestMinReplicasTakesReplicasUpWithIt(t *testing.T) { // L8, simulator seed 40916
	c := settled(t, 1, 5, 0)
	c.state.Chains[0].View.Sizes = view.Sizes{Replicas: 2, MinReplicas: 1}
	c.state.Settings.Replicas, c.state.Settings.MinReplicas = 6, 3
	c.run(time.Second)
	if sizes := c.state.Chains[0].View.Sizes; sizes.MinReplicas > sizes.Replicas || sizes.MinReplicas != 3 {
		t.Errorf("the view has %+v", sizes)
	}
}
