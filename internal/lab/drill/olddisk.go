package drill

import (
	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/history"
)

var nodeDisk = Drill{
	Name:    "node-disk",
	Summary: "Nodes come back on an empty disk, on an old one, and on old ones while the only good disk is away",
	nodes:   5,
	script: func(r *run) {
		nodes := r.shuffled(r.nodes())
		r.destroy(nodes[0])
		r.start(nodes[0]) // at once, before anyone can miss it
		r.settle()

		rollBack := r.saveDisk(nodes[1])
		r.settle()
		rollBack()
		r.start(nodes[1])
		r.settle()

		onlyGoodDiskAway(r, nodes[2], r.nodes().without(nodes[2]))
	},
}

// onlyGoodDiskAway is C3: four disks that agree with each other are not enough.
func onlyGoodDiskAway(r *run, good *cluster.Process, others group) {
	var rollBacks []func()
	for _, p := range others[1:] {
		rollBacks = append(rollBacks, r.saveDisk(p))
		r.sleep(1)
		r.awaitWhole()
	}
	r.settle()
	r.kill(r.nodes()...)
	down := history.Now()
	r.destroy(others[0])
	for _, rollBack := range rollBacks {
		rollBack()
	}
	r.start(others...)
	for range 12 { // The wait for the empty folder must not hide a chain that would do without the good disk.
		r.sleep(0.5)
		r.writeOffIfAwaited(r.status(), others[0])
	}
	claim := r.claim(history.Durable, "no chain serves from old disks while a newer one may exist (C3)")
	for op := range r.opsSince(down) {
		claim.Case(!op.Outcome.Final(), "%v", op)
	}
	r.start(good)
	r.writeOffWiped(others[0])
}

var managerDisk = Drill{
	Name:    "manager-disk",
	Summary: "Managers come back on empty and old disks, also while the only other manager that knew is away (M3)",
	script: func(r *run) {
		leader := r.leader()
		r.destroy(leader)
		r.start(leader)
		r.issueViews()

		leader = r.leader()
		rollBack := r.saveDisk(leader)
		r.issueViews()
		rollBack()
		r.start(leader)
		r.issueViews()

		onlyKnowerAway(r, r.saveDisk)
		onlyKnowerAway(r, func(p *cluster.Process) func() { return func() { r.destroy(p) } })
	},
}

// onlyKnowerAway builds a majority that has forgotten views: one manager never
// saw them, and another loses them with its disk. It must not lead.
func onlyKnowerAway(r *run, prepare func(*cluster.Process) (forget func())) {
	managers := r.shuffled(r.managers())
	knower, forgetter, absentee := managers[0], managers[1], managers[2]
	forget := prepare(forgetter)
	r.settle()
	r.kill(absentee)
	r.issueViews()

	r.kill(knower)
	forget()
	r.start(forgetter, absentee)
	bait := r.anyNode()
	r.kill(bait) // A leader would now issue views.
	early := r.census(r.nodes().without(bait))
	for range 16 {
		r.sleep(0.5)
		status, _ := r.cluster.Status(r.ctx)
		r.claim(history.Frozen, "a majority that has forgotten views elects no leader (M3)").Case(status == nil || status.Leader == "", "one leads")
	}
	r.expectNoNewView(early, r.census(r.nodes().without(bait)))
	r.figure("Writes resume once the manager that knew is back", "%v", r.restoreMajority(knower))
	r.start(bait)
	r.awaitWhole()
}

// issueViews has the managers remove a node and take it back.
func (r *run) issueViews() {
	victim := r.anyNode()
	r.kill(victim)
	r.awaitRemoval(victim)
	r.start(victim)
	r.settle()
}
