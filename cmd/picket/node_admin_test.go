package main

import (
	"testing"
	"time"

	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/control"
)

func TestADrainDoesNotEndWhileAnotherNodeHasDamage(t *testing.T) {
	began := time.Now()
	watch := drainWatch{neededAt: began}
	watch.node.Name = "old"
	for _, look := range []struct {
		second, replicas int
		damaged          string
		ended            bool
	}{
		{second: 10, replicas: 1},
		{second: 11}, // The damage has yet to be reported.
		{second: 12, damaged: "new"},
		{second: 60, damaged: "new"},
		{second: 70, ended: true},
		{second: 80, damaged: "old", ended: true},
	} {
		s := &control.Status{Leader: "m1", Chains: []control.ChainStatus{{Writable: true}}, Nodes: []control.NodeStatus{
			{NodeInfo: view.NodeInfo{Name: "old"}, Draining: true, Replicas: look.replicas}, {NodeInfo: view.NodeInfo{Name: "new"}}}}
		for i, n := range s.Nodes {
			if n.Name == look.damaged {
				s.Nodes[i].Damaged = []view.ChainID{0}
			}
		}
		if watch.ended(s, began.Add(time.Duration(look.second)*time.Second)) != look.ended {
			t.Errorf("wanted %+v", look)
		}
	}
}

// It says so once, and not while replicas are still moving.
func Example_drainBesideAHaltedChain() {
	var watch drainWatch
	watch.node.Name = "old"
	for _, replicas := range []int{1, 0, 0} {
		watch.ended(&control.Status{Leader: "m1", Chains: []control.ChainStatus{{Health: "halted"}},
			Nodes: []control.NodeStatus{{NodeInfo: view.NodeInfo{Name: "old"}, Draining: true, Replicas: replicas}}}, time.Now())
	}
	// Output:
	// old: 1 replicas left
	// waiting: old is in no chain any more, but one is halted, and its disk may have that chain's other history; see `picket status`
}
