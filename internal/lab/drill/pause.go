package drill

import (
	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/history"
)

var pause = Drill{
	Name:    "pause",
	Summary: "Freeze a node past its lease and wake it with requests waiting; then for about a lease; then the leading manager",
	script: func(r *run) {
		pausePastLease(r, r.anyNode())
		r.settle()

		// Around the lease's end, removal and waking race each other.
		for _, leases := range []float64{0.3, 0.6, 0.8, 1, 1.2} {
			victim := r.anyNode()
			r.pause(victim)
			r.sleep(leases)
			r.resume(victim)
			r.sleep(1)
			r.awaitWhole()
		}
		r.settle()

		// The old leader wakes to find that another has issued views.
		leader, victim := r.leader(), r.anyNode()
		r.pause(leader)
		r.kill(victim)
		r.awaitRemoval(victim)
		r.resume(leader)
		r.start(victim)
	},
}

// pausePastLease is etcd's issue 20418: the reads that reach a frozen replica
// after its chain has moved on must not get its old values.
func pausePastLease(r *run, victim *cluster.Process) {
	r.pause(victim)
	r.awaitRemoval(victim)
	r.awaitWrites(history.Now())
	movedOn := history.Now()
	r.sleep(2)
	woken := history.Now()
	r.resume(victim)
	r.sleep(2)

	waiting := r.claim(history.Fenced, "a replica that wakes after its removal serves none of the requests that were waiting")
	for op := range r.opsSince(movedOn) {
		if op.Node == victim.Addr && op.Call < woken && op.Return > woken {
			waiting.Case(!op.Outcome.Final(), "%v", op)
		}
	}
}
