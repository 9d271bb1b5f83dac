package sim

import (
	"maps"
	"slices"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/protocol/plan"
)

// forgetMoves cuts the power at some step of a move, and the managers lose their disks. The only layout that
// anyone remembers is an old one, so the rebuild must go by the tenures (M5).
func (m *moves) forgetMoves() {
	m.reshape()
	for range m.rand.IntN(9) {
		before := maps.Clone(m.tenures)
		for end := m.now + m.leases(2); m.now < end && maps.Equal(before, m.tenures); {
			m.run(ms)
		}
	}
	m.run(m.upTo(4 * m.shape.latency))
	past := m.manager.past
	old := oneOf(m.world, past[max(0, len(past)-oneOf(m.world, 1, 10, len(past))):]...)
	if m.chance(0.3) && m.hasMovedSince(old) {
		m.rebuildFrom(old, false)
		if !m.runUntil(resumeWithin, func() bool { return m.manager.state.Forgotten != "" }) {
			m.fail(OneOwner, "the managers go by an old layout, and raise no alarm")
		}
	}
	m.rebuildFrom(old, true)
	m.chains = m.chains[:len(m.manager.state.Chains)] // A new chain may have reached no disk.
}

func (m *moves) hasMovedSince(old *plan.State) bool {
	return slices.ContainsFunc(old.Chains, func(c *plan.Chain) bool { return m.tenures[c.View.Chain].Settled > c.Epoch })
}

// rebuildFrom restarts everything, with empty managers. One that is behind may give nodes the old map first.
// Managers that do not heed the tenures are of an earlier release.
func (m *moves) rebuildFrom(old *plan.State, heedsTenures bool) {
	manager := &m.manager
	m.tracef("the power fails, and the managers lose their disks; the nodes remember the layout of version %d", old.Version)
	summary := summaryOf(manager.state, old)
	manager.loseMajority()
	for _, n := range m.nodes {
		n.crash()
	}
	m.run(m.leases(2)) // for the maps that are on their way
	manager.state, manager.current, manager.proposed = new(plan.State), nil, nil
	m.forgetBars()
	m.misled = !heedsTenures
	manager.elect()
	for _, n := range m.nodes {
		if n.start(); m.chance(0.3) {
			n.onMap(old.Map(), old)
		}
	}
	var all view.Chains // The operator accepts any loss, and the checks see that there is none.
	for _, o := range m.chains {
		all = append(all, o.id)
	}
	rebuild := func() ([]plan.Change, error) {
		return plan.Rebuild(manager.state, manager.seen, []*view.MapSummary{summary}, nil, all, manager.time())
	}
	if !m.runUntil(resumeWithin, func() bool { manager.command(rebuild); return manager.state.Initialized() }) {
		_, err := rebuild()
		m.fail(Recovers, "the rebuild does not end: %v", err)
	}
}

// summaryOf returns what a node keeps of the newest state, but with an older one's layout.
func summaryOf(newest, old *plan.State) *view.MapSummary {
	summary := &view.MapSummary{Settings: newest.Settings, Version: newest.Version, Nodes: slices.Sorted(maps.Keys(newest.Nodes)), Gaps: map[view.ChainID][]view.Gap{}}
	summary.Settings.Chains, summary.Settings.FirstChains = old.Settings.Chains, old.Settings.FirstChains
	for _, c := range newest.Chains {
		summary.Gaps[c.View.Chain] = c.Gaps
	}
	for _, c := range old.Chains {
		summary.Holdings = append(summary.Holdings, c.Holding)
	}
	return summary
}

// withTenures adds what a node that has just started tells of its logs: the last tenure in each that has opened no view.
func (m *moves) withTenures(n *node, report view.NodeReport) *view.NodeReport {
	report.Tenures, report.Tips = map[view.ChainID]view.Tenure{}, map[view.ChainID]view.Position{}
	report.Stored = nil
	for _, id := range slices.Sorted(maps.Keys(n.disk.chains)) {
		disk := n.disk.chains[id]
		if !slices.ContainsFunc(report.Replicas, func(r view.Report) bool { return r.Chain == id }) {
			report.Stored, report.Tips[id] = append(report.Stored, id), disk.tip()
		}
		for _, e := range disk.log() {
			if kv.IsMoveStep(e.Effects) {
				report.Tenures[id], _ = kv.TenureIn(e.Effects)
			}
		}
	}
	if m.misled && !m.manager.state.Initialized() {
		report.Tenures, report.Replicas = nil, nil
		report.Stored = slices.Sorted(maps.Keys(n.disk.chains))
	}
	return &report
}
