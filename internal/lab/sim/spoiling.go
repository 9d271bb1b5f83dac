package sim

import (
	"slices"

	"github.com/tallow-arcade/picket/internal/model/view"
)

// spoiling is the story of damaged logs (D4). No disk is old, so no damage may cost a committed write: a chain can only have to wait.
// Some seeds go on to old disks as well, where all that holds is that no node destroys a write without a trace (C7).
func (w *world) spoiling() {
	w.boot()
	switch w.rand.IntN(10) {
	case 0, 1, 2:
		w.spoilAmidARestart()
	case 3:
		w.loseAHeadWithAWriteInFlight()
	default:
		w.injectFaults(spoilingFaults)
	}
	w.endFaults()
	if !w.manager.leading {
		w.manager.elect()
	}
	w.checkLogsMend()
	if w.chance(0.7) {
		w.calm()
		return
	}
	w.checkResumption()
	for _, n := range w.nodes {
		n.disk.backup = copyOf(n.disk.chains)
	}
	w.nemesis = nemesis{}
	w.injectFaults(relapseFaults[1:])
	for _, n := range w.nodes {
		n.disk.spoilsTrueLogs = true
	}
	w.relapsed, w.forgetsGaps = true, w.chance(0.25)
	w.relapse()
}

var spoilingFaults = []fault{
	(*world).crashAndSpoil, (*world).cutPowerAndSpoil, (*world).cutPowerAndSpoil, (*world).destroyAndSpoil,
	(*world).pause, (*world).cutLink, (*world).slowDisks, (*world).drain, (*world).takeMajority,
}

func (w *world) crashAndSpoil(victims []*node) {
	for _, n := range victims {
		n.crashAndSpoil(0.7)
	}
}

// cutPowerAndSpoil stops the machines moments apart, so that writes are in flight and views are issued meanwhile.
func (w *world) cutPowerAndSpoil([]*node) {
	apart, share := oneOf(w, 0, 20*ms, w.leases(1)), oneOf(w, 0.2, 0.5, 1)
	for _, n := range w.nodes {
		w.until(w.upTo(apart), func() { n.crashAndSpoil(share) })
	}
}

func (n *node) crashAndSpoil(chance float64) {
	if !n.up {
		return
	}
	n.tracef("%v crashes", n)
	if n.crash(); n.chance(chance) {
		n.disk.spoil(3)
	}
	n.until(n.aWhile(), func() {
		n.tracef("%v restarts", n)
		n.start()
	})
}

// spoilAmidARestart stages what chance hardly ever brings. The nodes lose their power one by one while writes go on, so a chain restarts with
// followers that are far behind. Before those have caught up the power fails again, and every copy of the last committed entry is spoilt.
func (w *world) spoilAmidARestart() {
	w.run(w.leases(1.3))
	o := oneOf(w, w.chains...)
	members := o.current.Members
	for _, m := range members[min(len(members), oneOf(w, 1, 2)):] {
		n := w.byName[m.Node]
		n.crash()
		n.disk.slow = true
		w.run(w.leases(1.5))
	}
	w.crashAll()
	was := w.manager.state.Chains[o.id].View.Number
	for _, n := range w.nodes {
		n.start()
	}
	w.runUntil(w.leases(5), func() bool { return w.manager.state.Chains[o.id].View.Number > was })
	w.run(w.upTo(w.leases(0.2)))
	w.crashAll()
	for _, n := range w.nodes {
		if s := n.disk.chains[o.id]; o.holdsHistory(n) && s.trimmed < o.last().Seq {
			s.committed, s.applied = s.applied, min(s.applied, o.last().Seq-1)
			s.lost = []view.Seq{o.last().Seq, s.tip().Seq}
		}
		n.disk.slow = false
		n.start()
	}
}

