package plan

import (
	"fmt"
	"maps"
	"slices"
	"time"
)

// maxReplicas bounds a chain's length, so that M2 can try every group of its members.
const maxReplicas = 9

// Next returns the changes that the leader should make now, as one batch.
func Next(s *State, seen *Observations, now time.Time) []Change {
	var changes []Change
	for _, name := range slices.Sorted(maps.Keys(seen.nodes)) {
		from := s.Nodes[name]
		if to := (Node{NodeInfo: seen.nodes[name].report.Node, Drained: from.Drained}); to != from && seen.Reaches(s, name, now) {
			changes = append(changes, Change{Node: &NodeChange{From: from, To: to}})
		}
	}
	return changes
}

// Alarm returns an error if a node knows a view that the managers do not (M4).
// [Next] then issues nothing.
func Alarm(s *State, seen *Observations) error {
	for _, name := range slices.Sorted(maps.Keys(seen.nodes)) {
		for _, r := range seen.nodes[name].replicas {
			if r.View > 0 && (int(r.Chain) >= len(s.Chains) || r.View > s.Chains[r.Chain].View.Number) {
				return fmt.Errorf("node %s knows view %d of chain %d, which the managers have forgotten", name, r.View, r.Chain)
			}
		}
	}
	return nil
}
