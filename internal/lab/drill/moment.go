package drill

import (
	"fmt"
	"slices"
	"time"

	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/history"
	"github.com/tallow-arcade/picket/internal/net/control"
)

var moment = Drill{
	Name:    "moment",
	Summary: "The manager loses its majority while at least 30 of 400 chains are half told of a new view",
	nodes:   8, // A node is then the head of 50 chains, the tail of 50, and not in 150.
	chains:  400,
	script: func(r *run) {
		r.stockShelf()
		r.settle()
		duringRemoval(r)
		for _, act := range []func(*run){duringJoin, withDeposedHeadAlive, beforeRemoval, beforeAnyView, withOutsiderTold, amidEveningOut} {
			r.awaitEven()
			act(r)
		}
	},
}

// duringRemoval is the moment itself: the majority goes while a dead node is being taken out.
func duringRemoval(r *run) {
	victim := r.nodeInEveryPlace()
	o := r.planOutage("a removal", victim)
	o.beginHalfTold(func() { r.kill(victim) }, o.removed)
	o.endure()
	o.end(o.dead...)
	r.awaitWhole()
	r.start(victim)
}

// duringJoin catches a returning node as it joins its chains again.
func duringJoin(r *run) {
	victim := r.anyNode()
	o := r.planOutage("a join")
	// A learner may not join until it hears every member, so this holds it at the door.
	others := r.nodes().without(victim)
	r.kill(victim)
	r.setLanes(others, group{victim}, blocked)
	r.start(victim)
	learning := r.await(victim.Name+" to be a learner", func(s *control.Status) bool {
		return len(chainsWhere(s, func(c control.ChainStatus) bool { return slices.Contains(c.Learners, victim.Name) })) >= 2*leastHalfTold
	})
	r.sleep(1) // L3's wait after a start
	o.beginHalfTold(func() { r.setLanes(others, group{victim}, open) }, func(c control.ChainStatus) bool {
		return !slices.Contains(learning.Chains[c.ID].Members, victim.Name) && slices.Contains(c.Members, victim.Name)
	})
	o.endure()
	o.endBare()
}

// withDeposedHeadAlive has the failed node run on, cut off from all but its
// clients, in the belief that it is still the head of its chains.
func withDeposedHeadAlive(r *run) {
	victim := r.nodeInEveryPlace()
	o := r.planOutage("a removal of a node that runs on", victim)
	var isolated history.Time
	o.beginHalfTold(func() { r.isolate(victim); isolated = history.Now() }, o.removed)
	o.endure()
	o.endBare()
	r.expectFenced(victim, isolated)
	o.expectStrayWrites(victim, isolated)
	r.heal()
}

// withOutsiderTold lets just one node hear of the new views, and no manager speak again.
// The chains that it is not in can learn of theirs only because it passes them on (V3).
func withOutsiderTold(r *run) {
	victim := r.anyNode()
	o := r.planOutage("a removal that one node heard of", victim)
	live := r.shuffled(r.nodes().without(victim))
	told := live[0]
	r.withholdMaps(live)
	r.kill(victim)
	issued := r.await("the new views", func(s *control.Status) bool {
		return len(chainsWhere(s, func(c control.ChainStatus) bool { return slices.Contains(c.Members, victim.Name) })) == 0
	})
	outside := chainsWhere(issued, func(c control.ChainStatus) bool { return o.removed(c) && !slices.Contains(c.Members, told.Name) })
	r.claim(history.Tested, "the node that was told is outside some of the changed chains").Case(len(outside) > 0, "it is in all")
	knowsAll := func(nodes group) error {
		for p, sights := range r.census(nodes) {
			for id, members := range outside {
				if (p == told || slices.Contains(members, p.Name)) && (sights[id] == nil || sights[id].View < issued.Chains[id].View) {
					return fmt.Errorf("%s has not heard about chain %d", p.Name, id)
				}
			}
		}
		return nil
	}
	r.setLanes(r.managers(), group{told}, open)
	r.poll("one node to be told", 10*time.Millisecond, func() error { return knowsAll(group{told}) })
	r.setLanes(r.managers(), live.without(told), blocked)
	o.begin()
	err := knowsAll(live)
	for ; err != nil && r.untilOver(o.since, resumePromise) > 0; err = knowsAll(live) {
		r.wait(100 * time.Millisecond)
	}
	o.figure(o.heading("the other chains had their views"), "%d, after %v", len(outside), history.Now().Sub(o.since).Round(100*time.Millisecond))
	r.claim(history.Frozen, "a node passes on the views of chains that it is not in").Case(err == nil, "%v", err)
	r.heal()
	o.end(o.dead...)
	r.start(victim)
}

func (o *outage) removed(c control.ChainStatus) bool {
	return o.failed.anyIn(o.before.Chains[c.ID].Members) && !o.failed.anyIn(c.Members)
}

func (o *outage) expectStrayWrites(deposed *cluster.Process, since history.Time) {
	headed := chainsWhere(o.before, func(c control.ChainStatus) bool { return c.Members[0] == deposed.Name })
	sent := 0
	for op := range o.opsSince(since) {
		if op.Kind == history.Write && o.owedBy(headed, op) && op.Outcome != history.Unsent {
			sent++
		}
	}
	o.figure(o.heading("writes sent to the deposed heads"), "%d, on %d chains", sent, len(headed))
	o.claim(history.Tested, "clients kept writing to the deposed heads").Case(sent >= len(headed) && sent > 0, "only %d writes", sent)
}
