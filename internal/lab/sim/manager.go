package sim

import (
	"slices"
	"time"

	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/protocol/plan"
)

// manager stands in for the Raft group around the planner. It has a leader or none.
// What it commits is never forgotten, unless the world has a group of managers with disks.
type manager struct {
	*world
	state   *plan.State
	current *view.Map
	past    []*plan.State // every one that nodes may have been told
	leading bool
	term    int
	lastLed time.Duration // when it last had a majority, if it has none now
	// rolledBack says that it has gone back to an earlier state, so that an alarm is right.
	rolledBack bool
	// tellsOnlyMembers loses the maps for all other nodes, which then know only what they were asked to store.
	tellsOnlyMembers bool

	// The leader's own.
	seen     *plan.Observations
	skew     time.Duration
	proposed []plan.Change // on their way to a majority
	planDue  bool
}

func (m *manager) time() time.Time { return epoch.Add(m.now + m.skew) }

// create is `picket init`.
func (m *manager) create() {
	m.state = &plan.State{}
	if m.shape.forgetful {
		m.form("first")
		m.state = m.group.empty.state
		m.runUntil(resumeWithin, func() bool { return len(m.state.Nodes) == len(m.nodes) })
	} else {
		m.elect()
		m.runUntil(time.Second+2*m.geography.commit(), func() bool { return len(m.state.Nodes) == len(m.nodes) && m.proposed == nil })
	}
	changes, err := plan.Init(m.state, m.shape.settings)
	if err != nil {
		m.fail(Recovers, "init: %v", err)
	}
	for id := 0; m.shape.lopsided && id < m.shape.settings.Chains; id++ {
		c := &plan.Chain{Revision: 1, View: view.View{Chain: view.ChainID(id)}}
		for _, n := range m.nodes[:m.shape.settings.Replicas] {
			c.Learners = append(c.Learners, plan.Learner{Learner: view.Learner{Node: n.info.Name}})
		}
		changes = append(changes, plan.Change{Chain: c})
	}
	if m.submit(changes); m.group != nil {
		m.runUntil(resumeWithin, func() bool { return m.state.Initialized() })
	}
}

// elect brings a new leader, which may or may not find the last one's proposal in its log.
func (m *manager) elect() {
	m.leading, m.planDue = true, false
	m.term++
	m.skew = oneOf(m.world, 0, 0, time.Hour, -time.Hour)
	m.seen = plan.NewObservations(m.time())
	m.tracef("a manager takes the lead")
	if proposed := m.proposed; proposed != nil && m.chance(0.5) {
		m.commit(proposed)
	}
	m.proposed = nil
	var tick func()
	tick = func() {
		m.plan()
		m.later(50*ms, tick)
	}
	m.later(50*ms, tick)
}

func (m *manager) loseMajority() {
	m.tracef("the manager loses its majority")
	m.leading, m.lastLed = false, m.now
	m.term++
}

// later schedules a step of this leader.
func (m *manager) later(d time.Duration, run func()) {
	term := m.term
	m.after(d, func() {
		if m.term == term {
			run()
		}
	})
}

func (m *manager) hear(n *node, report *view.NodeReport, mapVersion uint64, memory memory) {
	if !m.leading {
		return
	}
	if m.moves != nil && len(m.past) > 0 && (m.moves.misled || !m.state.Initialized()) {
		report = m.moves.withTenures(n, *report)
	}
	if m.moves != nil {
		report = m.moves.withRoom(report)
	}
	m.seen.Hear(report, m.time())
	m.seen.HearHistory(n.info.Name, memory.history)
	if m.group != nil {
		m.group.heard[n] = knowledge{report, memory.state}
	}
	if m.current != nil && mapVersion < m.current.Version {
		m.tell(n)
	}
	if !m.planDue {
		m.planDue = true
		m.later(20*ms, m.plan)
	}
}

func (m *manager) plan() {
	m.spreadBars()
	m.spreadNotices()
	if m.planDue = false; m.proposed != nil {
		return
	}
	changes := plan.Next(m.state, m.seen, m.time())
	if m.group != nil {
		m.group.checkPlan(changes)
		m.group.propose(changes)
	} else if m.proposed = changes; m.proposed != nil {
		m.later(m.geography.commit()+2*m.about(m.shape.latency+m.shape.syncTime), func() {
			proposed := m.proposed
			m.proposed = nil
			m.commit(proposed)
		})
	}
}

// command is an operator's. It reports whether the manager took it.
func (m *manager) command(changes func() ([]plan.Change, error)) bool {
	if !m.leading {
		return false
	}
	batch, err := changes()
	return err == nil && m.submit(batch)
}

func (m *manager) submit(changes []plan.Change) bool {
	if m.group != nil {
		return m.group.propose(changes)
	}
	m.commit(changes)
	return true
}

func (m *manager) commit(changes []plan.Change) {
	next, _ := m.state.Apply(plan.Sign(m.state, changes, uint32(m.term)))
	if next.Forgotten != "" && !m.rolledBack && (m.moves == nil || !m.moves.misled) {
		m.fail(NoFalseAlarm, "%s", next.Forgotten)
	}
	m.adopt(next)
}

// adopt tells the nodes of a state that has committed.
func (m *manager) adopt(next *plan.State) {
	before := m.state
	if m.state = next; m.state == before || !m.state.Initialized() {
		return // A conflict with an operator's command is planned again.
	}
	for id := len(m.chains); id < len(next.Chains); id++ { // A split has made it.
		m.chains = append(m.chains, newOracle(m.world, id))
	}
	var issued []*view.View
	for id, was := range before.Chains {
		is := m.state.Chains[id]
		if is.Recovering && !was.Recovering {
			m.tracef("chain %d: members are asked for their logs", id)
		}
		if m.options.Trace != nil && !slices.Equal(is.Learners, was.Learners) && len(is.Learners) > 0 {
			m.tracef("chain %d: learners %v", id, m.state.Map().Chain(view.ChainID(id)).Learners)
		}
		if len(is.Rivals) > 0 {
			m.fail(NoFalseAlarm, "chain %d has lost no write, but is halted for the copy on %v", id, is.Rivals)
		}
		if is.Notice != nil && is.Notice != was.Notice {
			m.tracef("chain %d: notice of a view that keeps %v", id, is.Notice.Keeps)
		}
		if is.Bar != was.Bar {
			m.tracef("chain %d: view %d is barred", id, is.Bar)
			m.springBarTrap()
		}
		if is.View.Number != was.View.Number {
			m.chains[id].checkOneLine(is)
			m.chains[id].noteIssued(was, is)
			m.chains[id].checkTakeover(before, is)
			issued = append(issued, &is.View)
			if old := was.View.Members; len(old) > 0 && is.View.Index(old[0].Node, old[0].Incarnation) > 0 {
				m.springMoveTrap(m.byName[old[0].Node])
			}
		}
	}
	m.current, m.past = m.state.Map(), append(m.past, m.state)
	if len(issued) > 0 {
		m.springTrap(issued)
	}
	// A leader that has just lost its majority may still have told some nodes.
	share := 1.0
	if !m.leading {
		share = oneOf(m.world, 0, 0.2, 0.5)
	}
	for _, n := range m.nodes {
		if m.chance(share) {
			m.tell(n)
		}
	}
}

func (m *manager) tell(n *node) {
	told, state := m.current, m.state
	if m.tellsOnlyMembers && !state.Chains[0].View.Names(n.info.Name) {
		return
	}
	m.transmit(nil, n, func() { n.onMap(told, state) })
}
