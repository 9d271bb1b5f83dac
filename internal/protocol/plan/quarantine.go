package plan

import (
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/tallow-arcade/picket/internal/model/view"
)

// Standing is what the managers hold against a node (M6). Most nodes have none.
type Standing struct {
	// A Quarantined node leaves every chain that can spare it, and joins none.
	// It stays on as a learner, whose reports show whether it is steady again.
	Quarantined bool `json:"quarantined,omitempty"`
	// Aside says that it was last quarantined on its own word that it was late, and why (A2).
	Aside view.Cause `json:"aside,omitempty"`
	// Since is when it was last quarantined or released.
	Since time.Time `json:"since,omitzero"`
	// Served is how long it had been steady at ServedAt. That is stored once a lease,
	// so that a change of leader does not begin a long term again (M1).
	Served   time.Duration `json:"served,omitempty"`
	ServedAt time.Time     `json:"served_at,omitzero"`
	// Strikes counts its quarantines, until it has gone long enough without one.
	Strikes int `json:"strikes,omitempty"`
	// Fault and Evidence say why it was last quarantined, and Process which of its runs was.
	Fault    Fault  `json:"fault,omitempty"`
	Evidence string `json:"evidence,omitempty"`
	Process  uint64 `json:"process,omitempty"`
	// Overdue is when a chain last gave up on it as a learner, or began to leave it for lack of room.
	Overdue time.Time `json:"overdue,omitzero"`
}

func (p *planner) quarantine(n *node, fault Fault, evidence string) {
	n.Strikes = min(p.strikes(n)+1, maxStrikes)
	n.Quarantined, n.Since, n.Fault, n.Evidence, n.Process = true, p.now, fault, evidence, 0
	n.Served, n.ServedAt, n.Aside = 0, p.now, ""
	if n.heard != nil {
		n.Process = n.heard.report.Process
	}
}

func (p *planner) strikes(n *node) int {
	if !n.Quarantined && p.passed(n.Since, forgiveAfter) {
		return 0
	}
	return n.Strikes
}

// review releases a quarantined node that has been steady for its whole term. On a noisy
// network or an overloaded cluster no node ever is, and one after another would be lost. So
// after a long stay it is tried again in any case, unless something is wrong at this moment.
func (p *planner) review(n *node) {
	if !n.present || n.blamed || n.hung || !p.passed(p.lastLoss(n), 1) {
		return
	}
	switch steady, term := p.steadyFor(n), p.term(n); {
	case p.exceeds(steady, term) || steady > 0 && p.passed(n.Since, longestStay*term):
		n.Quarantined, n.Since = false, p.now
	case steady < n.Served || p.exceeds(steady-n.Served, 1):
		n.Served, n.ServedAt = steady, n.heard.at
	}
}

// term is how long the node must be steady. It doubles with each strike.
func (p *planner) term(n *node) leases {
	strikes := n.Strikes
	if n.heard != nil && n.heard.report.Process != n.Process {
		strikes -= freeCrashes // A restart explains a silence, and cures much else.
	}
	if strikes <= 0 {
		return 0
	}
	term := leases(int(1) << (strikes - 1))
	if n.Aside != view.StalledDisk { // Only a stall is over when it ends.
		term *= firstTerm
	}
	if p.outstayed(n) {
		term = max(term, asideGrace)
	}
	if !atLeast(p.settings.Replicas, p.nodes, func(o *node) bool { return o.usable() && !o.Quarantined }) {
		return min(term, neededTerm)
	}
	return term
}

// steadyFor is how long the node has been seen to run without a stall, without a complaint of its own, and
// without losing packets to or from a sound node. A bad link or a slow disk shows even while it is only a learner.
func (p *planner) steadyFor(n *node) time.Duration {
	if n.heard == nil {
		return 0
	}
	faltered := later(later(n.heard.stalledAt, n.heard.lateAt), p.lastLoss(n))
	for _, t := range n.heard.replicas {
		// A chain that is broken anyway gives anyone cause to complain.
		if t.complainedAt.After(faltered) && (p.chain(t.Chain) == nil || !p.chain(t.Chain).disputed()) {
			faltered = t.complainedAt
		}
	}
	served, since := n.Served, p.local(n.ServedAt)
	if faltered.After(since) {
		served, since = 0, faltered
	}
	return served + max(n.heard.at.Sub(later(since, n.heard.startedAt)), 0)
}

