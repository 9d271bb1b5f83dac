package drill

import (
	"slices"

	"github.com/redis/rueidis"

	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/history"
	"github.com/tallow-arcade/picket/internal/net/control"
)

// These are the moment's outages in which the failed nodes are still in their chains' views.

// beforeRemoval is the worst case: the node dies when nobody can remove it.
func beforeRemoval(r *run) {
	victim := r.anyNode()
	o := r.planOutage("a death after the majority went", victim)
	o.endureDeaths(func() history.Time {
		o.begin()
		r.kill(victim)
		return history.Now()
	})
}

// beforeAnyView has two nodes die first, and the majority go before it has heard of that.
func beforeAnyView(r *run) {
	victims := r.shuffled(r.nodes())[:2]
	o := r.planOutage("two deaths just before the majority went", victims...)
	live := r.nodes().without(victims...)
	o.endureDeaths(func() history.Time {
		r.setLanes(live, r.managers(), blocked)
		r.kill(victims...)
		died := history.Now()
		o.begin()
		r.setLanes(live, r.managers(), open)
		return died
	})
}

// mostStagings bounds how often an outage is set up. The last is judged whatever has happened.
const mostStagings = 3

// endureDeaths has stage begin the outage, and say when the nodes died.
//
// The claims rest on knowing each chain's order. But a settled planner may even out its chains at any time, since
// its measures of load go on changing. If it did so just as the outage began, that is set up again, with the same victims.
func (o *outage) endureDeaths(stage func() (died history.Time)) {
	live := o.nodes().without(o.failed...)
	for staging := 1; ; staging++ {
		died := stage()
		o.since, o.managerHeard = died, died
		expectRefusals := o.writeOnceNoticed()
		spread, early := o.awaitSpread()
		changed := chainsWhere(o.before, func(c control.ChainStatus) bool { return early.newest(c.ID) != c.View })
		if len(changed) == 0 || staging == mostStagings || slices.ContainsFunc(live, o.knowsOfRemoval) {
			o.endureFrom(spread, early)
			expectRefusals(nil)
			break
		}
		o.note("the planner was evening out %d chains, so this outage is set up again", len(changed))
		expectRefusals(changed)
		o.restoreMajority(o.dead...)
		o.start(o.failed...)
		o.before, o.planned = o.settle(), history.Now()
	}
	late := o.census(live)
	for _, c := range o.before.Chains {
		o.claim(history.Tested, "no view was issued before those outages").Case(late.newest(c.ID) == c.View, "chain %d has view %d", c.ID, late.newest(c.ID))
	}
	o.end(o.dead...)
	o.start(o.failed...)
}

// knowsOfRemoval reports whether the node has a view that lacks a member. Evening out never issues one.
func (r *run) knowsOfRemoval(node *cluster.Process) bool {
	conn, err := rueidis.NewClient(rueidis.ClientOption{InitAddress: []string{node.Addr}, ForceSingleClient: true, DisableCache: true})
	r.must(err)
	defer conn.Close()
	rows, err := conn.Do(r.ctx, conn.B().ClusterSlots().Build()).ToArray()
	r.must(err)
	return slices.ContainsFunc(rows, func(row rueidis.RedisMessage) bool {
		slotsAndMembers, err := row.ToArray()
		r.must(err)
		return len(slotsAndMembers)-2 < r.settings.Replicas
	})
}
