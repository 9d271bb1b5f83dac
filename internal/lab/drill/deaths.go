package drill

import "github.com/tallow-arcade/picket/internal/lab/history"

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

// endureDeaths has stage begin the outage, and say when the nodes died.
// The claims rest on knowing each chain's order, so the planner must have nothing left to even out.
func (o *outage) endureDeaths(stage func() (died history.Time)) {
	died := stage()
	o.since, o.managerHeard = died, died
	expectRefusals := o.writeOnceNoticed()
	o.endure()
	expectRefusals()
	late := o.census(o.nodes().without(o.failed...))
	for _, c := range o.before.Chains {
		o.claim(history.Tested, "no view was issued before those outages").Case(late.newest(c.ID) == c.View, "chain %d has view %d", c.ID, late.newest(c.ID))
	}
	o.end(o.dead...)
	o.start(o.failed...)
}
