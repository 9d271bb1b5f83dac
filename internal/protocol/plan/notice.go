package plan

import (
	"slices"

	"github.com/tallow-arcade/picket/internal/model/format"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// This file is M11. Every manager may have been put back to an earlier time, and nothing on their disks can show that.
// So a chain's members and witnesses remember for them: whoever knows of a removal overlaps whoever a later leader
// must hear, and then raises the alarm (M4). journal/notices.md has the argument.

// Notice says that a view which leaves a member out may follow the chain's newest.
type Notice struct {
	// Keeps names members that the view has. It cannot open without the knowledge of each.
	Keeps []string `json:"keeps"`
	// Revision is that of the first record to have this notice.
	Revision uint64 `json:"revision"`
}

// PendingNotices returns the witnesses that are to store this State's history, each with the views that wait for it.
func (o *Observations) PendingNotices(s *State) map[string][]view.Ref {
	pending := map[string][]view.Ref{}
	for _, c := range o.waitingIn(s) {
		if c.Notice == nil {
			continue
		}
		for _, name := range c.witnesses() {
			if !o.hasStored(name, c) && !s.Nodes[name].Lost && knowsNotices(&s.Settings, o.nodes[name]) {
				pending[name] = append(pending[name], c.View.Ref())
			}
		}
	}
	return pending
}

// knowsNotices reports whether a node is sure to run a release that stores them. They do not wait for
// `picket upgrade`, since nothing else guards against forgetful managers. A manager of format 10 ignores them.
func knowsNotices(s *view.Settings, h *heard) bool {
	return s.Format >= format.Eleven || h != nil && h.report.Formats.Newest >= format.Eleven
}

// HearStored records that a witness has the history of this State on its disk.
func (o *Observations) HearStored(witness string, s *State) {
	if last := o.stored[witness]; last == nil || last.Version < s.Version {
		o.stored[witness], o.idle = s, false
	}
}

// hasStored reports whether the witness has stored a map with the chain's notice, or a later one.
func (a *arbitration) hasStored(witness string, c *Chain) bool {
	s, id := a.stored[witness], int(c.View.Chain)
	return s != nil && id < len(s.Chains) && s.Chains[id].Revision >= c.Notice.Revision
}

// witnesses returns those of every view that may be in use.
func (c *Chain) witnesses() []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(c.View.Arbiters.Witnesses, c.Outgoing.Witnesses))))
}

// lacking returns the witnesses that do not count, or nil if enough do beside so many members. Most witnesses are
// enough, and so is half of them with most of the members. Any two such sets have a node in common.
func (c *draft) lacking(members int, counts func(witness *node) bool) []string {
	mostMembers := 2*members > max(len(c.members), c.binding().Replicas)
	for _, arbiters := range [...]view.Arbiters{c.View.Arbiters, c.Outgoing} {
		witnesses := without(arbiters.Witnesses, func(name string) bool { return c.byName[name] == nil || c.byName[name].Lost })
		lack := without(witnesses, func(name string) bool { return counts(c.byName[name]) })
		if len(lack) > 0 && 2*len(lack) >= len(witnesses) && !(mostMembers && 2*len(lack) == len(witnesses)) {
			return lack
		}
	}
	return nil
}

// hasReported reports whether this leader has checked what the node knows (M4).
func (n *node) hasReported() bool { return n.heard != nil }

// hasSpoken reports whether this leader has heard that very incarnation. Its node may have restarted since it was
// left out of a view, and then knows nothing of that view, even before it shows that the member has gone.
func (m *member) hasSpoken() bool { return m.word != nil && m.word.Incarnation == m.Incarnation }

// mayKnowMore returns the nodes that this leader has yet to hear before it may give the chain a view.
// A view that the managers have forgotten would otherwise share its number with the new one.
func (c *draft) mayKnowMore() []string {
	heard := c.those(func(m *member) bool { return m.node.hasReported() })
	unheard := c.running() &^ heard
	switch {
	case unheard == 0 || c.bootstrapping():
		return nil
	case len(c.mayHaveGoneOn()) > 0:
		return c.mayHaveGoneOn()
	case c.running()&c.those((*member).hasSpoken) == 0: // A view that leaves out only members which have stopped has no notice.
		return c.names(unheard)
	}
	return c.lacking(heard.size(), (*node).hasReported)
}

