package sim

import (
	"fmt"
	"slices"

	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/protocol/plan"
)

// group is three managers with disks of their own, which decide when the planner
// leads and what it remembers. It exists only in the story of managers that forget.
type group struct {
	*world
	id        string // changes with a rebuild
	voters    []*voter
	witnesses []string // the nodes that are appointed
	empty     *entry   // the log of an empty disk

	leader    *voter // the only one: a later election waits until it has stepped down
	leaderIn  uint64 // its term
	committed *entry // the latest that a leader has seen commit

	recall
}

// form starts three managers on empty disks.
func (w *world) form(id string) {
	g := &group{world: w, id: id, empty: &entry{state: new(plan.State)}, recall: newRecall()}
	g.committed, w.group = g.empty, g
	g.appoint()
	for i := range 3 {
		disk := voterDisk{log: g.empty}
		g.voters = append(g.voters, &voter{group: g, name: fmt.Sprint("manager", i+1), disk: disk, backup: disk})
	}
	for _, v := range g.voters {
		v.start()
	}
}

// appoint chooses the witnesses.
func (g *group) appoint() {
	g.witnesses = nil
	for _, i := range g.rand.Perm(len(g.nodes))[:oneOf(g.world, 3, 3, 4, len(g.nodes))] {
		g.witnesses = append(g.witnesses, g.nodes[i].info.Name)
	}
	slices.Sort(g.witnesses)
	g.tracef("the witnesses are to be %v", g.witnesses)
}

// win begins a term. The planner leads once the term's first entry has committed.
func (g *group) win(v, supporter *voter) {
	g.tracef("%v wins term %d with %v's vote", v, v.disk.term, supporter)
	g.checkElection(v, supporter)
	g.leader, g.leaderIn = v, v.disk.term
	v.append(v.disk.log.state)
	g.springManagerTrap()
}

// reviewLeader deposes a leader that has lost its majority.
func (g *group) reviewLeader() {
	v := g.leader
	if v == nil || v.keeper != nil && v.disk.term == g.leaderIn && slices.ContainsFunc(v.others(), func(o *voter) bool {
		return v.reaches(o) && o.floor != nil
	}) {
		return
	}
	if g.leader = nil; g.manager.leading {
		g.manager.loseMajority()
	}
}

// propose starts to replicate a batch, and reports whether the leader was ready for one.
func (g *group) propose(changes []plan.Change) bool {
	m, v := &g.manager, g.leader
	if !m.leading || v.disk.log != g.committed || len(changes) == 0 {
		return false
	}
	next, err := m.state.Apply(plan.Sign(m.state, changes, uint32(m.term)))
	if err != nil || g.reusesView(next) {
		return false
	}
	g.madeFrom[next] = m.state
	v.append(next)
	return true
}

// commit is called when a follower has stored the leader's last entry.
func (g *group) commit(v, follower *voter) {
	m, log := &g.manager, v.disk.log
	g.committed = log
	g.watchCommit(log, v, follower)
	if !g.descends(log.state, m.state) {
		g.tracef("%v has forgotten version %d, and goes on from %d", v, m.state.Version, log.state.Version)
		g.reach(LeaderForgot)
		m.state, m.current = log.state, nil
		g.forgetBars()
		if m.state.Initialized() {
			m.current = m.state.Map()
		}
	}
	if !m.leading {
		m.elect()
		clear(g.heard)
	}
	if m.state != log.state {
		m.adopt(log.state)
	}
	g.checkAlarm()
	g.springManagerTrap()
}

// rebuild is the operator's way out (M5). Every node runs by now.
func (g *group) rebuild() {
	g.tracef("the operator empties the managers' folders")
	g.reach(Rebuilt)
	for _, v := range g.voters {
		v.crash()
	}
	w, m := g.world, &g.manager
	w.form("rebuilt")
	m.state, m.current, w.group.rebuilt = w.group.empty.state, nil, true
	w.forgetBars()
	var all view.Chains // The operator accepts any loss, and the checks see that there is none.
	for _, o := range w.chains {
		all = append(all, o.id)
	}
	rebuild := func() ([]plan.Change, error) {
		var summaries []*view.MapSummary
		for _, n := range w.nodes {
			if m.seen.Reaches(m.state, n.info.Name, m.time()) {
				summaries = append(summaries, n.mapSummary())
			}
		}
		return plan.Rebuild(m.state, m.seen, summaries, nil, all, m.time())
	}
	if !w.runUntil(resumeWithin, func() bool { m.command(rebuild); return m.state.Initialized() }) {
		w.fail(Recovers, "the rebuild does not end")
	}
	for id, c := range m.state.Chains {
		if c.View.Number <= g.issued[view.ChainID(id)] {
			w.fail(OneView, "the rebuild gives chain %d view %d again", id, c.View.Number)
		}
	}
}

func (n *node) mapSummary() *view.MapSummary {
	r := &view.MapSummary{Settings: n.shape.settings, Version: n.memory.history.Version}
	for _, o := range n.nodes {
		r.Nodes = append(r.Nodes, o.info.Name)
	}
	return r
}

// outranked reports whether the floors rule every manager out as a leader, for good.
func (g *group) outranked() bool {
	return !slices.ContainsFunc(g.voters, func(v *voter) bool {
		accepts := func(o *voter) bool {
			last := v.disk.log.LogPosition
			return o.floor == nil || !last.Less(o.floor.Log) && !last.Less(o.disk.log.LogPosition)
		}
		return accepts(v) && slices.ContainsFunc(v.others(), accepts)
	})
}
