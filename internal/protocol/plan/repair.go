package plan

import (
	"cmp"
	"slices"
	"strings"

	"github.com/tallow-arcade/picket/internal/model/view"
)

// admitLearners adds the learners that are level to the end of the chain (C1).
func (c *draft) admitLearners() bool {
	var replaces string
	var newcomers []view.Member
	var reasons []string
	for _, l := range c.Learners {
		n := c.byName[l.Node]
		t := c.outsiderReport(n)
		if t == nil || !t.Level || !n.present || !n.usable() || c.keepsOut(n) {
			continue
		}
		if n.loading() && len(c.members) > c.safeSize() {
			continue // It has this chain's keys, but loading the others' takes the CPU that clients would need.
		}
		reason := l.Node + " joined"
		if len(c.members)+len(newcomers) >= c.settings.Replicas {
			replaced := c.named([]string{l.Replaces})
			if replaced == 0 || len(c.members)+len(newcomers) > c.settings.Replicas {
				continue
			}
			if c.stepDown(replaced, "before it is replaced") {
				return true
			}
			replaces, reason = l.Replaces, reason+" in place of "+l.Replaces
		}
		newcomers = append(newcomers, view.Member{Node: l.Node, Incarnation: t.Incarnation})
		reasons = append(reasons, reason)
	}
	if len(newcomers) == 0 {
		return false
	}
	if c.issue(c.everyone(), newcomers, strings.Join(reasons, "; ")); c.issued {
		c.Replaced = replaces
	}
	return true
}

// removeReplaced ends a replacement, for which the chain was one too long. Had the member left as
// the learner joined, and the others died just then, neither of the two could carry the chain on (V2).
func (c *draft) removeReplaced() bool {
	keep := c.everyone() &^ c.named([]string{c.Replaced})
	if keep == c.everyone() || keep.size() < c.settings.Replicas || !c.mayKeep(keep) {
		return false
	}
	if !c.stepDown(c.everyone()&^keep, "before it is replaced") { // With no member to spare, it could not do so sooner.
		c.issue(keep, nil, c.Replaced+" was replaced")
	}
	return true
}

// repair finds learners for the chains that lack members, the shortest first.
// It reports whether none of them is waiting for its turn to be copied.
func (p *planner) repair() (done bool) {
	var short []*draft
	for _, c := range p.chains {
		if !c.Recovering && !c.needsFirstView() {
			c.reviewLearners()
			if len(c.members) < p.settings.Replicas && c.sources() != 0 {
				short = append(short, c)
			}
		}
	}
	slices.SortStableFunc(short, func(a, b *draft) int { return cmp.Compare(len(a.members), len(b.members)) })
	holders := p.holders(short)
	done = true
	inGrace := p.settings.Replicas // the fewest members of a chain that still keeps a place open
	// Chains that are equally short all try their own cells before any takes a window in another.
	var unserved []*draft
	lookFurther := func() {
		for _, c := range unserved {
			done = len(p.cells) > 1 && c.findSpares(true) && done
		}
		unserved = nil
	}
	for _, c := range short {
		if len(unserved) > 0 && len(unserved[0].members) < len(c.members) {
			lookFurther()
		}
		c.welcomeBack(holders[c.View.Chain])
		switch size := len(c.members); {
		case c.waits():
		case size >= p.safeSize() && c.keepsPlace():
			inGrace = min(inGrace, size)
		case size > inGrace && !c.passed(c.Vacated, grace+yieldFor):
			done = false
		case !c.findSpares(false):
			unserved = append(unserved, c)
		}
	}
	lookFurther()
	return done
}

// keepsPlace reports whether an empty place still waits for its node (C6). A new leader cannot yet tell that the node is away.
// And after an outage of the managers, the writes that have waited should not have to queue behind hundreds of copies.
func (c *draft) keepsPlace() bool {
	return !c.passed(c.Vacated, grace) || !c.exceeds(c.leading, awayAfter) || c.expectsReturn()
}

// candidates returns the learners that are expected to join. The others are in quarantine.
func (c *draft) candidates() []Learner {
	return without(c.Learners, func(l Learner) bool { return c.byName[l.Node].Quarantined })
}

// sources returns the members that a learner could copy from.
func (c *draft) sources() group {
	return c.proven() & c.those(func(m *member) bool { return m.node.reached && !m.node.leaving })
}

// reviewLearners drops the learners that are dead or not needed, and replaces lost or distant sources.
func (c *draft) reviewLearners() {
	var learners []Learner
	for _, l := range c.Learners {
		c.count(l, -1)
		n := c.byName[l.Node]
		if !c.View.Names(l.Replaces) || len(c.members) < c.settings.Replicas || n.Quarantined {
			l.Replaces = ""
		}
		// A quarantined node follows its old chains even once they are full, to show when it is steady.
		needed := l.Replaces != "" || len(c.members) < c.strength() || l.Returning && (len(c.members) < c.settings.Replicas || n.Quarantined)
		if n.away || n.leaving || n.Drained || n.hung || c.View.Names(l.Node) || !needed {
			continue
		}
		if l.Replaces != "" && c.stuck(l) {
			n.Overdue = c.now
			continue
		}
		l.Source = c.sourceFor(n, l.Source)
		c.count(l, 1)
		learners = append(learners, l)
	}
	c.setLearners(learners)
}

