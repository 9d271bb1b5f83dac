package sim

import (
	"slices"
	"time"

	"github.com/tallow-arcade/picket/internal/protocol/plan"
)

// witnessesFollowIn is how long after a node's death it is no longer a witness, with a margin for the change itself.
const witnessesFollowIn = 12 * time.Second

// resuming is the story of faults that never end, though the managers have their majority (promise 4).
// The other stories bring every process back before they ask for writes. Here five nodes hold
// every chain, the leader chooses the witnesses, and no disk is harmed.
func (w *world) resuming() {
	s := &w.shape
	s.forgetful, s.nodes, s.machines, s.lopsided = true, 5, 5, false
	s.settings.Replicas, s.settings.MinReplicas, s.thinkTime = 5, 1, 300*ms
	s.firstSizes = s.settings.Sizes()
	w.boot()
	w.nemesis.over = true
	w.group.tendWitnesses()
	w.checkResumption()
	w.checkSettling()
	nodes, voters := shuffled(w, w.nodes), shuffled(w, w.group.voters)
	oneOf(w, w.restartWithoutWitnesses, w.restartLater, w.loseAZoneAfterARepair, w.loseOneAfterAnother,
		w.loseAManagerAndMostWitnesses, w.cutTheLeaderOff)(nodes, voters)
	w.checkResumption()
}

func shuffled[T any](w *world, list []T) []T {
	list = slices.Clone(list)
	w.rand.Shuffle(len(list), func(i, j int) { list[i], list[j] = list[j], list[i] })
	return list
}

// tendWitnesses has the leader choose them, as a real one does.
func (g *group) tendWitnesses() {
	if m := &g.manager; m.leading {
		if next := plan.Witnesses(m.state, m.seen, g.witnesses, m.time()); !slices.Equal(next, g.witnesses) {
			g.tracef("the witnesses are to be %v", next)
			g.witnesses = next
		}
	}
	g.panel.witnesses = g.witnesses
	g.after(100*ms, g.tendWitnesses)
}

func (w *world) kill(nodes []*node, voters []*voter) {
	w.tracef("%v and %v die", nodes, voters)
	for _, n := range nodes {
		n.crash()
	}
	for _, v := range voters {
		v.crash()
	}
}

func (w *world) bringBack(voters []*voter) {
	w.run(w.upTo(time.Second))
	for _, v := range voters {
		v.restart()
	}
}

// restartWithoutWitnesses restarts managers while most witnesses are dead, and still have their seats.
func (w *world) restartWithoutWitnesses(nodes []*node, voters []*voter) {
	w.kill(nodes[:oneOf(w, 3, 4)], nil)
	w.run(w.upTo(w.leases(3)))
	voters = voters[:oneOf(w, 2, 3)]
	w.kill(nil, voters)
	w.bringBack(voters)
}

// restartLater brings back a bare majority, once the dead have lost their seats.
func (w *world) restartLater(nodes []*node, voters []*voter) {
	w.kill(nodes[:3], nil)
	w.run(witnessesFollowIn)
	w.kill(nil, voters)
	w.bringBack(voters[:2])
	w.reach(WitnessesFollowed)
}

// loseAZoneAfterARepair takes two nodes and a manager as soon as a new node has replaced a dead one.
func (w *world) loseAZoneAfterARepair(nodes []*node, voters []*voter) {
	w.kill(nodes[:1], nil)
	w.checkResumption()
	w.addNode(len(w.nodes))
	w.checkMending()
	w.kill(nodes[1:3], voters[:1])
}

// loseOneAfterAnother has the witnesses change while a manager is away.
func (w *world) loseOneAfterAnother(nodes []*node, voters []*voter) {
	w.kill(nodes[:2], voters[:1])
	w.checkResumption()
	w.run(witnessesFollowIn)
	w.kill(nodes[2:3], nil)
}

// loseAManagerAndMostWitnesses is the case that must wait, and the one command that ends the wait.
func (w *world) loseAManagerAndMostWitnesses(nodes []*node, voters []*voter) {
	restarting := voters[1:oneOf(w, 1, 2, 3)]
	w.kill(nodes[:3], slices.Concat(voters[:1], restarting))
	w.bringBack(restarting)
	w.run(w.leases(3))
	var lost []string
	for _, n := range nodes[:3] {
		n.writtenOff, lost = true, append(lost, n.info.Name)
	}
	w.tracef("%v are declared lost", lost)
	m := &w.manager
	w.runUntil(resumeWithin, func() bool {
		for _, v := range voters[1:] {
			for _, name := range lost {
				v.keeper.Excuse(name)
			}
		}
		m.command(func() ([]plan.Change, error) { return plan.MarkLost(m.state, m.seen, lost, m.time()) })
		return m.state.Nodes[lost[0]].Lost
	})
	w.reach(OperatorHeard)
}

// cutTheLeaderOff cuts one manager from the nodes, and kills a node. The network knows the managers
// as one place, so the cut lasts for as long as that manager leads.
func (w *world) cutTheLeaderOff(nodes []*node, _ []*voter) {
	g, m := w.group, &w.manager
	leader, theirs := g.leader, map[string]int{}
	for _, o := range leader.others() {
		theirs[o.name] = len(nodes) - 1
	}
	w.kill(nodes[:1], nil)
	w.tracef("%v is cut off from the nodes", leader)
	w.network.cuts = []*cut{{set(nodes), set([]*node{nil})}, {set([]*node{nil}), set(nodes)}}
	var handover plan.Handover
	var watch func()
	watch = func() {
		if handover.To(m.state, m.seen, 0, theirs, m.time()) == "" {
			w.after(250*ms, watch)
			return
		}
		w.tracef("%v hands the lead over", leader)
		w.reach(HandedOver)
		g.leader, leader.campaignAt, w.network.cuts = nil, w.now+time.Hour, nil
		m.loseMajority()
	}
	w.after(2*time.Second, watch) // when its streams time out
}
