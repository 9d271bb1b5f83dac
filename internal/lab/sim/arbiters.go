package sim

import (
	"slices"
	"time"

	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/protocol/arbiter"
)

// panel is who the arbiters are.
type panel struct {
	witnesses []string
}

// appointWitnesses chooses a few nodes or all of them, so that clusters are small and large by turns.
func (w *world) appointWitnesses() {
	w.panel.witnesses = nil
	for _, i := range w.rand.Perm(len(w.nodes))[:min(oneOf(w, 3, 4, 15, 15), len(w.nodes))] {
		w.panel.witnesses = append(w.panel.witnesses, w.nodes[i].info.Name)
	}
	slices.Sort(w.panel.witnesses)
	w.tracef("the witnesses are to be %v", w.panel.witnesses)
}

func (n *node) asArbiter() view.Arbiter { return view.Arbiter{Name: n.info.Name} }

// call runs serve at another process, and what that returns back here, unless this process has ended since.
func (n *node) call(to *node, serve func() (answered func())) {
	life := n.life
	n.transmit(n, to, func() {
		if answered := serve(); answered != nil {
			n.transmit(to, n, func() {
				if n.life == life {
					answered()
				}
			})
		}
	})
}

func (n *node) askForBriefing() {
	if n.arbiter != nil {
		return
	}
	n.after(100*ms, n.askForBriefing)
	knows := n.memory
	n.call(nil, func() func() {
		if !n.manager.leading {
			return nil
		}
		briefing, err := n.manager.state.Brief(n.asArbiter(), knows.history)
		if err != nil {
			return nil
		}
		n.checkBriefing(knows.state)
		return func() {
			if n.arbiter == nil {
				n.arbiter = arbiter.New(briefing, n.started)
			}
		}
	})
}

func (r *replica) AskArbiters(v *view.View, asked time.Duration) {
	lease := r.logic.Settings().Lease
	for _, who := range v.Arbiters.All() {
		a := r.byName[who.Name]
		r.call(a, func() func() {
			if a.arbiter == nil || arbiter.Removed(r.info.Name, v.Ref(), a.newestView(v.Chain)) || a.arbiter.Promise(a.time(), lease, []view.Ref{v.Ref()}) == nil {
				return nil
			}
			r.oracle.checkPromise(a, v.Number, lease)
			r.checkPromisee(a, v.Number)
			return func() {
				r.logic.ArbiterPromised(r.time(), who, asked, lease)
				r.inspect()
				r.oracle.checkFenced(r)
			}
		})
	}
}

// spreadBars is the leader's part of V7.
func (m *manager) spreadBars() {
	m.seen.Appoint(m.panel.witnesses)
	pending, seen := m.seen.PendingBars(m.state), m.seen
	if len(pending) == 0 {
		return
	}
	told := memory{m.state.History(), m.state}
	for _, a := range m.nodes {
		if views := pending[a.info.Name]; views != nil {
			m.transmit(nil, a, func() {
				if a.arbiter == nil {
					return
				}
				released := a.arbiter.Bar(a.time(), views)
				for _, v := range released {
					m.chains[v.Chain].checkRelease(a, v.Number)
				}
				if len(released) > 0 {
					a.remember(told)
				}
				m.transmit(a, nil, func() { seen.HearReleased(a.info.Name, released) })
			})
		}
	}
}

// gossip asks the nodes in turn for newer views while there is no leader (V3). A real node
// also fetches those of chains that it does not hold, which only spreads them sooner.
func (n *node) gossip() {
	if n.manager.leading || n.mapVersion == 0 {
		return
	}
	if len(n.unasked) == 0 {
		n.unasked = n.rand.Perm(len(n.nodes))
	}
	other := n.nodes[n.unasked[0]]
	n.unasked = n.unasked[1:]
	n.call(other, func() func() {
		var views []*view.View
		for _, r := range n.replicas {
			if v := other.newestView(r.oracle.id); v.Number > r.logic.View().Number {
				views = append(views, v)
			}
		}
		return func() {
			for _, v := range views {
				r := n.replica(v.Chain)
				r.reachIf(v.Number > r.logic.View().Number && !v.Names(other.info.Name), ViewFromOutside)
				r.logic.Hear(n.time(), n.shapedView(v))
				r.inspect()
			}
		}
	})
}

// newestView is what the node can pass on, whether or not it holds the chain.
func (n *node) newestView(id view.ChainID) *view.View {
	if r := n.replica(id); r != nil {
		return r.logic.View()
	}
	if n.latest == nil || int(id) >= len(n.latest.Chains) {
		return &view.View{}
	}
	return &n.latest.Chain(id).View
}

// replaceWitnesses does so once, or again and again, faster than views can open.
func (w *world) replaceWitnesses([]*node) {
	w.appointWitnesses()
	if w.chance(0.9) {
		w.after(w.upTo(w.leases(0.4)), func() {
			if !w.nemesis.over {
				w.replaceWitnesses(nil)
			}
		})
	}
}

// strand leaves the leader with only a few members of a chain, while the others run on and
// ask the arbiters. Each process outside the chain may lose touch with either side.
func (w *world) strand([]*node) {
	var members []*node
	for _, m := range oneOf(w, w.chains...).current.Members {
		members = append(members, w.byName[m.Node])
	}
	if len(members) < 2 {
		return
	}
	w.rand.Shuffle(len(members), func(i, j int) { members[i], members[j] = members[j], members[i] })
	few := min(oneOf(w, 1, 2, 2, 3), len(members)-1)
	stranded, hiddenFromThem := members[few:], append(slices.Clone(members[:few]), nil)
	var hiddenFromLeader []*node
	shy, remote := oneOf(w, 0, 0.3, 0.6), oneOf(w, 0, 0, 0.3)
	for _, n := range w.nodes {
		switch {
		case slices.Contains(members, n):
		case w.chance(shy):
			hiddenFromThem = append(hiddenFromThem, n)
		case w.chance(remote):
			hiddenFromLeader = append(hiddenFromLeader, n)
		}
	}
	lasts := w.leases(1) + w.upTo(w.leases(4))
	w.cutBothWays(stranded, hiddenFromThem, lasts)
	if len(hiddenFromLeader) > 0 {
		w.cutBothWays([]*node{nil}, hiddenFromLeader, lasts)
	}
}

// springBarTrap strikes the arbiters while a takeover waits for them.
func (w *world) springBarTrap() {
	if !w.chance(w.nemesis.trap) {
		return
	}
	w.after(w.upTo(w.leases(oneOf(w, 0.05, 0.5))), func() {
		if w.nemesis.trap > 0 {
			oneOf(w, w.nemesis.mix...)(w, w.victims(w.nodes))
		}
	})
}
