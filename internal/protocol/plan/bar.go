package plan

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/protocol/arbiter"
)

// This file is V7. A member may hold its lease without the promises of up to two of its
// mates (L5), so L3 no longer fences it if the next view keeps only those two. Before the
// manager issues such a view it stores a bar, has the arbiters take it up, and waits
// until too few of them are bound by a promise for anyone to hold a lease by L5.

// lostPromisesEnd is how long after it was declared lost a witness's promises may still be held.
// The tenth is for the rates of the clocks. Safety rests on this, unlike the times in limits.go.
const lostPromisesEnd leases = 1.1

// arbitration is what one leader knows of the arbiters.
type arbitration struct {
	witnesses    []string
	released     map[string]map[view.ChainID]view.Number
	declaredLost map[string]time.Time
	stored       map[string]*State // by witness; see HearStored
	waiting      []*Chain          // those of listed that have a bar or a notice on their newest view
	listed       *State
}

// Appoint names the present witnesses (M3), from whom new views take their arbiters.
func (o *Observations) Appoint(witnesses []string) {
	if !slices.Equal(o.witnesses, witnesses) {
		o.news()
	}
	o.witnesses = witnesses
}

// HearReleased records a witness's answer to [Observations.PendingBars].
func (o *Observations) HearReleased(by string, views []view.Ref) {
	if o.released[by] == nil {
		o.released[by] = map[view.ChainID]view.Number{}
	}
	for _, v := range views {
		o.released[by][v.Chain] = max(o.released[by][v.Chain], v.Number)
		o.idle = false
	}
}

// PendingBars returns the bars that a takeover is waiting for, by the witness that has yet to release them.
func (o *Observations) PendingBars(s *State) map[string][]view.Ref {
	pending := map[string][]view.Ref{}
	for _, c := range o.waitingIn(s) {
		for _, name := range c.witnesses() {
			if c.barred() && o.released[name][c.View.Chain] < c.Bar {
				pending[name] = append(pending[name], c.View.Ref())
			}
		}
	}
	return pending
}

func (a *arbitration) waitingIn(s *State) []*Chain {
	if a.listed != s {
		a.listed, a.waiting = s, without(s.Chains, func(c *Chain) bool { return !c.barred() && c.Notice == nil })
	}
	return a.waiting
}

// Brief returns what an arbiter starts from (L6), given the newest map that its process has
// ever known. The caller must have confirmed its majority since the arbiter asked.
func (s *State) Brief(who view.Arbiter, knows view.History) (arbiter.Briefing, error) {
	switch ours := s.History(); {
	case !s.Initialized():
		return arbiter.Briefing{}, errors.New("these managers know no cluster yet")
	case s.Forgotten != "" || knows.Ahead(ours) || knows.Forked(ours):
		return arbiter.Briefing{}, errors.New("these managers may have forgotten a bar")
	case !who.Manager && s.Nodes[who.Name].Lost:
		return arbiter.Briefing{}, fmt.Errorf("node %s counts as lost, and so as one that promises nothing", who.Name)
	}
	briefing := arbiter.Briefing{Settings: s.Settings}
	for _, c := range s.Chains {
		briefing.Bars = append(briefing.Bars, c.Bar)
	}
	return briefing, nil
}

// barred reports whether the newest view is itself barred.
func (c *Chain) barred() bool { return c.Bar > 0 && c.Bar == c.View.Number }

// chooseArbiters names no manager, since all of them may forget a bar together (M11).
func (p *planner) chooseArbiters() (a view.Arbiters) {
	for _, name := range p.arbitration.witnesses {
		if n := p.byName[name]; n != nil && !n.Lost {
			a.Witnesses = append(a.Witnesses, name)
		}
	}
	return a
}

// nameArbiters changes the arbiters only after a view that has opened,
// so that the views which may be in use never have more than two sets between them.
func (c *draft) nameArbiters(next *view.View) {
	if next.Arbiters = c.View.Arbiters; c.open() && !next.Provisional && !c.arbiters.Equal(next.Arbiters) {
		c.Outgoing, next.Arbiters = next.Arbiters, c.arbiters
	}
}

// renewArbiters issues a view of the same members, if the present one
// names arbiters that have been replaced, or has a bar that is no longer needed.
func (c *draft) renewArbiters() {
	switch {
	case c.barred():
		c.issue(c.everyone(), nil, "a takeover was called off")
	case !c.arbiters.Equal(c.View.Arbiters):
		c.issue(c.everyone(), nil, "the witnesses changed")
	}
}

// awaitsBar reports whether the next view has to wait, and if so stores the bar that it waits for.
func (c *draft) awaitsBar(keep group, next *view.View) bool {
	if (keep&c.proven()).size() >= c.binding().Quorum() || !c.leavesOutRunning(next) {
		return false
	}
	if c.leaseRuledOut(c.View.Arbiters) && c.leaseRuledOut(c.Outgoing) {
		return false
	}
	c.bar()
	return true
}

func (c *draft) bar() {
	if !c.barred() {
		c.Bar, c.changed = c.View.Number, true
	}
}

// leavesOutRunning reports whether next leaves out a member that may still run, of any view from Opened onward.
func (c *draft) leavesOutRunning(next *view.View) bool {
	for _, m := range c.among(c.running()) {
		if next.Index(m.Node, m.Incarnation) < 0 {
			return true
		}
	}
	return slices.ContainsFunc(c.Former, func(f Former) bool {
		n := c.byName[f.Node]
		t := c.lastWordOf(n)
		return !n.Lost && (t == nil || t.View <= f.Until)
	})
}

// leaseRuledOut reports whether these arbiters can give no lease by L5 in any view so far.
func (c *draft) leaseRuledOut(a view.Arbiters) bool { return 2*len(c.bound(a)) <= len(a.Witnesses) }

// bound returns the witnesses that may still be bound by a promise, or may yet make one.
func (c *draft) bound(a view.Arbiters) []string {
	released := func(name string) bool {
		return c.barred() && c.arbitration.released[name][c.View.Chain] >= c.View.Number
	}
	return without(a.Witnesses, func(name string) bool { return released(name) || c.longLost(name) })
}

// longLost reports whether a witness has been off for so long that its promises are over. It gets
// no briefing while it is lost, and one that it gets afterwards has every bar that was stored by then.
func (c *draft) longLost(name string) bool {
	n := c.byName[name]
	lostFor := min(c.leading, c.now.Sub(c.arbitration.declaredLost[name]))
	return c.barred() && n != nil && n.Lost && lostFor >= lostPromisesEnd.of(c.settings.LongestLease())
}

// diagnoseBar is for a chain whose takeover waits for its arbiters.
func (c *draft) diagnoseBar() Diagnosis {
	arbiters := c.View.Arbiters
	if c.leaseRuledOut(arbiters) {
		arbiters = c.Outgoing
	}
	away := without(c.bound(arbiters), func(name string) bool { return !c.byName[name].away })
	if len(away) == 0 || !c.passed(c.changedAt, awayAfter) {
		return Diagnosis{Health: Changing, Problem: "most of its members have failed, and the rest are about to take over"}
	}
	return Diagnosis{Health: Down, Problem: "most of its members have failed, and the rest cannot take over until more witnesses answer",
		WaitingFor: away, Remedy: startOrDeclareLost(away)}
}
