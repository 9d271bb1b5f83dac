package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/protocol/plan"
)

const year = 365 * 24 * time.Hour

// keepingTime is the story of long-lived processes whose clocks all follow one time server, which errs (E1).
// A node leaves its chains, the clocks are corrected, and it returns. Then they jump ahead amid restarts, jump back,
// creep ahead, and are wrong at a start of all nodes.
// No rental may go early throughout, and no doubt may be left once the clocks are right.
func (w *world) keepingTime() {
	w.shape.nodes, w.shape.machines = max(w.shape.nodes, 6), max(w.shape.machines, 6)
	w.shape.thinkTime = time.Second // The story is long, and not about purchases.
	w.dayShift = oneOf(w, 15*time.Second, 48*time.Hour)
	w.boot()
	w.run(w.leases(3))
	w.checkMending()

	former := w.byName[oneOf(w, w.manager.state.Chains[0].View.Members...).Node]
	w.setDrained(former, true)
	w.runUntil(w.leases(mendWithin), func() bool { return !former.isMember() })
	w.correctClocks()
	w.setDrained(former, false)
	w.awaitReturn(former)

	w.jumpAhead()
	oneOf(w, w.jumpBack, w.creepAhead, w.startAhead)()
	w.strayAlone()
	w.calm()
}

// correctClocks slews them if they are nearly right, and otherwise steps them, and tells the cluster so.
func (w *world) correctClocks() {
	if w.dayShift > time.Minute {
		w.shiftClocks(0)
		w.run(w.leases(1))
		w.acceptTime()
	}
	for w.dayShift > 0 {
		w.shiftClocks(w.dayShift - time.Second)
		w.runSure(w.leases(0.5))
	}
	w.runSure(w.leases(1))
}

// awaitReturn has a former member take the place of one that is drained.
func (w *world) awaitReturn(former *node) {
	var drained []*node
	for _, n := range w.nodes {
		if n != former && len(w.nodes)-len(drained) > w.shape.settings.Replicas {
			drained = append(drained, n)
			w.setDrained(n, true)
		}
	}
	for end := w.now + w.leases(mendWithin); w.now < end && !former.isMember(); {
		w.runSure(w.leases(0.2))
	}
	w.reachIf(former.isMember(), FormerMemberReturned)
	w.runSure(w.leases(1))
	for _, n := range drained {
		w.setDrained(n, false)
	}
	w.checkMending()
}

// jumpAhead lasts longer than the right time had, so that waiting would have ended the doubt.
func (w *world) jumpAhead() {
	end := 2*w.now + w.leases(3)
	w.shiftClocks(oneOf(w, 2*longTerm, year))
	w.run(w.leases(0.5))
	w.useRentals()
	for range oneOf(w, 0, 2, 5) {
		// Some members restart together, on disks that have forgotten the jump, but one that has seen it stays.
		members := slices.Clone(w.manager.state.Chains[0].View.Members)
		w.rand.Shuffle(len(members), func(i, j int) { members[i], members[j] = members[j], members[i] })
		for _, m := range members[:min(oneOf(w, 1, 3), len(members)-1)] {
			w.tracef("%s restarts", m.Node)
			w.byName[m.Node].crash()
			w.byName[m.Node].start()
			w.reach(RestartedInDoubt)
		}
		w.run(w.leases(1))
		w.checkMending()
	}
	if w.chance(0.3) {
		w.restartAll(nil)
		if members := w.manager.state.Chains[0].View.Members; len(members) > 1 {
			// One has lost its file, and is the only one to hear a quorum at first.
			forgetful := w.byName[members[0].Node]
			others := slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool { return n == forgetful })
			w.cutBothWays(others, others, w.leases(0.7))
			w.restartAll(forgetful)
		}
	}
	w.run(max(end-w.now, 0))
	w.shiftClocks(0)
	w.run(w.leases(1.5))
	w.runSure(w.leases(4))
}

// restartAll keeps the time that each node has stored, except that of the forgetful one.
func (w *world) restartAll(forgetful *node) {
	w.tracef("every node restarts")
	w.startedInDoubt = true
	for _, n := range w.nodes {
		if n.crash(); n == forgetful {
			n.disk.lastTime = 0
		}
		n.start()
	}
	w.run(w.leases(1))
	w.checkMending()
}

// creepAhead takes steps of which none is a jump, and which add up to more than a long rental.
func (w *world) creepAhead() {
	for w.crept = true; w.dayShift < 2*longTerm; {
		w.shiftClocks(w.dayShift + 9*time.Second)
		w.run(w.leases(0.05))
	}
	w.useRentals()
	w.run(w.leases(3))
	w.shiftClocks(0)
	w.run(w.leases(1.5))
	w.runSure(w.leases(1))
}

