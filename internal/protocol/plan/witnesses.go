package plan

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

const (
	maxWitnesses = 15
	// witnessPatience is how long a witness keeps its seat while it is away. A change
	// costs every chain a view (V7), which a process that is only restarting is not worth.
	witnessPatience = 10 * time.Second
)

// Witnesses returns the nodes that are to remember for the managers (M3), sorted. They follow the
// living: when a seat is to change hands, every witness that is away loses its own as well.
func Witnesses(s *State, seen *Observations, sitting []string, now time.Time) []string {
	reached := func(name string) bool { return seen.Reaches(s, name, now) }
	staying := func(name string) bool {
		return reached(name) || slices.Contains(sitting, name) && seen.quietFor(name, now) < witnessPatience
	}
	justElected := now.Sub(seen.began) < awayAfter.of(s.Settings.Lease)
	if len(sitting) > 0 && (justElected || seen.skippedAt.Equal(now)) || slices.Equal(chooseWitnesses(s.Nodes, sitting, staying), sitting) {
		return sitting
	}
	// One that has missed two reports may have just died. It would keep its seat through this change, so wait to see.
	inDoubt := func(name string) bool { return reached(name) && seen.quietFor(name, now) > s.Settings.Lease*2/3 }
	if s.Initialized() && slices.ContainsFunc(sitting, inDoubt) {
		return sitting
	}
	if next := chooseWitnesses(s.Nodes, sitting, reached); len(next) > 0 {
		return next
	}
	return sitting
}

// chooseWitnesses returns up to 15 nodes on different machines, spread over the regions and zones so
// that the loss of one, with its manager, leaves most of them. Sitting witnesses stay if they can.
func chooseWitnesses(nodes map[string]Node, sitting []string, eligible func(name string) bool) []string {
	rank := func(n Node) int {
		if slices.Contains(sitting, n.Name) {
			return 0
		}
		return 1
	}
	candidates := without(slices.Collect(maps.Values(nodes)), func(n Node) bool { return n.Drained || n.Lost || !eligible(n.Name) })
	slices.SortFunc(candidates, func(a, b Node) int { return cmp.Or(cmp.Compare(rank(a), rank(b)), cmp.Compare(a.Name, b.Name)) })
	// Deal the seats to the zones in turn, within each rank.
	machineOf := func(n Node) string { return cmp.Or(n.Machine, n.Name) }
	turn := turns(candidates, machineOf, Node.fullZone)
	slices.SortStableFunc(candidates, func(a, b Node) int {
		return cmp.Or(cmp.Compare(rank(a), rank(b)), cmp.Compare(turn[a.Name], turn[b.Name]))
	})
	// Regions come before rank, or the one that was started first would keep every seat.
	turn = turns(candidates, func(n Node) string { return n.Name }, func(n Node) string { return n.Region })
	slices.SortStableFunc(candidates, func(a, b Node) int { return cmp.Compare(turn[a.Name], turn[b.Name]) })
	chosen := seat(candidates, machineOf)
	if len(chosen) < 3 {
		// No choice survives the loss of a machine, so at least survive that of a node.
		chosen = seat(candidates, func(n Node) string { return n.Name })
	}
	return chosen
}

// turns numbers each candidate by the places of its domain that have come up so far.
func turns(candidates []Node, place, domain func(Node) string) map[string]int {
	dealt, turn, seen := map[string]int{}, map[string]int{}, map[string]bool{}
	for _, n := range candidates {
		if !seen[place(n)] {
			seen[place(n)] = true
			dealt[domain(n)]++
		}
		turn[n.Name] = dealt[domain(n)]
	}
	return turn
}

// seat returns the first candidates, one from each place, sorted.
func seat(candidates []Node, place func(Node) string) (names []string) {
	taken := map[string]bool{}
	for _, n := range candidates {
		if !taken[place(n)] && len(names) < maxWitnesses {
			taken[place(n)] = true
			names = append(names, n.Name)
		}
	}
	slices.Sort(names)
	return names
}