// mayHaveGoneOn returns the members that the chain's notice keeps, if none of them has told this leader what became of it.
// The witnesses cannot tell, since they may remember no more than the notice.
func (c *draft) mayHaveGoneOn() []string {
	if c.Notice == nil || slices.ContainsFunc(c.Notice.Keeps, func(name string) bool { return c.byName[name].hasReported() }) {
		return nil
	}
	return without(c.Notice.Keeps, func(name string) bool { return c.byName[name].Lost })
}

// leavesOutRival reports whether next leaves out a member with which forgetful managers could carry the chain on.
// That is one which may still run, or under C8 any that has a disk.
func (c *draft) leavesOutRival(next *view.View) bool {
	return slices.ContainsFunc(c.members, func(m member) bool {
		return !m.gone && next.Index(m.Node, m.Incarnation) < 0 || c.settings.RestartFromMost && !m.node.Lost && !next.Names(m.Node)
	})
}

// awaitsNotice reports whether a view that keeps these nodes has to wait for the witnesses, and stores the notice
// that they are to remember. So many of the nodes have been in every view that may be in use.
func (c *draft) awaitsNotice(keeps []string, constant int) bool {
	runsEarlierRelease := func(name string) bool {
		n := c.byName[name]
		return n != nil && !n.Lost && n.hasReported() && !knowsNotices(&c.settings, n.heard)
	}
	if witnesses := c.witnesses(); len(witnesses) == 0 || slices.ContainsFunc(witnesses, runsEarlierRelease) {
		return false
	}
	c.wantsNotice = true
	if len(c.mayHaveGoneOn()) > 0 {
		return true
	}
	if c.Notice == nil || slices.ContainsFunc(c.Notice.Keeps, func(name string) bool { return !slices.Contains(keeps, name) }) {
		c.Notice, c.changed = &Notice{Keeps: keeps, Revision: c.Revision + 1}, true
		return true
	}
	return len(c.lacking(constant, c.remembers)) > 0
}

func (c *draft) remembers(witness *node) bool {
	return witness.hasReported() && c.arbitration.hasStored(witness.Name, &c.Chain)
}

// withdrawNotice ends a round. A notice that stayed for no reason would make a later leader wait for its members.
func (c *draft) withdrawNotice() {
	if c.Notice != nil && !c.wantsNotice && len(c.heldBackBy) == 0 {
		c.Notice, c.changed = nil, true
	}
}

// awaitedForNotice returns the nodes that the chain waits for by this rule, and that are away.
func (c *draft) awaitedForNotice() []string {
	awaited := c.heldBackBy
	if len(awaited) == 0 && c.Notice != nil {
		kept := c.named(c.Notice.Keeps).size()
		awaited = c.lacking(kept, func(witness *node) bool { return !witness.away || c.remembers(witness) })
	}
	return without(awaited, func(name string) bool { return !c.byName[name].away })
}

// slowToStore returns the witnesses that report, and yet hold up the notice of a member that has long been away.
func (c *draft) slowToStore() []string {
	if c.Notice == nil || c.those(func(m *member) bool { return m.node.away })&^c.named(c.Notice.Keeps) == 0 {
		return nil
	}
	return without(c.lacking(c.named(c.Notice.Keeps).size(), c.remembers), func(name string) bool { return c.byName[name].away })
}

func (c *draft) diagnoseNotice() Diagnosis {
	awaited := c.awaitedForNotice()
	return Diagnosis{Health: Down, Problem: "a member has failed, and the rest cannot take over until more of the chain's members and witnesses answer",
		WaitingFor: awaited, Remedy: startOrDeclareLost(awaited)}
}