// startAhead has the clocks go wrong while all nodes are down. What they have stored is a little behind the true time.
func (w *world) startAhead() {
	w.startedInDoubt = true
	for _, n := range w.nodes {
		n.crash()
		n.disk.lastTime -= min(n.disk.lastTime, 5*time.Minute)
	}
	w.shiftClocks(oneOf(w, 2*longTerm, year))
	for _, n := range w.nodes {
		n.start()
	}
	w.run(w.leases(4))
	w.checkMending()
	w.useRentals()
	w.run(w.leases(4))
	w.shiftClocks(0)
	w.run(w.leases(5))
	w.runSure(w.leases(1))
}

// strayAlone cuts a member off, and then has its clock jump ahead. With nobody to ask, it must keep to its time.
func (w *world) strayAlone() {
	n := w.byName[oneOf(w, w.manager.state.Chains[0].View.Members...).Node]
	others := slices.DeleteFunc(slices.Clone(w.nodes), func(other *node) bool { return other == n })
	w.cutBothWays([]*node{n}, others, w.leases(2))
	w.run(w.leases(1.3))
	w.setClocks([]*node{n}, year)
	w.run(w.leases(0.4))
	if at, doubt := n.day.Read().At(n.time()); (at - doubt.Span).Time().After(epoch.Add(w.now + longTerm)) {
		w.fail(OnTime, "%v would delete by its own clock", n)
	}
	w.setClocks([]*node{n}, 0)
	w.run(w.leases(1))
}

// storeTime is as slow as a real node to store a later time.
func (n *node) storeTime() {
	if last := n.day.Read().Last(n.time()); last != 0 && (last < n.disk.lastTime || last >= n.disk.lastTime+time.Minute) {
		n.disk.lastTime = last
	}
}

// acceptTime gives every node the true time, as the operator's word.
func (w *world) acceptTime() {
	w.tracef("the operator accepts the time")
	for _, n := range w.nodes {
		if n.up {
			n.day.Accept(time.Duration(epoch.Add(w.now).UnixNano()))
		}
	}
}

// useRentals sends writes that could see the rentals' deadlines (E4).
func (w *world) useRentals() {
	for _, o := range w.chains {
		for i, r := range o.rentals {
			steps := fmt.Sprintf("5 REQUIRE GE 0 EXISTS %s 5 REQUIRE GE 0 HLEN %s:rentals", r.name, r.wallet)
			r.submit(&attempt{request: parse(fmt.Sprintf("TXN %s use-%d %s", r.wallet, i, steps)), answered: func([]byte) {}})
		}
	}
}

func (w *world) jumpBack() {
	w.shiftClocks(-oneOf(w, time.Minute, year))
	w.run(w.leases(1.5))
	w.shiftClocks(0)
	w.run(w.leases(1.5))
	w.runSure(w.leases(1))
}

func (w *world) shiftClocks(by time.Duration) {
	w.tracef("every time of day is off by %v", by)
	w.dayShift, w.startedInDoubt = by, w.startedInDoubt && by != 0
}

func (w *world) setDrained(n *node, drained bool) {
	w.tracef("%v is drained: %t", n, drained)
	w.runUntil(resumeWithin, func() bool {
		return w.manager.command(func() ([]plan.Change, error) { return plan.Drain(w.manager.state, n.info.Name, drained) })
	})
}

func (n *node) isMember() bool {
	return slices.ContainsFunc(n.replicas, func(r *replica) bool { return r.logic.View().Index(n.info.Name, r.incarnation) >= 0 })
}

// doubter returns a member that doubts a jump, if there is one.
func (w *world) doubter() *node {
	for _, n := range w.nodes {
		if n.up && n.isMember() && n.day.Read().Jump != 0 {
			return n
		}
	}
	return nil
}

// runSure lets time pass in which no clock jumps.
func (w *world) runSure(d time.Duration) {
	if w.runUntil(d, func() bool { return w.doubter() != nil }) {
		n := w.doubter()
		w.fail(NoIdleDoubt, "%v doubts a jump of %v", n, n.day.Read().Jump)
	}
}

// timeOfDay is what the node's machine shows.
func (n *node) timeOfDay() time.Duration {
	return time.Duration(epoch.Add(n.now + n.dayShift + n.clock.dayOffset).UnixNano())
}

func (r *replica) TimeOfDay() (kv.Timestamp, kv.Doubt) { return r.day.Read().At(r.time()) }
