package redis

import (
	"fmt"
	"slices"
	"testing"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/near"
	"github.com/tallow-arcade/picket/internal/server/backend"
)

// mapOnly is a node that has heard of no view beyond its map.
type mapOnly struct {
	backend.Backend
	m *view.Map
}

func (n mapOnly) ViewNumber(id view.ChainID) view.Number { return n.m.Chains[id].Number() }

// topologyWith takes a letter for each member of a chain.
func topologyWith(chains int, members func(id int) string) *topology {
	m := &view.Map{Settings: view.Settings{Chains: chains}, Nodes: map[string]view.NodeInfo{}}
	for id := range chains {
		var a view.Assignment
		for _, letter := range members(id) {
			name := string(letter)
			m.Nodes[name], a.View.Members = view.NodeInfo{Name: name, Addr: name + ":7000"}, append(a.View.Members, view.Member{Node: name})
		}
		m.Chains = append(m.Chains, view.EntryOf(a))
	}
	n := &Node{Node: &backend.Node{Backend: mapOnly{m: m}}}
	return n.newTopology(m, "")
}

func TestNeighboursShareARowOnlyIfTheyHaveTheSameHeadAndMembers(t *testing.T) {
	first := []string{"abc", "acb", "bac", "ba", "", "ba", "bd"}
	members := func(id int) string { return first[min(id, len(first)-1)] }
	want := "[{0-15 [a b c]} {16-23 [b a c]} {24-31 [b a]} {40-47 [b a]} {48-16383 [b d]}]"
	var got []string
	for _, r := range topologyWith(2048, members).rows {
		got = append(got, fmt.Sprintf("{%v %v}", r.Range, r.nodes))
	}
	if fmt.Sprint(got) != want {
		t.Errorf("got %v", got)
	}
	if rows := topologyWith(mergedAbove, members).rows; len(rows) != mergedAbove-1 {
		t.Errorf("a small cluster has %d rows", len(rows))
	}
}

func TestAChangeShowsInTheDigestOfItsPageAlone(t *testing.T) {
	const failed = 100
	before := topologyWith(1024, func(int) string { return "abc" })
	after := topologyWith(1024, func(id int) string { return map[bool]string{true: "ab", false: "abc"}[id == failed] })
	for slot := range view.Slot(view.SlotCount) {
		if same := near.SamePage(before.digests(), after.digests(), slot); same == (slot/near.PageSlots == view.EvenSlots(failed, 1024).First/near.PageSlots) {
			t.Fatalf("the page of slot %d is the same: %v", slot, same)
		}
	}
	if slices.Equal(before.slots[command.RESP2](), after.slots[command.RESP2]()) {
		t.Error("CLUSTER SLOTS has not changed")
	}
}
