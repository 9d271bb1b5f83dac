package sim

import (
	"slices"
	"time"

	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/protocol/chain"
	"github.com/tallow-arcade/picket/internal/protocol/plan"
)

// pledge is the truth about one node's or manager's promises for one chain, over all of its lives.
type pledge struct {
	heldUntil time.Duration // until when a member may count its last promise
	released  view.Number   // the newest view for which a takeover has counted on it
	asMember  time.Duration // like heldUntil, for those that it made as a replica and not as an arbiter
}

func (o *oracle) pledgeOf(a *node) *pledge {
	if o.pledges[a] == nil {
		o.pledges[a] = &pledge{}
	}
	return o.pledges[a]
}

// storedBar is the chain's bar as the managers now have it.
func (o *oracle) storedBar() view.Number {
	if s := o.manager.state; s.Initialized() {
		return s.Chains[o.id].Bar
	}
	return 0
}

// forgetBars follows a rebuild, or a leader's going on from an earlier state, which is past what M3 can prevent.
// Only then are arbiters let off a bar that the managers lack. The members still must not read (checkFenced).
func (w *world) forgetBars() {
	for _, o := range w.chains {
		for _, p := range o.pledges {
			p.released = min(p.released, o.storedBar())
		}
	}
}

// checkPromise, checkPromisee and checkRelease are L6.
func (o *oracle) checkPromise(a *node, number view.Number, lease time.Duration) {
	p := o.pledgeOf(a)
	if number <= p.released {
		o.fail(BarHolds, "%v promises for view %d of chain %d, after it released view %d", a, number, o.id, p.released)
	}
	p.heldUntil = max(p.heldUntil, o.now+lease*98/100) // L less 1/32, on the slowest clock
}

func (r *replica) checkPromisee(a *node, number view.Number) {
	if known := a.newestView(r.oracle.id); known.Number > number && !slices.Contains(known.Nodes(), r.info.Name) {
		r.fail(BarHolds, "%v promises for view %d to %v, though it knows %v", a, number, r, known)
	}
}

func (o *oracle) checkRelease(a *node, number view.Number) {
	p := o.pledgeOf(a)
	if o.now < p.heldUntil && number > p.released {
		o.fail(BarHolds, "%v releases view %d of chain %d, %v before its promise ends", a, number, o.id, p.heldUntil-o.now)
	}
	p.released = max(p.released, min(number, o.storedBar()))
}

func (n *node) checkBriefing(known *plan.State) {
	if n.manager.state.Nodes[n.info.Name].Lost {
		n.fail(BarHolds, "%v is briefed while takeovers count it as lost", n)
	}
	if g := n.group; g != nil && !g.rebuilt && known != nil && !g.descends(n.manager.state, known) {
		n.fail(BarHolds, "%v is briefed by a leader that has forgotten what it knows", n)
	}
}

// checkTakeover is V7, judged by what the left-out members could do and not by what the planner
// knows: each must either need the promise of a member that stays, or be unable to win the arbiters.
func (o *oracle) checkTakeover(before *plan.State, is *plan.Chain) {
	next := &is.View
	if len(next.Members) == 0 {
		if !is.Retired { // A retired chain has no slot that a lease could serve.
			o.fail(TakeoverWaits, "%v leaves out every member of a chain that has not retired", next)
		}
		return
	}
	for _, r := range o.replicas {
		v := r.logic.View()
		if r.place() < 0 || v.Number < o.current.Number || v.Number >= next.Number || next.Index(r.info.Name, r.incarnation) >= 0 {
			continue
		}
		stay := 0
		for _, m := range v.Members {
			// Under C8 a restarted node stays too: it assumes the promises of its earlier run, as checkOpening sees.
			if next.Index(m.Node, m.Incarnation) >= 0 || o.shape.settings.RestartFromMost && next.Names(m.Node) {
				stay++
			}
		}
		if 2*stay >= o.sizesOf(v).Replicas || len(v.Arbiters.Witnesses) == 0 {
			continue
		}
		if 2*o.willing(before, v.Arbiters.Witnesses, v) > len(v.Arbiters.Witnesses) {
			o.fail(TakeoverWaits, "%v could still get a lease in view %d as %v is issued", r, v.Number, next)
		}
		o.reach(TakeoverBarred)
		o.reachIf(len(v.Arbiters.Witnesses) > 2*(o.sizesOf(v).Replicas-1), TakeoverInLargeCluster)
		o.reachIf(!v.Arbiters.Equal(next.Arbiters), TakeoverAmidNewWitnesses)
	}
}

// willing counts the arbiters that have a promise to keep, or could still make one for the view.
func (o *oracle) willing(s *plan.State, names []string, v *view.View) (count int) {
	for _, name := range names {
		a := o.byName[name]
		p := o.pledgeOf(a)
		lost := s.Nodes[name].Lost && a.arbiter == nil && o.now >= p.heldUntil
		if p.released < v.Number && !lost {
			count++
		}
	}
	return count
}

// mayRead reports whether the replica would answer a read of a clean key now.
func (r *replica) mayRead() bool {
	ticket, _ := r.logic.Gate().Admit(nil, chain.JustNow)
	return ticket != 0 && r.logic.Gate().Confirm(r.time(), ticket)
}

// checkFenced is L3 again, for a lease that is taken up after a view without this member has opened.
func (o *oracle) checkFenced(r *replica) {
	status := r.logic.Status(r.time())
	if status.Lease && o.leavesOut(r) && r.logic.View().Number < o.current.Number {
		o.fail(LeaseFences, "%v takes up a lease on view %d although view %d is open", r, status.View, o.current.Number)
	}
}

// checkReadsGoOn plays the moment on a cluster at rest. One or two nodes die along with the
// managers, and the other members must hold their leases for as long as that lasts.
func (w *world) checkReadsGoOn() {
	w.manager.loseMajority()
	for range 1 + w.rand.IntN(2) {
		if n := oneOf(w, w.nodes...); n.up {
			w.tracef("%v dies along with the majority", n)
			n.crash()
		}
	}
	w.run(w.leases(1.5))
	for end := w.now + w.leases(4); w.now < end; w.run(20 * ms) {
		for _, o := range w.chains {
			o.checkLeasesHeld()
		}
	}
	w.manager.elect()
	w.checkResumption()
}

func (o *oracle) checkLeasesHeld() {
	// The witnesses are those that are appointed, and not the view's, which must have followed them.
	witnesses := slices.DeleteFunc(slices.Clone(o.panel.witnesses), func(name string) bool { return o.manager.state.Nodes[name].Lost })
	dead := slices.DeleteFunc(slices.Clone(witnesses), func(name string) bool { return o.byName[name].up })
	silent := slices.DeleteFunc(o.current.Nodes(), func(name string) bool { return o.byName[name].up })
	if 2*len(dead) >= len(witnesses) || 2*len(silent) >= o.shape.settings.Replicas {
		return
	}
	for _, r := range o.replicas {
		if !o.leavesOut(r) && !r.mayRead() {
			o.fail(ReadsGoOn, "%v has no lease, with %v silent", r, silent)
		}
	}
	o.reachIf(len(silent) >= o.shape.settings.MinReplicas, ReadWithoutMembers)
}
