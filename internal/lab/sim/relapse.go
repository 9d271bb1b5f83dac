package sim

import (
	"slices"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/protocol/plan"
)

// relapsing is the story of more old and empty disks than promise 1 allows for. A chain may then go on without
// acknowledged writes, so no other check can hold. But no node may destroy what is left of those writes (C7).
func (w *world) relapsing() {
	w.boot()
	w.run(w.leases(1.5))
	for _, n := range w.nodes {
		n.disk.backup = copyOf(n.disk.chains)
	}
	w.injectFaults(relapseFaults)
	w.relapsed, w.forgetsGaps = true, w.chance(0.25)
	for range oneOf(w, 1, 1, 2) {
		w.relapse()
	}
}

// relapseFaults leave copies on nodes that are no members.
var relapseFaults = []fault{(*world).stopGracefully, (*world).pause, (*world).cutLink, (*world).slowDisks, (*world).drain}

// stopEverything stops the nodes, and the clients for good. Only the managers start again.
func (w *world) stopEverything() {
	w.tracef("everything stops")
	for _, n := range w.nodes {
		if n.up {
			n.crash()
		}
		n.disk.slow, n.disk.overloaded = false, false
	}
	w.queue, w.network, w.nemesis = nil, network{}, nemesis{over: true}
	w.manager.elect()
	w.keepWritingOff()
}

// relapse stops everything. Most nodes then start on an old or an empty disk, and the true disks turn up late.
func (w *world) relapse() {
	w.stopEverything()
	for _, n := range w.nodes {
		own := copyOf(n.disk.chains)
		late := func() {
			if n.up {
				n.crash()
			}
			n.tracef("%v starts on its true disk", n)
			if n.disk.chains = own; n.disk.spoilsTrueLogs {
				n.disk.spoil(2)
			}
			n.startOnAnyMap()
		}
		switch w.rand.IntN(8) {
		case 0:
			w.after(w.upTo(w.leases(1)), late)
		case 1:
			w.after(w.leases(0.5), func() { w.declareLost(n) })
			w.after(w.about(w.leases(4)), late)
		case 2:
			w.after(w.about(w.leases(4)), late)
			fallthrough
		case 3:
			n.tracef("%v starts on an empty disk", n)
			clear(n.disk.chains)
			n.start()
		default:
			n.tracef("%v starts on an old disk", n)
			n.disk.chains = copyOf(n.disk.backup)
			n.start()
		}
	}
	w.run(w.leases(8))
	w.reachIf(slices.ContainsFunc(w.manager.state.Chains, func(c *plan.Chain) bool { return len(c.Rivals) > 0 }), ChainHalted)
}

func (w *world) withGapsAged(a *view.Assignment) *view.Assignment {
	if !w.forgetsGaps || len(a.Gaps) == 0 {
		return a
	}
	aged := *a
	aged.Gaps = []view.Gap{{GivenUp: true, Forgot: a.Gaps[len(a.Gaps)-1].Until}}
	return &aged
}

// declareLost is only for a node that some chain waits for.
func (w *world) declareLost(n *node) {
	m := &w.manager
	if slices.ContainsFunc(m.state.Chains, func(c *plan.Chain) bool {
		return c.View.Names(n.info.Name) || slices.ContainsFunc(c.Former, func(f plan.Former) bool { return f.Node == n.info.Name })
	}) {
		m.command(func() ([]plan.Change, error) { return plan.MarkLost(m.state, m.seen, []string{n.info.Name}, m.time()) })
	}
}

// startOnAnyMap may have the node hear first from a manager that is cut off, and whose map has it as a learner.
func (n *node) startOnAnyMap() {
	n.start()
	stale := slices.DeleteFunc(slices.Clone(n.manager.past), func(s *plan.State) bool {
		return !slices.ContainsFunc(s.Chains, func(c *plan.Chain) bool {
			return slices.ContainsFunc(c.Learners, func(l plan.Learner) bool { return l.Node == n.info.Name && l.Source != "" })
		})
	})
	if len(stale) > 0 && n.chance(0.7) {
		s := oneOf(n.world, stale...)
		n.cutBothWays([]*node{n}, []*node{nil}, n.leases(1))
		n.onMap(s.Map(), s)
	}
}

func (r *replica) SetAside(entries []kv.Entry) {
	r.tracef("%v sets %d entries aside", r, len(entries))
	r.reach(EntriesSetAside)
	for _, e := range entries {
		r.oracle.aside[e.Position] = true
	}
}

func (r *replica) AppliedEntry(seq view.Seq) []kv.Entry {
	entries := r.Entries(seq, 0)
	return entries[:min(len(entries), 1)]
}

func (r *replica) SetStateAside() {
	r.after(r.about(r.shape.copyTime), func() {
		r.SetAside(r.stored().entries[:r.stored().applied])
		r.logic.StateSetAside()
		r.replaced()
	})
}

// checkDestroyed is C7. The node is about to keep only that log in place of its own.
// A disk that has one entry of the history has all before it, so the last that goes will do for all.
func (o *oracle) checkDestroyed(by *node, own, kept []kv.Entry) {
	for _, e := range slices.Backward(own) {
		has := func(log []kv.Entry) bool { return positionAt(log, e.Seq) == e.Position }
		if has(kept) {
			return
		}
		if len(e.Effects) == 0 || !o.committed(e.Position) || o.aside[e.Position] {
			continue
		}
		if !slices.ContainsFunc(o.nodes, func(n *node) bool { return n != by && has(n.copyOf(o.id)) }) {
			o.fail(LastCopyKept, "%v destroys %v of chain %d", by, e.Position, o.id)
		}
		return
	}
}

// copyOf returns the node's log of a chain, less what it has already decided to destroy.
func (n *node) copyOf(id view.ChainID) []kv.Entry {
	if r := n.replica(id); r != nil {
		return r.log
	}
	return n.disk.chains[id].log()
}
