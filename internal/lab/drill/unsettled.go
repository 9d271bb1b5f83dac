package drill

import (
	"fmt"
	"slices"
	"time"

	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/history"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/control"
)

// amidEveningOut is the moment's outage in a cluster that has not settled. Heads have just been moved to the ends of their
// chains when the majority goes and a member dies, so those views never open. Their markers must hold up no read.
func amidEveningOut(r *run) {
	// A node that returns heads no chain. No node hears of the moves that follow, so none can open too soon.
	returning := r.anyNode()
	r.kill(returning)
	r.awaitRemoval(returning)
	r.start(returning)
	r.await(returning.Name+" to rejoin some chains", func(s *control.Status) bool {
		const several = 5
		return len(chainsWhere(s, func(c control.ChainStatus) bool {
			return c.Open && len(c.Members) == r.settings.Replicas && len(c.Learners) == 0 && slices.Index(c.Members, returning.Name) > 0
		})) >= several
	})
	r.setLanes(r.managers(), r.nodes(), withheld)
	o := r.planOutage("a death amid moves of heads")
	r.sleep(2.5) // The planner leaves a chain alone for two leases after a join.
	r.await("a head to be moved", func(s *control.Status) bool { return len(o.headsMoved(s)) > 0 })
	o.dead = r.managers().without(r.leader())
	o.begin()
	frozen, err := r.askStatus()
	r.must(err)

	moved := o.headsMoved(frozen)
	victim := slices.MaxFunc(r.shuffled(r.nodes().without(returning)), func(a, b *cluster.Process) int { return moved.with(a) - moved.with(b) })
	o.failed = group{victim}
	live, heard := r.nodes().without(victim), r.census(o.failed)[victim]
	r.kill(victim)
	r.waitOut(r.leases(1)) // By then its chains log no more writes.

	// Only a write can be uncommitted until the nodes hear of the new views. Afterwards a marker could be too.
	mayBeInDoubt := chainsWhere(frozen, func(c control.ChainStatus) bool {
		return o.failed.anyIn(c.Members) && (!c.Open || c.Members[len(c.Members)-1] == victim.Name)
	})
	inDoubt := o.withUncommitted(live, mayBeInDoubt)
	for id := range mayBeInDoubt {
		if was := heard[id]; was == nil || !slices.Contains([]string{"head", "middle", "tail"}, was.Role) {
			inDoubt[id] = true // It was about to join, so the chain takes writes until it hears of that.
		}
	}
	r.setLanes(r.managers(), r.nodes(), open)
	r.poll("the nodes to hear of the moves", 50*time.Millisecond, func() error {
		known := r.census(live)
		for id := range moved {
			if known.newest(id) < frozen.Chains[id].View {
				return fmt.Errorf("none has heard about chain %d", id)
			}
		}
		return nil
	})
	r.note("the nodes have heard of %d moves of heads, of which %d cannot end", len(moved), moved.with(victim))
	r.waitOut(r.leases(spreadLeases))
	o.expectShelfServed(live, frozen, inDoubt)

	onlyMarker := 0
	for id, members := range moved {
		if o.failed.anyIn(members) && !inDoubt[id] {
			onlyMarker++
		}
	}
	o.figure(o.heading("chains whose move was cut short"), "%d, of which %d had no write in doubt", moved.with(victim), onlyMarker)
	o.claim(history.Tested, "a member died amid a head's move").Case(moved.with(victim) > 0, "%s is in none of %v", victim.Name, moved)
	o.end(o.dead...)
	o.start(victim)
}

// headsMoved returns the chains whose head has gone to the end since the outage was planned, in a view that has not opened.
func (o *outage) headsMoved(now *control.Status) chains {
	return chainsWhere(now, func(c control.ChainStatus) bool {
		was := o.before.Chains[c.ID].Members
		return !c.Open && len(was) > 1 && slices.Equal(c.Members, slices.Concat(was[1:], was[:1]))
	})
}

// with counts the chains that have this member.
func (c chains) with(member *cluster.Process) (count int) {
	for _, members := range c {
		if slices.Contains(members, member.Name) {
			count++
		}
	}
	return count
}

// withUncommitted returns those of the chains of which some node has an entry that may or may not have committed.
func (r *run) withUncommitted(nodes group, among chains) map[view.ChainID]bool {
	found := map[view.ChainID]bool{}
	for _, node := range nodes {
		l, err := dialLine(node)
		r.must(err)
		defer l.Close()
		for id := range among {
			uncommitted, err := l.numberAfter("uncommitted", "PICKET", "VIEW", r.keyOn(id))
			if r.must(err); uncommitted > 0 {
				found[id] = true
			}
		}
	}
	return found
}
