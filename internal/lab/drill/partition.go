package drill

import (
	"slices"

	"github.com/tallow-arcade/picket/internal/lab/history"
	"github.com/tallow-arcade/picket/internal/net/control"
)

var partition = Drill{
	Name:    "partition",
	Summary: "Cut links silently: a node from all, one way only, between neighbours, from the managers, and the cluster in two",
	script: func(r *run) {
		for _, act := range []func(*run){cutFromAll, cutOutward, cutInward, cutNeighbours, cutFromManagers, cutInTwo} {
			act(r)
			r.heal()
			r.settle()
		}
	},
}

func cutFromAll(r *run) {
	victim := r.anyNode()
	r.isolate(victim)
	isolated := history.Now()
	r.awaitRemoval(victim)
	r.figure("Writes resume after isolating a node", "%v", r.awaitWrites(isolated))
	r.sleep(3)
	r.expectFenced(victim, isolated)
}

func cutOutward(r *run) {
	victim := r.anyNode()
	r.cutOneWay(group{victim}, r.nodes().without(victim))
	r.awaitRemoval(victim)
	r.expectWritesGoOn()
}

func cutInward(r *run) {
	victim := r.anyNode()
	r.cutOneWay(r.nodes().without(victim), group{victim})
	r.awaitRemoval(victim)
	r.expectWritesGoOn()
}

// cutNeighbours leaves the manager with two members who accuse each other.
func cutNeighbours(r *run) {
	members := r.status().Chains[0].Members
	i := r.random.IntN(len(members) - 1)
	a, b := r.cluster.Process(members[i]), r.cluster.Process(members[i+1])
	r.partition(group{a}, group{b})
	r.await("every chain to drop one of the two", func(s *control.Status) bool {
		return s.Writable() && len(chainsWhere(s, func(c control.ChainStatus) bool {
			return slices.Contains(c.Members, a.Name) && slices.Contains(c.Members, b.Name)
		})) == 0
	})
	r.expectWritesGoOn()
}

func cutFromManagers(r *run) {
	before, began := r.status(), history.Now()
	r.partition(group{r.anyNode()}, r.managers())
	r.sleep(6)
	r.expectNoRemoval("a node that only the managers cannot reach stays in its chains (M2)", before)
	r.expectService(r.claim(history.Recovers, "its chains serve with no error meanwhile"), everyChain(before), began)
}

// cutInTwo leaves the leader with a minority of the nodes, so that nearly every chain is split.
func cutInTwo(r *run) {
	minority := append(r.shuffled(r.nodes())[:(len(r.nodes())-1)/2], r.leader())
	r.partition(minority, r.everyone().without(minority...))
	split := history.Now()
	r.awaitRemoval(minority...)
	r.figure("Writes resume after a split in two", "%v", r.awaitWrites(split))
	r.expectWritesGoOn()
}

// expectWritesGoOn fails a repair that mends the chains and then breaks them again.
func (r *run) expectWritesGoOn() {
	r.sleep(4)
	began := history.Now()
	took := r.awaitWrites(began)
	r.claim(history.Recovers, "every chain takes writes while the fault lasts").Case(r.inTime(began, took, resumePromise), "one took %v", took)
}
