package plan

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallow-arcade/picket/internal/model/view"
)

func TestChooseWitnesses(t *testing.T) {
	for _, test := range []struct{ name, nodes, sitting, away, want string }{
		{"one a machine", "a1 a2 b1 b2 c1 c2", "", "", "a1 b1 c1"},
		{"too few machines", "a1 a2 a3 b1", "", "", "a1 a2 a3 b1"},
		{"sitting ones stay", "a1 a2 b1 c1", "a2 b1 c1", "", "a2 b1 c1"},
		{"a neighbour takes an empty seat", "a1 a2 b1 c1", "a1 b1 c1", "a1", "a2 b1 c1"},
		{"one that is away goes even if nobody can take its seat", "a1 b1 c1 d1", "a1 b1 c1", "a1 d1", "b1 c1"},
		{"at most 15", "a b c d e f g h i j k l m n o p q", "", "", "a b c d e f g h i j k l m n o"},
	} {
		nodes := map[string]Node{}
		for _, name := range strings.Fields(test.nodes) {
			nodes[name] = Node{NodeInfo: view.NodeInfo{Name: name, Addr: name, Machine: name[:1]}}
		}
		got := chooseWitnesses(nodes, strings.Fields(test.sitting), func(node string) bool { return !strings.Contains(test.away, node) })
		if strings.Join(got, " ") != test.want {
			t.Errorf("%s: got %v, want %s", test.name, got, test.want)
		}
	}
}

// Names often begin with the zone, so the first fifteen would all fail together.
func TestWitnessesAreSpreadOverZones(t *testing.T) {
	nodes := map[string]Node{}
	for i := range 120 {
		zone, machine := fmt.Sprint(i%3), fmt.Sprint(i%60)
		name := fmt.Sprintf("%s-%s-%d", zone, machine, i)
		nodes[name] = Node{NodeInfo: view.NodeInfo{Name: name, Addr: name, Machine: machine, Zone: zone}}
	}
	everyone := func(string) bool { return true }
	chosen := chooseWitnesses(nodes, nil, everyone)
	seats := map[string]int{}
	for _, name := range chosen {
		seats[nodes[name].Zone]++
	}
	if seats["0"] != 5 || seats["1"] != 5 || seats["2"] != 5 {
		t.Errorf("the zones have %v seats, want five each", seats)
	}
	if again := chooseWitnesses(nodes, chosen, everyone); !slices.Equal(again, chosen) {
		t.Errorf("the witnesses changed from %v to %v for no reason", chosen, again)
	}
}

func TestNoSeatIsGivenOutWhileAWitnessMayHaveJustDied(t *testing.T) { // M3
	s := &State{Settings: view.DefaultSettings(), Nodes: map[string]Node{}, Chains: []*Chain{{}}}
	now, lease := time.Now(), s.Settings.Lease
	for quiet, want := range map[time.Duration]string{lease / 2: "a b c new", lease * 9 / 10: "a b c", lease: "b c new"} {
		seen := NewObservations(now.Add(-time.Minute))
		for name, ago := range map[string]time.Duration{"a": quiet, "b": 0, "c": 0, "new": 0} {
			info := view.NodeInfo{Name: name, Addr: name}
			s.Nodes[name] = Node{NodeInfo: info}
			seen.Hear(&view.NodeReport{Node: info}, now.Add(-ago))
		}
		if got := Witnesses(s, seen, []string{"a", "b", "c"}, now); strings.Join(got, " ") != want {
			t.Errorf("with a quiet for %v: got %v, want %s", quiet, got, want)
		}
	}
}
