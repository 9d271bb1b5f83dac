package sim

import (
	"slices"
)

// forgetting is the story of managers that forget. They have disks here, and faults of their own
// take the place of the plain loss of a majority. No operator acts until the faults have ended.
func (w *world) forgetting() {
	w.shape.forgetful = true
	w.nemesis.harm = oneOf(w, 0, 0.3, 0.6, 0.9)
	w.boot()
	w.checkResumption() // A rebuild cannot tell a chain that was never opened from one that has lost its data.
	w.injectFaults(forgettingFaults)
	if w.nemesis.harm > 0 && w.chance(0.2) {
		w.forgetUnheard()
	}
	w.endFaults()
	g, m := w.group, &w.manager
	since := w.now
	served := func() bool {
		return m.leading && !slices.ContainsFunc(w.chains, func(o *oracle) bool { return !o.servedSince(since) })
	}
	needsOperator := func() bool {
		return g.beyondM4 || g.forgot && (m.state.Forgotten != "" || !m.state.Initialized()) || g.harmed && g.leader == nil && g.outranked()
	}
	resumed := w.runUntil(resumeWithin, func() bool { return needsOperator() || served() })
	if g.forgot { // A node that has only just started may yet raise the alarm, and a repair may meet the limit.
		w.runUntil(w.leases(mendWithin), func() bool {
			return needsOperator() || w.now > since+w.leases(3) && !slices.ContainsFunc(w.chains, func(o *oracle) bool { return !o.isWhole() })
		})
	}
	switch {
	case !resumed:
		w.fail(Resumes, "the managers have a leader: %t; the chains are %+v", m.leading, w.diagnose())
	case needsOperator():
		w.reachIf(!g.forgot, NobodyMayLead)
		g.rebuild()
		w.checkResumption()
	}
	w.checkMending()
	w.checkMarket()
}

var forgettingFaults = []fault{
	(*world).crashNodes, (*world).crashNodes, (*world).stopGracefully, (*world).pause, (*world).partition,
	(*world).cutFromManager, (*world).flakyNetwork, (*world).strand,
	(*world).crashManagers, (*world).crashManagers, (*world).cutManagerOff, (*world).blackOut, (*world).blackOut,
	(*world).spoilNotes, (*world).spoilManagersNotes, (*world).changeWitnesses, (*world).forgetTogether, (*world).forgetTogether,
}

func (w *world) crashManagers([]*node) {
	for _, i := range w.rand.Perm(3)[:oneOf(w, 1, 1, 2, 2, 3)] {
		w.crashManager(w.group.voters[i])
	}
}

func (w *world) crashManager(v *voter) {
	if v.keeper != nil {
		w.tracef("%v crashes", v)
		v.crash()
		w.until(w.aWhile(), v.restart)
	}
}

func (v *voter) restart() {
	switch {
	case !v.chance(v.nemesis.harm):
		v.tracef("%v restarts", v)
	case v.chance(0.7):
		v.tracef("%v restarts on an old disk", v)
		v.spoil(v.backup)
	default:
		v.tracef("%v restarts on an empty disk", v)
		v.spoil(voterDisk{log: v.empty})
	}
	v.start()
}

func (v *voter) spoil(left voterDisk) {
	v.disk, v.harmed = left, true
	v.watchSpoiled(v.name, left.held)
}

// blackOut stops everything. Each process then starts at a time of its own, so every order comes up.
func (w *world) blackOut([]*node) {
	w.crashNodes(w.nodes)
	for _, v := range w.group.voters {
		w.crashManager(v)
	}
}

// forgetTogether defeats M3, which chance alone rarely does, and so leaves the chains to M4.
func (w *world) forgetTogether(victims []*node) {
	if w.nemesis.harm == 0 {
		return
	}
	w.tracef("every manager restarts on an old disk, and every witness loses its notes")
	for _, n := range w.nodes {
		n.setNotes(nil)
	}
	for _, v := range w.group.voters {
		w.crashManager(v)
		v.spoil(v.backup)
	}
	w.crashNodes(oneOf(w, victims, w.nodes))
}

// forgetUnheard aims at M4's limit. Views change while some nodes are cut off. Then the managers
// forget those views, and hear only from the nodes that never knew of them.
func (w *world) forgetUnheard() {
	for _, v := range w.group.voters {
		v.backup = v.disk
	}
	half := (len(w.nodes) + 1) / 2
	unaware, aware := slices.Clone(w.nodes[:half]), slices.Clone(w.nodes[half:])
	w.cutBothWays(unaware, append(aware, nil), w.leases(3))
	w.run(w.leases(2.9))
	w.cutBothWays(aware, append(unaware, nil), w.leases(6))
	w.forgetTogether(nil)
	w.run(w.leases(6))
}

func (w *world) cutManagerOff([]*node) {
	if v := oneOf(w, w.group.voters...); !v.cutOff {
		w.tracef("%v is cut off from the other managers", v)
		v.cutOff = true
		w.until(2*w.aWhile(), func() {
			w.tracef("%v's cut heals", v)
			v.cutOff = false
		})
	}
}

// spoilNotes harms witnesses alone, since a node's whole disk must often be spared for its chains' sake.
func (w *world) spoilNotes(victims []*node) {
	for _, n := range victims {
		w.tracef("%v's notes are rolled back or lost", n)
		n.setNotes(oneOf(w, n.disk.backupNotes, nil))
	}
}

// spoilManagersNotes restarts a manager that has kept its log, but lost the notes that it held.
func (w *world) spoilManagersNotes([]*node) {
	if v := oneOf(w, w.group.voters...); w.nemesis.harm > 0 {
		w.tracef("%v's notes are lost", v)
		w.crashManager(v)
		left := v.disk
		left.held = nil
		v.spoil(left)
	}
}

func (n *node) setNotes(held heldNotes) {
	if n.disk.notes = held; n.group != nil {
		n.group.watchSpoiled(n.info.Name, held)
	}
}

func (w *world) changeWitnesses([]*node) {
	w.group.appoint()
	w.panel.witnesses = w.group.witnesses
}

// backUpManagers copies one manager's disk, or all at one instant.
func (g *group) backUpManagers() {
	all := g.chance(0.15)
	for _, v := range g.voters {
		if all || g.chance(0.1) || v.backup.log == g.empty && g.chance(0.8) {
			v.backup = v.disk
		}
	}
}

// springManagerTrap strikes just after an election or a commit, while only a bare majority knows of it.
func (g *group) springManagerTrap() {
	if g.chance(g.nemesis.trap / 3) {
		g.after(g.upTo(4*g.shape.latency), func() {
			if !g.nemesis.over {
				g.crashManagers(nil)
			}
		})
	}
}
