package sim

import (
	"slices"
	"time"

	"github.com/tallow-arcade/picket/internal/plan"
	"github.com/tallow-arcade/picket/internal/view"
)

// manager stands in for the Raft group around the planner. It has a leader or
// none; what it commits is never forgotten (M3 is tested on real processes).
type manager struct {
	*world
	state   *plan.State
	current *view.Map
	leading bool
	term    int
	lastLed time.Duration // when it last had a majority, if it has none now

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
	m.elect()
	m.runUntil(time.Second, func() bool { return len(m.state.Nodes) == len(m.nodes) && m.proposed == nil })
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
	m.commit(changes)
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

func (m *manager) hear(n *node, report *view.NodeReport, mapVersion uint64) {
	if !m.leading {
		return
	}
	m.seen.Hear(report, m.time())
	if m.current != nil && mapVersion < m.current.Version {
		m.tell(n)
	}
	if !m.planDue {
		m.planDue = true
		m.later(20*ms, m.plan)
	}
}

func (m *manager) plan() {
	if m.planDue = false; m.proposed != nil {
		return
	}
	if m.proposed = plan.Next(m.state, m.seen, m.time()); m.proposed != nil {
		m.later(2*m.about(m.shape.latency+m.shape.syncTime), func() {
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
	if err == nil {
		m.commit(batch)
	}
	return err == nil
}

func (m *manager) commit(changes []plan.Change) {
	before := m.state
	if m.state, _ = before.Apply(changes); m.state == before || !m.state.Initialized() {
		return // A conflict with an operator's command is planned again.
	}
	var issued []*view.View
	for id, was := range before.Chains {
		is := m.state.Chains[id]
		if is.Recovering && !was.Recovering {
			m.tracef("chain %d: members are asked for their logs", id)
		}
		if m.options.Trace != nil && !slices.Equal(is.Learners, was.Learners) && len(is.Learners) > 0 {
			m.tracef("chain %d: learners %v", id, m.state.Map().Chains[id].Learners)
		}
		if is.View.Number != was.View.Number {
			m.chains[id].noteIssued(was, is)
			issued = append(issued, &is.View)
		}
	}
	m.current = m.state.Map()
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
	told := m.current
	m.transmit(nil, n, func() { n.onMap(told) })
}
