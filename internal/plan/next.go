package plan

import (
	"fmt"
	"maps"
	"slices"
	"time"
)

// Next returns the changes that the leader should make now, as one batch. They
// hold at most one new view for each chain.
func Next(s *State, seen *Observations, now time.Time) []Change {
	changes := register(s, seen, now)
	if !s.Initialized() || Alarm(s, seen) != nil {
		return changes
	}
	p := survey(s, seen, now)
	for _, c := range p.chains {
		c.mend()
	}
	p.tally()
	p.place()
	if p.repair() {
		p.moveReplicas()
	}
	p.rearrange()
	for _, c := range p.chains {
		if c.changed {
			record := c.Chain
			record.Revision++
			changes = append(changes, Change{Chain: &record})
		}
	}
	return changes
}

// mend takes the one most urgent step that concerns this chain alone.
func (c *draft) mend() {
	switch {
	case c.needsFirstView():
		c.issueFirstView()
	case c.needsRecovery():
		c.recover()
	case c.removeFailed():
	case c.removeStranded():
	case c.removeLeaving():
	case c.removeSlow():
	case !c.open() || c.disputed():
	case c.admitLearners():
	case c.unborn():
		c.issue(c.everyone(), nil, "opened for clients") // V6
	}
}

// register records new nodes and new addresses, and takes back Lost from a node that reports.
func register(s *State, seen *Observations, now time.Time) []Change {
	var names []string
	for name, h := range seen.nodes {
		if n := s.Nodes[name]; (n.NodeInfo != h.report.Node || n.Lost) && seen.Reaches(s, name, now) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	var changes []Change
	for _, name := range names {
		from := s.Nodes[name]
		to := Node{NodeInfo: seen.nodes[name].report.Node, Drained: from.Drained}
		changes = append(changes, Change{Node: &NodeChange{From: from, To: to}})
	}
	return changes
}

// Alarm returns an error if a node knows a view that the managers do not (M4).
// [Next] then issues no view, since it might issue that one again differently.
func Alarm(s *State, seen *Observations) error {
	ahead := map[string]testimony{}
	for name, h := range seen.nodes {
		for _, t := range h.replicas {
			if t.View > 0 && (int(t.Chain) >= len(s.Chains) || t.View > s.Chains[t.Chain].View.Number) {
				ahead[name] = t
				break
			}
		}
	}
	if len(ahead) == 0 {
		return nil
	}
	name := slices.Min(slices.Collect(maps.Keys(ahead)))
	return fmt.Errorf("node %s knows view %d of chain %d, which the managers have forgotten; "+
		"no view is issued until they are restored from a newer disk", name, ahead[name].View, ahead[name].Chain)
}
