package manager

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/control"
	"github.com/tallow-arcade/picket/internal/protocol/plan"
)

// During an alarm the managers repair nothing, and their idea of who holds a chain is out of date (M4).
func TestAnAlarmOverridesEveryChainsFix(t *testing.T) {
	status := &control.Status{Leader: "m1", Alarm: true, Chains: []control.ChainStatus{{ID: 0}, {ID: 1}}}
	found := chainProblems(status, findings{alarm: "node n1 knows more", diagnoses: []plan.Diagnosis{
		{Health: plan.Short, Problem: "waits for its turn", Mending: true},
		{Health: plan.Down, Problem: "waits for a disk", Remedy: "run `picket node lost n1`"},
	}})
	if len(found) != 2 || !strings.Contains(found[0].Fix, "alarm") || !strings.Contains(found[1].Fix, "alarm") {
		t.Errorf("%+v", found)
	}
}

func TestReplicasThatShareAMachineAreNamed(t *testing.T) {
	status := &control.Status{Leader: "m1", Settings: view.Settings{Replicas: 3},
		Chains: []control.ChainStatus{{Members: []string{"a1", "a2", "b1"}}}}
	add := func(name string, lost bool) {
		status.Nodes = append(status.Nodes, control.NodeStatus{NodeInfo: view.NodeInfo{Name: name, Machine: name[:1]}, Up: !lost, Lost: lost})
	}
	expect := func(when string, wantProblems, wantNotices int) {
		if p, n := problems(status, findings{}), notices(status); len(p) != wantProblems || len(n) != wantNotices {
			t.Errorf("%s: got the problems %v, and the notices %v", when, p, n)
		}
	}
	for _, name := range status.Chains[0].Members {
		add(name, false)
	}
	expect("laid out on two machines", 0, 1)
	add("c1", true)
	expect("having lost the third", 1, 0)
	add("d1", false)
	status.Chains[0].Members = append(status.Chains[0].Members, "d1")
	expect("while one is replaced", 0, 0)
}

func TestADoubtedClockIsAProblem(t *testing.T) {
	status := &control.Status{Leader: "m1", Chains: make([]control.ChainStatus, 1),
		Nodes: []control.NodeStatus{{NodeInfo: view.NodeInfo{Name: "n1"}, Up: true, ClockDoubted: true}}}
	if found := problems(status, findings{}); len(found) != 1 || !strings.Contains(found[0].What, "(n1) expire nothing") {
		t.Errorf("%+v", found)
	}
}

func TestEveryJumpAsksTheOperator(t *testing.T) {
	for _, seconds := range []float64{15, 7200, -7200} {
		status := &control.Status{Leader: "m1", Chains: make([]control.ChainStatus, 1),
			Nodes: []control.NodeStatus{{NodeInfo: view.NodeInfo{Name: "n1"}, Up: true, ClockDoubted: true, ClockJump: seconds}}}
		if found := problems(status, findings{}); len(found) != 1 || !strings.Contains(fmt.Sprint(found[0]), "The cluster waits for that") {
			t.Errorf("a jump of %v s: %+v", seconds, found)
		}
	}
}

func TestALoneClockIsAProblem(t *testing.T) {
	status := &control.Status{Leader: "m1", Chains: make([]control.ChainStatus, 1),
		Nodes: []control.NodeStatus{{NodeInfo: view.NodeInfo{Name: "n1"}, Up: true, LoneClock: true}}}
	if found := problems(status, findings{}); len(found) != 1 || !strings.Contains(found[0].What, "(n1) refuse writes with a lifetime") {
		t.Errorf("%+v", found)
	}
}

func TestAChainOnOneOrTwoDisksIsToldFromOneThatLacksAMember(t *testing.T) {
	s, f := &control.Status{Leader: "m1", Settings: view.Settings{Replicas: 5}}, findings{}
	for id, members := range []int{4, 3, 2, 1} {
		s.Chains = append(s.Chains, control.ChainStatus{ID: view.ChainID(id), Writable: true, Members: make([]string, members)})
		f.diagnoses = append(f.diagnoses, plan.Diagnosis{Health: plan.Short, Problem: "lacks a member"})
	}
	var said []string
	for _, problem := range chainProblems(s, f) {
		said = append(said, problem.What)
	}
	if want := []string{
		"1 chain (3), AT RISK on 1 disk of 5, and still writable: lacks a member.",
		"1 chain (2), AT RISK on 2 disks of 5, and still writable: lacks a member.",
		"2 chains (0, 1), still writable: lacks a member.",
	}; !slices.Equal(said, want) {
		t.Errorf("status says %q", said)
	}
}
