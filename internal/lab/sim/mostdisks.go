package sim

import (
	"maps"
	"slices"
	"time"

	"github.com/tallow-arcade/picket/internal/model/view"
)

// restartingFromMost is the story of a cluster with restart-from=most (C8), whose nodes stay away after
// power cuts, or run on behind a cut while the others restart.
func (w *world) restartingFromMost() {
	w.shape.settings.RestartFromMost = true
	w.boot()
	switch w.rand.IntN(3) {
	case 0:
		w.checkRestartWithoutTwo()
	case 1:
		w.checkResumption()
		w.restartBehindCut(nil)
		w.run(w.leases(4))
	}
	w.injectFaults([]fault{(*world).cutPowerUnevenly, (*world).restartBehindCut, (*world).restartBehindCut,
		(*world).crashNodes, (*world).stopGracefully, (*world).partition, (*world).slowDisks})
	w.run(w.leases(5)) // The calm ends all faults, and C8 acts only on those that last.
	w.calm()
}

// checkRestartWithoutTwo sees that whole chains take writes again, though two nodes do not return from a power cut.
func (w *world) checkRestartWithoutTwo() {
	w.checkResumption()
	w.checkSettling()
	nodes := shuffled(w, w.nodes)
	away, apart := (w.shape.settings.Replicas-1)/2, oneOf(w, 0, w.upTo(w.leases(0.5)))
	for i := range nodes {
		if w.kill(nodes[i:i+1], nil); apart > 0 { // The manager then shrinks the chains meanwhile.
			w.run(apart)
		}
	}
	w.run(w.leases(1)) // Any sooner, the manager would take the two for survivors, and leave the chain to them.
	for _, n := range nodes[away:] {
		n.start()
	}
	w.checkResumption()
	for _, n := range nodes[:away] {
		n.start()
	}
}

// shrinkingUnopened is the story of a chain whose members lose their power a moment apart, so that its last views
// never open. Only a cluster with witnesses to spare issues such views (M11). The first two members stay away.
func (w *world) shrinkingUnopened() {
	s := &w.shape
	s.settings.RestartFromMost, s.settings.Chains, s.nodes, s.machines = true, 1, 11, 11
	w.boot()
	w.panel.witnesses = slices.Sorted(maps.Keys(w.byName))
	w.checkResumption()
	w.checkSettling()
	var members []*node
	for _, name := range shuffled(w, w.chains[0].current.Nodes()) {
		members = append(members, w.byName[name])
	}
	m, away := &w.manager, (len(members)-1)/2
	opened := m.state.Chains[0].Opened
	for _, dying := range [][]*node{members[:away], members[away : away+1]} {
		w.kill(dying, nil)
		w.runUntil(w.leases(3), func() bool { return !m.state.Chains[0].View.Names(dying[0].info.Name) })
	}
	w.kill(members[away+1:], nil)
	w.run(w.leases(1))
	if m.state.Chains[0].Opened != opened { // Its first members then count no more.
		return
	}
	for _, n := range members[away:] {
		n.start()
	}
	since := w.now
	if !w.runUntil(resumeWithin, func() bool { return w.chains[0].servedSince(since) }) { // No operator helps.
		w.fail(Resumes, "chain 0 is %+v", w.diagnose()[0])
	}
}

// longEnoughForC8 is mostly longer than the manager waits for a node that starts late.
func (w *world) longEnoughForC8() time.Duration { return w.leases(3) + w.upTo(w.leases(5)) }

// cutPowerUnevenly stops every node, at once or a moment apart, and keeps the victims away for long.
func (w *world) cutPowerUnevenly(victims []*node) {
	spread := oneOf(w, 0, w.leases(1.5))
	for _, n := range w.nodes {
		stopsAfter, away := w.upTo(spread), w.upTo(w.leases(0.5))
		if slices.Contains(victims, n) {
			stopsAfter, away = stopsAfter/4, w.longEnoughForC8()
		}
		crashed, over := false, false
		w.after(stopsAfter, func() {
			if crashed = n.up && !over; crashed {
				w.tracef("%v crashes", n)
				n.crash()
			}
		})
		w.until(spread+away, func() {
			if over = true; crashed {
				n.restart()
			}
		})
	}
}

// restartBehindCut hides some members of a chain's newest view from the manager and from the other members, which restart.
// The hidden ones still reach the arbiters, and so keep their lease if they can.
func (w *world) restartBehindCut([]*node) {
	var members []*node
	for _, name := range oneOf(w, w.manager.state.Chains...).View.Nodes() {
		members = append(members, w.byName[name])
	}
	if len(members) < 2 {
		return
	}
	hidden := min(oneOf(w, 1, 2, 2, 3), len(members)-1)
	if w.chance(0.5) { // Otherwise those that have joined last restart.
		members = shuffled(w, members)
	}
	w.cutBothWays(members[:hidden], append(slices.Clone(members[hidden:]), nil), w.longEnoughForC8())
	away := w.upTo(w.leases(1.5))
	for _, n := range members[hidden:] {
		if n.up {
			w.tracef("%v crashes", n)
			n.crash()
			w.until(away+w.upTo(w.leases(0.1)), n.restart)
		}
	}
}

// mostSurviveWithout is C8's assumption: any majority of the current view has a member that holds all that has committed.
func (o *oracle) mostSurviveWithout(n *node) bool {
	harmed := 0
	for _, m := range o.current.Members {
		if !o.keepsHistoryBut(n, m) {
			harmed++
		}
	}
	return harmed <= o.sizesOf(o.current).Replicas/2
}

// keepsHistoryBut reports whether a member of the current view holds all that has committed, unless it is n.
// One that lost its data and has copied it since is a learner, and no survivor of that view.
func (o *oracle) keepsHistoryBut(n *node, m view.Member) bool {
	other := o.byName[m.Node]
	return other != n && !other.writtenOff && o.lostIn[other] != o.current.Number && o.holdsHistory(other)
}
