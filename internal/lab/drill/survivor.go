package drill

import (
	"slices"

	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/history"
)

var survivor = Drill{
	Name:    "survivor",
	Summary: "Destroy four replicas of five, disks and all, once for each choice of survivor",
	nodes:   5,
	script: func(r *run) {
		places := map[int]bool{}
		nodes := r.shuffled(r.nodes())
		for i := range nodes {
			for _, c := range r.status().Chains {
				places[slices.Index(c.Members, nodes[i].Name)] = true
			}
			// With --min-replicas, so many must survive.
			r.leaveOnly(slices.Concat(nodes, nodes)[i : i+r.settings.MinReplicas]...)
			r.settle()
		}
		r.claim(history.Tested, "the survivor was a head, a tail and each of the middles").
			Case(len(places) == r.settings.Replicas, "its places were %v", places)
	},
}

// leaveOnly destroys all other nodes, and then fills new ones from the survivors.
// Whatever these lack is thus missing from the final audit.
func (r *run) leaveOnly(survivors ...*cluster.Process) {
	others := r.nodes().without(survivors...)
	r.destroy(others...)
	declared := r.declareLost(others...) // They are most of the witnesses.
	r.awaitRemoval(others...)
	r.figure("Writes resume with only "+group(survivors).String()+" left, once the others are declared lost", "%v", r.awaitWrites(declared))
	r.start(others...)
	r.awaitWhole()
}