// sourceFor keeps a learner's source, unless that has left the chain, or is in another region while the learner's own has one.
func (c *draft) sourceFor(n *node, current string) string {
	member := c.View.Names(current)
	if member && c.byName[current].region == n.region || c.sources() == 0 {
		return current
	}
	if best := n.bestSource(c.nodesOf(c.sources())); !member || best.region == n.region {
		return best.Name
	}
	return current
}

// stuck reports whether a learner is getting nowhere, or cannot hear a member that the others can.
func (c *draft) stuck(l Learner) bool {
	n := c.byName[l.Node]
	if t := c.testimonyOf(n); t != nil && len(t.Silent) > 0 && c.passed(later(t.silentSince, l.Since), longHearing) && !c.disputed() {
		return true
	}
	if t := c.lastWordOf(n); t != nil && !c.passed(t.gainedAt, stuckAfter) {
		return false
	}
	return n.heard != nil && c.exceeds(c.deciding, stuckAfter) && c.passed(l.Since, stuckAfter) && c.passed(n.heard.copyingAt, stuckAfter)
}

// bestSource returns the idlest of those in the node's own region, if there are any.
// Of equals it prefers the one nearest the tail, which commits first.
func (n *node) bestSource(sources []*node) *node {
	best := sources[0]
	for _, s := range sources[1:] {
		if cmp.Or(compareFlags(s.region != n.region, best.region != n.region), cmp.Compare(s.copiesOut, best.copiesOut), cmp.Compare(s.feeds, best.feeds)) <= 0 {
			best = s
		}
	}
	return best
}

// holders finds the nodes outside these chains that still have a copy of them (C4).
func (p *planner) holders(chains []*draft) map[view.ChainID][]*node {
	if len(chains) == 0 {
		return nil
	}
	holders := map[view.ChainID][]*node{}
	for _, n := range p.nodes {
		if !n.usable() {
			continue
		}
		for _, t := range n.heard.logs {
			if c := p.chain(t.Chain); c != nil && t.View == c.View.Number && !c.View.Names(n.Name) && t.Log.Seq > 0 {
				holders[t.Chain] = append(holders[t.Chain], n)
			}
		}
	}
	return holders
}

// welcomeBack makes learners of nodes that need only the entries they missed (C2).
// No window limits them, and they race any spare that has already started.
func (c *draft) welcomeBack(holders []*node) {
	room := c.settings.Replicas - len(c.members)
	for _, l := range c.candidates() {
		if l.Returning {
			room--
		}
	}
	for _, n := range holders {
		if (room > 0 || n.Quarantined) && !c.hasLearner(n) {
			c.addLearner(n, Learner{Returning: true})
			if !n.Quarantined {
				room--
			}
		}
	}
}

// findSpares starts a copy for each empty place, and reports whether none has to wait for a window or look beyond the cell.
func (c *draft) findSpares(anywhere bool) bool {
	for {
		active := without(c.candidates(), c.stuck)
		if len(c.members)+len(active) >= c.strength() {
			return true
		}
		others := c.nodesOf(c.everyone())
		for _, l := range c.Learners {
			others = append(others, c.byName[l.Node])
		}
		n, busy := c.vacancy(others).spare(anywhere)
		if n == nil {
			return !busy
		}
		if i := slices.IndexFunc(c.candidates(), c.stuck); i >= 0 {
			overdue := c.candidates()[i]
			c.count(overdue, -1)
			c.byName[overdue.Node].Overdue = c.now
			c.setLearners(without(c.Learners, func(l Learner) bool { return l == overdue }))
		}
		c.addLearner(n, Learner{})
	}
}

// spare returns the node to repair with. If there is none, it reports whether there may be one later or elsewhere.
func (v vacancy) spare(anywhere bool) (_ *node, busy bool) {
	nodes, sources := v.cell.nodes, v.nodesOf(v.sources())
	if anywhere {
		nodes = v.anywhere(sources)
	}
	lastResort := anywhere || len(v.cells) == 1
	return v.best(nodes, func(n *node) bool { return n.mayCopyFrom(sources, maxRepairWindow) && (lastResort || v.sound(n)) }), v.least < nowhere
}

func (n *node) window(most int) int { return min(minWindow+n.copiesDone, most) }

func (n *node) mayCopyFrom(sources []*node, maxWindow int) bool {
	window := n.window(maxWindow)
	return n.copiesIn < window && n.bestSource(sources).copiesOut < window
}

func (c *draft) addLearner(n *node, l Learner) {
	l.Node, l.Source, l.Since = n.Name, n.bestSource(c.nodesOf(c.sources())).Name, c.now
	c.count(l, 1)
	c.setLearners(append(slices.Clip(c.Learners), l))
}
