package drill

import (
	"time"

	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/history"
	"github.com/tallow-arcade/picket/internal/net/control"
)

var slow = Drill{
	Name:    "slow",
	Summary: "A node with a slow disk, and one that answers late, are removed rather than left to hold up their chains",
	script: func(r *run) {
		victims := r.shuffled(r.nodes())
		expectShunned(r, "a slow disk", victims[0], func() { r.slowDisk(victims[0], r.leases(0.5)) })
		// It is late, but never so late as to seem silent.
		expectShunned(r, "a slow node", victims[1], func() { r.slowLinks(victims[1], r.leases(0.3)) })
	},
}

func expectShunned(r *run, title string, victim *cluster.Process, slowDown func()) {
	const removalLeases, watchLeases = 10, 12
	memberships := func() int {
		return len(chainsWhere(r.status(), func(c control.ChainStatus) bool { return group{victim}.anyIn(c.Members) }))
	}
	r.claim(history.Tested, "the slow node had chains to hold up").Case(memberships() > 0, "%s had none", victim.Name)
	slowDown()
	slowed := history.Now()
	r.awaitRemoval(victim)
	took := history.Now().Sub(slowed).Round(10 * time.Millisecond)
	r.figure("Removal of "+title, "after %v", took)
	if r.options.Aims {
		r.claim(history.Recovers, "it is removed within %d leases", removalLeases).Case(r.inTime(slowed, took, r.leases(removalLeases)), "%s: %v", title, took)
	}
	for range 2 * watchLeases {
		r.sleep(0.5)
		rejoined := memberships()
		r.claim(history.Recovers, "it stays out while it is slow").Case(rejoined == 0, "%s is back in %d chains", title, rejoined)
	}
	r.heal()
	r.settle()
}