// lastLoss is when packets were last being lost between the node and a sound one, in either direction.
func (p *planner) lastLoss(n *node) (last time.Time) {
	for _, o := range p.nodes {
		if !o.Quarantined && !o.troubled && (n.hasLost || o.hasLost) {
			last = later(last, later(o.episode(n, Lossy).ended, n.episode(o, Lossy).ended))
		}
	}
	return last
}

// suspect nodes are the last choice for a repair, and no choice for a move. They
// hold the least, since their chains have left them, and would otherwise come first.
func (p *planner) suspect(n *node) bool {
	return n.Quarantined || n.blamed || p.onProbation(n) || !n.Overdue.IsZero() && !p.passed(n.Overdue, overdueFor)
}

// onProbation reports whether the node was released too lately to be filled again. It may well relapse under the load.
func (p *planner) onProbation(n *node) bool {
	strikes := p.strikes(n)
	return p.large && strikes > 0 && !p.passed(n.Since, steadyAfter*leases(int(1)<<(strikes-1)))
}

func (c *draft) quarantined() group {
	return c.those(func(m *member) bool { return m.node.Quarantined })
}

// keepsOut reports whether the node may not join. A chain that is dangerously short takes anyone.
func (c *draft) keepsOut(n *node) bool { return n.Quarantined && len(c.members) >= c.safeSize() }

// removeQuarantined carries out M6, if enough members remain and nothing is wrong with them.
func (c *draft) removeQuarantined() bool {
	going := c.quarantined() &^ c.spared()
	keep := c.everyone() &^ going
	if keep == c.everyone() || c.running() != c.everyone() || keep.size() < c.safeSize() || keep&c.present() == 0 || !c.mayKeep(keep) {
		return false
	}
	accused, _ := c.silences()
	for i := range c.members {
		// A quarantined member's word counts only against those that the leader misses too.
		if doubted := accused[i] & keep; keep.has(i) && doubted != 0 || doubted&^c.reporting() != 0 {
			return false
		}
	}
	var reasons []string
	for _, fault := range faults {
		if g := c.those(func(m *member) bool { return m.node.Fault == fault }) & going; g != 0 {
			reasons = append(reasons, c.list(g)+" "+string(fault))
		}
	}
	c.issue(keep, nil, strings.Join(reasons, "; "))
	return true
}

// noteHungDisks tells a disk that is gone from one that is slow.
func (p *planner) noteHungDisks() {
	limit := hungAfter
	if p.large {
		limit = slowForLarge
	}
	for _, n := range p.nodes {
		n.hung = n.reached && n.heard.report.DiskStall >= max(limit.of(p.settings.Lease), minHang)
	}
}

func (c *draft) hung() group { return c.those(func(m *member) bool { return m.node.hung }) }

func (c *draft) hungInWrites() group {
	return c.those(func(m *member) bool { return m.node.hung && !m.node.heard.report.StallsInReads })
}

// removeHung takes out the members whose disks hang, however few are left, since nothing commits without them.
// If others' disks have lately stalled too, they may all be returning one after another, and it waits.
func (c *draft) removeHung() bool {
	hung := c.hung()
	if hung == 0 {
		return false
	}
	keep := c.running() &^ hung
	sound := c.alive() & c.those(func(m *member) bool { return m.node.reached && c.now.Sub(m.node.heard.diskStallAt) >= minHang })
	if keep == 0 || keep&^sound != 0 || !c.mayKeep(keep) {
		return false
	}
	c.issue(keep, nil, c.list(hung)+" had a disk that hung")
	return true
}

// Quarantine describes a quarantined node, for `picket status`.
type Quarantine struct {
	Reason  string
	Aside   view.Cause // see Standing
	Strikes int
	// It is released once it has been steady for its term.
	Steady time.Duration
	Term   time.Duration
}

// Quarantines returns the quarantined nodes that still run. Of one that is down, that says it all.
func Quarantines(s *State, seen *Observations, now time.Time) map[string]*Quarantine {
	all := map[string]*Quarantine{}
	if !slices.ContainsFunc(slices.Collect(maps.Values(s.Standings)), func(s Standing) bool { return s.Quarantined }) {
		return all
	}
	p := survey(s, seen, now)
	for _, n := range p.nodes {
		if n.Quarantined && n.heard != nil && n.connected {
			all[n.Name] = &Quarantine{n.Evidence, n.Aside, n.Strikes, p.steadyFor(n), p.term(n).of(p.settings.Lease)}
		}
	}
	return all
}
