package sim

import (
	"slices"
	"time"

	"github.com/tallow-arcade/picket/internal/protocol/plan"
)

// A fault strikes some nodes, if it needs any, and arranges for its own end.
type fault func(w *world, victims []*node)

var faults = []fault{
	(*world).crashNodes, (*world).crashNodes, (*world).cutPower, (*world).destroy, (*world).stopGracefully,
	(*world).pause, (*world).cutLink, (*world).partition, (*world).partition, (*world).cutFromManager,
	(*world).flakyNetwork, (*world).slowDisks, (*world).upsetClocks, (*world).drain,
	(*world).takeMajority, (*world).takeMajority,
	(*world).strand, (*world).strand, (*world).replaceWitnesses,
}

func (w *world) crashNodes(victims []*node) {
	for _, n := range victims {
		if n.up {
			w.tracef("%v crashes", n)
			n.crash()
			w.until(w.aWhile(), n.restart)
		}
	}
}

func (w *world) cutPower([]*node) { w.crashNodes(w.nodes) }

func (w *world) survivesWithout(n *node) bool {
	survives := !slices.ContainsFunc(w.chains, func(o *oracle) bool { return !o.survivesWithout(n) })
	w.reachIf(!survives, LastDiskLeft)
	return survives
}

func (n *node) restart() {
	switch {
	case n.chance(0.6) || !n.survivesWithout(n):
		n.tracef("%v restarts", n)
	case n.disk.backup != nil && n.chance(0.7):
		n.tracef("%v restarts on an old disk", n)
		n.reach(OldDisk)
		n.disk.chains, n.disk.memory = copyOf(n.disk.backup), n.disk.backupMemory
		n.setNotes(n.disk.backupNotes)
	default:
		n.tracef("%v restarts on an empty disk", n)
		n.reach(EmptyDisk)
		clear(n.disk.chains)
		n.disk.memory, n.disk.lastTime = memory{}, 0
		n.setNotes(nil)
	}
	for _, o := range n.chains {
		o.noteRestart(n)
	}
	n.start()
}

// destroy powers nodes off, and has the operator declare them lost. Some are
// replaced, and some turn up again after all.
func (w *world) destroy(victims []*node) {
	for _, n := range victims {
		if !n.up || !w.survivesWithout(n) {
			continue
		}
		w.tracef("%v is powered off", n)
		n.crash()
		n.writtenOff = true
		life := n.life
		var declare func()
		declare = func() {
			m := &w.manager
			if n.life != life {
				return
			}
			if m.command(func() ([]plan.Change, error) { return plan.MarkLost(m.state, m.seen, []string{n.info.Name}, m.time()) }) {
				w.tracef("%v is declared lost", n)
			}
			// A report that was still on its way may take the declaration back.
			w.after(w.leases(1), declare)
		}
		w.after(w.about(w.leases(1)), declare)
		w.until(2*w.aWhile(), func() {
			if w.chance(0.5) {
				w.addNode(len(w.nodes))
				return
			}
			w.tracef("%v comes back", n)
			w.reachIf(w.manager.state.Nodes[n.info.Name].Lost, LostReturned)
			n.start()
		})
	}
}

// stopGracefully is SIGTERM.
func (w *world) stopGracefully(victims []*node) {
	for _, n := range victims {
		if life := n.life; n.up && !n.leaving {
			w.tracef("%v asks to leave", n)
			n.leaving = true
			n.changed()
			w.until(w.about(w.leases(0.5)), func() {
				if n.life == life {
					w.crashNodes([]*node{n})
				}
			})
		}
	}
}

func (w *world) pause(victims []*node) {
	for _, n := range victims {
		if n.up && !n.paused {
			w.tracef("%v pauses", n)
			n.paused = true
			w.until(w.aWhile(), func() {
				w.tracef("%v resumes", n)
				n.resume()
			})
		}
	}
}

