package redis

import (
	"maps"
	"slices"

	"github.com/tallow-arcade/picket/internal/model/view"
)

// A stock client reads from masters, or from any replica, and asks whichever node it knows for the next map. So in a cluster that spans
// regions it is told only of the region that it has connected to. A chain's first member there is its master, and forwards its writes.

// region returns the one that this session is told of, or "" for all. A client that picks nodes by itself sees every member, head first.
func (s *Session) region() string {
	m := s.node.Map()
	if m == nil || s.PicksNodes() {
		return ""
	}
	return m.Nodes[s.node.Name].Region
}

// masterOf returns the member that this session is told to be the master, or "" if its region has none.
func (s *Session) masterOf(v *view.View) string { return s.node.Map().Front(v, s.region()) }

// redirect returns the error that sends a request to its slot's master, or failing that to its head.
func (s *Session) redirect(slot view.Slot) error {
	master := s.masterOf(s.node.View(s.node.Map().ChainOf(slot)))
	if master == "" || s.fromNode() {
		return s.node.Redirect(slot, s.fromNode())
	}
	return s.node.RedirectTo(master, slot)
}

// regionToList returns the region whose members a client of the given one is told of. That is the same one, unless this
// node is stopping and leaves no member there. Its clients then get another region's list.
//
// A list never mixes regions, since each node's SCAN and DBSIZE go by the list of its own.
func (n *Node) regionToList(m *view.Map, region string) string {
	if region == "" || !n.Draining.Load() {
		return region
	}
	layout := m.Layout()
	chainsIn := map[string]int{}
	for _, node := range m.Nodes {
		if _, counted := chainsIn[node.Region]; counted || node.Region == "" {
			continue
		}
		chainsIn[node.Region] = 0
		for _, share := range layout {
			if m.Front(n.View(share.Chain), node.Region) != "" {
				chainsIn[node.Region]++
			}
		}
	}
	for _, other := range slices.Sorted(maps.Keys(chainsIn)) {
		if chainsIn[region] == 0 && chainsIn[other] == len(layout) {
			return other
		}
	}
	return region
}
