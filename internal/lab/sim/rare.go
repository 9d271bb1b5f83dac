package sim

import (
	"slices"

	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/protocol/plan"
)

// This file stages the cases that the other stories reach only once in several hundred of their seeds. Each is the only
// way to show that some rule is needed, so without it a change of the random draws could leave that rule's mutant uncaught.

const (
	rareStory                = 173 // its stream of random draws
	firstRareSeed, rareEvery = 200, 256
)

// stage is one chain at rest, in a cluster with more outsiders than members.
type stage struct {
	*world
	members, outsiders []*node
}

var rareCases = []func(*stage){
	(*stage).forgetASecondRemoval, (*stage).forgetARestartFromMost, (*stage).forgetAViewThatMatesSpread,
	(*stage).takeOverAmidNewWitnesses, (*stage).takeOverAmidALowerMinimum, (*stage).restartBesideALongerLog,
}

func (w *world) stagingARareCase() {
	rareCases[w.result.Seed/rareEvery%uint64(len(rareCases))](&stage{world: w})
}

// open starts the cluster, with every node as a witness.
func (s *stage) open(minReplicas int) {
	shape := &s.shape
	shape.settings.Chains, shape.nodes, shape.machines, shape.lopsided = 1, 11, 11, false
	shape.settings.Replicas, shape.settings.MinReplicas = 5, minReplicas
	shape.firstSizes = shape.settings.Sizes()
	s.boot()
	s.appoint(s.nodes)
	s.checkResumption()
	s.settle()
}

func (s *stage) settle() {
	s.checkSettling()
	s.members = nil
	for _, name := range s.chains[0].current.Nodes() {
		s.members = append(s.members, s.byName[name])
	}
	s.outsiders = s.allBut(s.members...)
}

func (s *stage) allBut(some ...*node) []*node {
	return slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool { return slices.Contains(some, n) })
}

func (s *stage) appoint(witnesses []*node) {
	s.panel.witnesses = nil
	for _, n := range witnesses {
		s.panel.witnesses = append(s.panel.witnesses, n.info.Name)
	}
	slices.Sort(s.panel.witnesses)
	s.tracef("the witnesses are to be %v", s.panel.witnesses)
}

func (s *stage) newest() view.Number { return s.manager.state.Chains[0].View.Number }

// forgetSince lets the managers do what they can, and then puts them back on an earlier state, beside other nodes.
func (s *stage) forgetSince(old *plan.State, near []*node) {
	s.run(s.leases(7))
	s.manager.loseMajority()
	if s.rollBackTo(old, near) {
		s.run(s.leases(4))
	}
}

// forgetASecondRemoval leaves three members with a leader whose witnesses have stored only an earlier notice (M11).
func (s *stage) forgetASecondRemoval() {
	s.open(1)
	s.cutBothWays(s.members[:1], s.allBut(s.members[0]), s.leases(2))
	s.run(s.leases(2))
	s.settle()
	s.part(s.members[:3])
	s.forgetSince(s.manager.state, s.allBut(s.members[:3]...))
}

// forgetARestartFromMost has three members restart beside the managers, and far from most witnesses (C8, M11).
func (s *stage) forgetARestartFromMost() {
	s.shape.settings.RestartFromMost = true
	s.open(1)
	s.part(s.members[:3])
	for _, n := range s.members[:3] {
		n.crash()
		n.start()
	}
	s.forgetSince(s.manager.state, s.allBut(s.members[:3]...))
}

// forgetAViewThatMatesSpread tells only one member of a view. The others then know that view, but no map with it (M4).
func (s *stage) forgetAViewThatMatesSpread() {
	s.open(1)
	untold := s.allBut(s.members[0])
	s.network.cuts = []*cut{{set([]*node{nil}), set(untold)}}
	s.appoint(s.outsiders)
	s.forgetSince(s.manager.state, untold)
}

// takeOverAmidNewWitnesses strands three members in a view whose witnesses the next one replaces (V7).
func (s *stage) takeOverAmidNewWitnesses() {
	s.open(1)
	s.appoint(s.outsiders[:3])
	s.settle()
	s.appoint(s.outsiders[3:])
	s.strandAllBut(2)
}

// takeOverAmidALowerMinimum strands four members in a view whose min-replicas lets them do without the fifth (L8).
func (s *stage) takeOverAmidALowerMinimum() {
	s.open(2)
	s.setSizes(view.Sizes{Replicas: 5, MinReplicas: 1})
	s.strandAllBut(1)
}

// strandAllBut parts the other members from the managers and from the first few. Every outsider reaches both sides.
func (s *stage) strandAllBut(kept int) {
	s.cutBothWays(s.members[kept:], append(slices.Clone(s.members[:kept]), nil), s.leases(5))
	s.run(s.leases(5))
	s.checkResumption()
}

// restartBesideALongerLog has a head log writes that reach nobody. The power fails once the next view has opened,
// and before the managers have heard of that, so C3 still asks that head for its log.
func (s *stage) restartBesideALongerLog() {
	s.shape.thinkTime, s.shape.settings.ShortChainWrites = 60*ms, false
	s.open(1)
	was := s.newest()
	s.cutBothWays(s.members[:1], s.members[1:], s.leases(4))
	s.runUntil(s.leases(4), func() bool { return s.newest() > was })
	s.network.cuts = append(s.network.cuts, &cut{set(s.nodes), set([]*node{nil})})
	s.runUntil(s.leases(2), func() bool { return s.chains[0].current.Number > was })
	s.crashAll()
	s.network.cuts = nil
	for _, n := range s.nodes {
		n.start()
	}
	s.checkResumption()
}