// sever cuts the links from one side to the other, and perhaps those back as well.
func (w *world) sever(a, b []*node) {
	there, back := &cut{set(a), set(b)}, &cut{set(b), set(a)}
	cuts := oneOf(w, []*cut{there, back}, []*cut{there, back}, []*cut{there}, []*cut{back})
	w.tracef("cut between %v and %v (<nil> is the manager): there %t, back %t", a, b, cuts[0] == there, cuts[len(cuts)-1] == back)
	w.keepCut(a, b, cuts, w.aWhile())
}

func (w *world) cutBothWays(a, b []*node, lasts time.Duration) {
	w.tracef("cut between %v and %v (<nil> is the manager)", a, b)
	w.keepCut(a, b, []*cut{{set(a), set(b)}, {set(b), set(a)}}, lasts)
}

func set(nodes []*node) map[*node]bool {
	in := map[*node]bool{}
	for _, n := range nodes {
		in[n] = true
	}
	return in
}

func (w *world) keepCut(a, b []*node, cuts []*cut, lasts time.Duration) {
	w.network.cuts = append(w.network.cuts, cuts...)
	w.until(lasts, func() {
		w.tracef("cut between %v and %v heals", a, b)
		w.network.cuts = slices.DeleteFunc(w.network.cuts, func(c *cut) bool { return slices.Contains(cuts, c) })
	})
}

func (w *world) cutLink(victims []*node)        { w.sever(victims, w.victims(w.nodes)) }
func (w *world) cutFromManager(victims []*node) { w.sever(victims, []*node{nil}) }

// partition puts the manager on either side, or on both.
func (w *world) partition(victims []*node) {
	others := slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool { return slices.Contains(victims, n) })
	switch w.rand.IntN(4) {
	case 0, 1:
		others = append(others, nil)
	case 2:
		victims = append(victims, nil)
	}
	w.sever(victims, others)
}

func (w *world) flakyNetwork([]*node) {
	n := &w.network
	n.loss, n.repeat, n.straggle = oneOf(w, 0, 0.05, 0.3), oneOf(w, 0, 0.1, 0.4), oneOf(w, 0, 0.05, 0.4)
	w.tracef("the network loses %g, repeats %g and delays %g of its messages", n.loss, n.repeat, n.straggle)
	w.until(2*w.aWhile(), func() {
		w.tracef("the network is sound")
		n.loss, n.repeat, n.straggle = 0, 0, 0
	})
}

func (w *world) slowDisks(victims []*node) {
	for _, n := range victims {
		n.disk.slow, n.disk.overloaded = true, w.chance(0.3)
		w.tracef("%v's disk is slow; overloaded %t", n, n.disk.overloaded)
		w.until(w.aWhile(), func() { n.disk.slow, n.disk.overloaded = false, false })
	}
}

func (w *world) upsetClocks(victims []*node) {
	for _, n := range victims {
		n.drift()
		n.clock.wasWrong = true
		n.clock.dayOffset = oneOf[time.Duration](w, -1, 1) * oneOf(w, time.Second, time.Hour, 365*24*time.Hour)
		w.tracef("%v's clock runs at %g, and its time of day is off by %v", n, n.clock.rate, n.clock.dayOffset)
		w.until(2*w.aWhile(), func() { n.clock.dayOffset = 0 })
	}
}

func (w *world) drain(victims []*node) {
	m, name := &w.manager, victims[0].info.Name
	set := func(drained bool) bool {
		return m.command(func() ([]plan.Change, error) { return plan.Drain(m.state, name, drained) })
	}
	var undo func()
	undo = func() {
		if !set(false) {
			w.after(100*ms, undo)
		}
	}
	if set(true) {
		w.tracef("%s is drained", name)
		w.until(2*w.aWhile(), undo)
	}
}

func (w *world) takeMajority([]*node) {
	if m := &w.manager; m.leading {
		m.loseMajority()
		w.until(w.aWhile(), m.elect)
	}
}
