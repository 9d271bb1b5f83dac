package sim

import (
	"slices"
	"time"

	"github.com/tallow-arcade/picket/internal/protocol/plan"
)

// operating is the story of an operator who, amid the faults, keeps changing
// the lease (L7) and forgets each lost node as soon as the managers allow (M8).
func (w *world) operating() {
	w.boot()
	if w.chance(0.4) {
		oneOf(w, (*world).loseWitnessesAmidATakeover, (*world).callOffATakeover, (*world).changeWitnessesAtRest)(w)
	}
	w.changeLease()
	w.forgetLostNodes()
	w.injectFaults(append(slices.Clone(faults), (*world).lowerLeaseUnheard, (*world).lowerLeaseUnheard))
	w.calm()
}

func (w *world) setLease(lease time.Duration) {
	m := &w.manager
	settings := m.state.Settings
	if settings.Lease == lease {
		return
	}
	settings.Lease = lease
	if m.command(func() ([]plan.Change, error) { return plan.Configure(m.state, settings) }) {
		w.tracef("the lease is now %v", lease)
		w.reach(LeaseChanged)
	}
}

// changeLease goes back to the first lease once the faults are over, since the limits of the calm are counted in that.
func (w *world) changeLease() {
	if w.nemesis.over {
		w.setLease(w.leases(1))
		w.after(20*ms, w.changeLease)
		return
	}
	if w.chance(0.1) {
		w.setLease(w.leases(oneOf(w, 0.4, 1, 2)))
	}
	w.after(w.upTo(w.leases(0.3)), w.changeLease)
}

// lowerLeaseUnheard leaves some nodes with a long lease and the others with a short one, and then strikes the former.
func (w *world) lowerLeaseUnheard(victims []*node) {
	w.setLease(w.leases(2))
	then := func(d time.Duration, run func()) {
		w.after(d, func() {
			if !w.nemesis.over {
				run()
			}
		})
	}
	then(w.leases(0.2), func() {
		w.cutBothWays(victims, []*node{nil}, w.leases(3))
		w.setLease(w.leases(0.4))
		then(w.upTo(w.leases(0.6)), func() { oneOf(w, (*world).partition, (*world).strand, (*world).pause)(w, victims) })
	})
}

func (w *world) forgetLostNodes() {
	m := &w.manager
	for _, n := range w.nodes {
		name := n.info.Name
		if m.state.Nodes[name].Lost && m.command(func() ([]plan.Change, error) { return plan.Forget(m.state, m.seen, name, m.time()) }) {
			w.tracef("%v is forgotten", n)
			w.reach(NodeForgotten)
		}
	}
	w.after(50*ms, w.forgetLostNodes)
}
