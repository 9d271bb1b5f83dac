package plan

import (
	"slices"
	"time"
)

// Next returns the changes that the leader should make now, as one batch. They
// hold at most one new view for each chain.
func Next(s *State, seen *Observations, now time.Time) []Change {
	if seen.skips(s, now) {
		return nil
	}
	changes := round(s, seen, now)
	seen.noteRound(s, changes, now)
	return changes
}

func round(s *State, seen *Observations, now time.Time) []Change {
	changes := register(s, seen, now)
	if !s.Initialized() || s.Forgotten != "" {
		return changes
	}
	if alarm := Alarm(s, seen); alarm != nil {
		return []Change{{Forgotten: &Forgotten{Version: s.Version, What: alarm.Error()}}}
	}
	if s.Outdated() {
		return raiseFormat(s)
	}
	look := survey
	if seen.focus.narrows(s, now) {
		look = surveyAwake
	}
	p := look(s, seen, now)
	p.judge()
	p.hearTheLate(s)
	p.reviewRivals()
	for _, c := range p.chains {
		if !c.Gone {
			c.mend()
		}
	}
	if p.narrow {
		p.tally()
	} else {
		changes = append(changes, p.reviewCluster(s, seen)...)
	}
	p.place()
	if p.repair() {
		p.moveReplicas()
	}
	p.rearrange()
	p.renewShapes()
	if !p.narrow {
		changes = append(changes, p.settleMoves(s)...)
	}
	for _, n := range p.nodes {
		if n.Standing != s.Standings[n.Name] {
			changes = append(changes, Change{Standing: &StandingChange{Node: n.Name, To: n.Standing}})
		}
	}
	for _, c := range p.chains {
		c.withdrawNotice()
		c.rememberHeads(s.Chains[c.View.Chain], seen)
		if c.changed {
			record := c.Chain
			record.Revision++
			changes = append(changes, Change{Chain: &record})
		}
	}
	seen.focus.remember(p, s, changes)
	return append(changes, measure(s, seen, now)...)
}

// reviewCluster takes the steps that need every chain, and tallies them.
func (p *planner) reviewCluster(s *State, seen *Observations) []Change {
	made := p.reshape(s)
	if len(made) == 0 {
		made = p.splitOutgrown(s)
	}
	p.endMoves()
	p.tally()
	return append(made, p.reviewCells(s, seen)...)
}

// mend takes the one most urgent step that concerns this chain alone.
func (c *draft) mend() {
	switch {
	case len(c.heldBackBy) > 0 && !c.needsRecovery():
	case c.needsFirstView():
		c.issueFirstView()
	case c.needsRecovery() && c.mayRunTwice():
	case c.needsRecovery() && c.twinsNeedBar():
		c.bar()
	case c.needsRecovery():
		c.recover()
	case c.removeQuarantined():
	case c.removeFailed():
	case c.removeHung():
	case c.removeStranded():
	case c.removeLeaving():
	case c.stepAside():
	case !c.open() || c.disputed():
	case c.removeReplaced():
	case c.admitLearners():
	case c.bootstrapping():
		c.issue(c.everyone(), nil, "opened for clients") // V6
	case c.resize():
	default:
		c.renewArbiters()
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
		to := Node{NodeInfo: seen.nodes[name].report.Node, Drained: from.Drained, MovedFrom: movedFrom(from, seen.nodes[name])}
		changes = append(changes, Change{Node: &NodeChange{From: from, To: to}})
	}
	return changes
}
