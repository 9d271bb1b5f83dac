package sim

import (
	"slices"

	"github.com/tallow-arcade/picket/internal/protocol/plan"
)

// keepWritingOff is the operator who tells the managers of the disks that are truly wiped, once a chain waits for them (C3).
func (w *world) keepWritingOff() {
	w.after(200*ms, w.keepWritingOff)
	m := &w.manager
	if !m.leading || !slices.ContainsFunc(m.state.Chains, func(c *plan.Chain) bool { return c.Recovering }) {
		return
	}
	for id, d := range w.diagnose() {
		c := m.state.Chains[id]
		wiped := slices.DeleteFunc(slices.Clone(d.WaitingFor), func(name string) bool {
			n := w.byName[name]
			return !n.up || n.disk.unmounted || !m.seen.Reaches(m.state, name, m.time()) || len(n.disk.chains[c.View.Chain].log()) > 0
		})
		if c.Recovering && len(wiped) > 0 && m.command(func() ([]plan.Change, error) { return plan.MarkLost(m.state, m.seen, wiped, m.time()) }) {
			w.tracef("the disks of %v are declared wiped", wiped)
			w.reach(DiskWrittenOff)
			return
		}
	}
}

// mountingLate is the story of a power cut after which one disk is not yet mounted, and all others are old.
// Every check holds, since the chains wait for that disk.
func (w *world) mountingLate() {
	w.shape.settings.Chains, w.shape.nodes, w.shape.machines = 1, w.shape.settings.Replicas, w.shape.settings.Replicas
	w.boot()
	w.checkResumption()
	w.checkSettling()
	for _, n := range w.nodes {
		n.disk.backup = copyOf(n.disk.chains)
	}
	w.checkResumption()
	w.kill(w.nodes, nil)
	late := oneOf(w, w.nodes...)
	own := late.disk.chains
	for _, n := range w.nodes {
		n.disk.chains = copyOf(n.disk.backup)
	}
	clear(late.disk.chains)
	late.disk.unmounted = true
	for _, n := range w.nodes {
		n.start()
	}
	w.run(w.leases(4))
	late.crash()
	late.disk.chains, late.disk.unmounted = own, false
	late.start()
	w.checkResumption()
}