// loseAHeadWithAWriteInFlight stages the return of a node that was declared lost, with a damaged log that ends in a gap (C5).
func (w *world) loseAHeadWithAWriteInFlight() {
	w.run(w.leases(1.3))
	o := oneOf(w, w.chains...)
	members := o.current.Members
	if len(members) < 2 {
		return
	}
	head := w.byName[members[0].Node]
	w.byName[members[1].Node].paused = true
	w.runUntil(w.leases(0.4), func() bool { return !o.committed(head.disk.chains[o.id].tip()) })
	w.crashAll()
	head.disk.spoil(1)
	was := w.manager.state.Chains[o.id].View.Number
	for _, n := range w.nodes {
		if n != head {
			n.start()
		}
	}
	if w.survivesWithout(head) {
		w.runUntil(w.leases(10), func() bool {
			w.declareLost(head)
			return w.manager.state.Chains[o.id].View.Number > was
		})
	}
	head.start()
}

// givingWayBehindACut is a short story of restart-from=most (C8). Most members restart with damaged logs,
// and give way to the whole log of one that the manager cannot reach.
func (w *world) givingWayBehindACut() {
	w.shape.settings.RestartFromMost = true
	w.boot()
	w.checkResumption()
	w.run(w.leases(1.3))
	o := oneOf(w, w.chains...)
	hidden := w.byName[oneOf(w, o.current.Members...).Node]
	whole := hidden.disk.chains[o.id]
	if whole == nil || whole.applied < 2 {
		return
	}
	w.cutBothWays([]*node{hidden}, []*node{nil}, w.leases(8))
	whole.trimmed = whole.applied
	for _, n := range w.nodes {
		if n == hidden {
			continue
		}
		n.crash()
		if s := n.disk.chains[o.id]; s != nil && s.tip().Seq >= whole.trimmed {
			s.committed, s.applied, s.state = s.applied, min(s.applied, whole.trimmed-1), nil
			s.trimmed, s.inTables, s.lost = min(s.trimmed, s.applied), s.applied, []view.Seq{whole.trimmed}
		}
		n.start()
	}
	w.run(w.leases(8))
	w.endFaults()
	w.checkLogsMend()
	w.calm()
}

func (w *world) crashAll() {
	for _, n := range w.nodes {
		if n.up {
			n.crash()
		}
	}
}

// destroyAndSpoil has a node declared lost, which may return with one bad record in each log. The chain has then gone on without its
// last entries, and must not halt for them. It needs sound logs everywhere, since a damaged one may be counting on this node's.
func (w *world) destroyAndSpoil(victims []*node) {
	if n := victims[0]; n.up && !w.anyLogLacks() {
		if w.destroy([]*node{n}); !n.up {
			n.disk.spoil(1)
			for _, other := range w.nodes {
				other.crashAndSpoil(0)
			}
		}
	}
}

func (w *world) anyLogLacks() bool {
	return slices.ContainsFunc(w.nodes, func(n *node) bool {
		return n.up && slices.ContainsFunc(w.chains, func(o *oracle) bool { return n.disk.chains[o.id].lacking() })
	})
}

// checkLogsMend lets a log wait only if no member's sound log shows what has committed. What still
// waits then gets its records back, as if by a miracle, so that the calm can see that nothing has been lost.
func (w *world) checkLogsMend() {
	w.runUntil(resumeWithin/2, func() bool { return !w.anyLogLacks() })
	for _, o := range w.chains {
		lacks := func(n *node) bool { return n.up && n.disk.chains[o.id].lacking() }
		if slices.ContainsFunc(w.manager.state.Chains[o.id].View.Members, o.showsAllCommitted) &&
			!w.runUntil(resumeWithin/2, func() bool { return !slices.ContainsFunc(w.nodes, lacks) }) {
			w.fail(LogsMend, "%v still lacks entries of chain %d", w.nodes[slices.IndexFunc(w.nodes, lacks)], o.id)
		}
	}
	for _, n := range w.nodes {
		for _, o := range w.chains {
			if s := n.disk.chains[o.id]; n.up && s.lacking() {
				w.tracef("%v/chain %d gets its records back", n, o.id)
				if s.lost = nil; n.latest != nil {
					n.startMended(o.id)
				}
			}
		}
	}
}

func (o *oracle) showsAllCommitted(m view.Member) bool {
	n := o.byName[m.Node]
	log := n.disk.chains[o.id].asPeer(m.Node)
	return n.up && !log.Lacking && log.Tip.View >= m.Since && log.Reach == log.Tip
}
