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

// wholeRegion returns a region that has a member of every chain, and the given one if that has or none has.
//
// A stopping node lists that region, since it cannot stand in for long. It must not fill its own region's gaps with
// members from elsewhere: each node's SCAN and DBSIZE go by the list of its own region.
func (n *Node) wholeRegion(m *view.Map, preferred string) string {
	regions := map[string]bool{}
	for _, node := range m.Nodes {
		regions[node.Region] = true
	}
	delete(regions, "")
	for _, region := range append([]string{preferred}, slices.Sorted(maps.Keys(regions))...) {
		if !slices.ContainsFunc(m.Layout(), func(s view.Share) bool { return m.Front(n.View(s.Chain), region) == "" }) {
			return region
		}
	}
	return preferred
}
