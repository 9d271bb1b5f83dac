package manager

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"time"

	"github.com/hashicorp/raft"

	"github.com/tallow-arcade/picket/internal/net/control"
	"github.com/tallow-arcade/picket/internal/protocol/plan"
	"github.com/tallow-arcade/picket/internal/sys/wait"
)

const (
	// planGap lets the reports of one event share a round, and planTick serves
	// the planner's time-outs while no report changes. The longer none has, the
	// longer the time-outs that are left, so the tick stretches to quietPlanTick.
	planGap       = 10 * time.Millisecond
	planTick      = 50 * time.Millisecond
	quietPlanTick = 500 * time.Millisecond

	longestPlanRest = 100 * time.Millisecond
)

// followLeadership runs lead for as long as Raft says that this manager leads.
func (m *manager) followLeadership(ctx context.Context, r *raft.Raft) {
	resign := func() {}
	for {
		select {
		case <-ctx.Done():
			resign()
			return
		case leading := <-r.LeaderCh():
			resign()
			if leading {
				resign = inBackground(ctx, func(ctx context.Context) { m.lead(ctx, r) })
			}
		}
	}
}

func inBackground(ctx context.Context, work func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	done := make(chan struct{})
	go func() {
		defer close(done)
		work(ctx)
	}()
	return func() { cancel(); <-done }
}

func (m *manager) lead(ctx context.Context, r *raft.Raft) {
	term := r.CurrentTerm()
	// The planner must start from all that earlier leaders committed.
	for !m.maySkipBarrier(r) && await(ctx, r.Barrier(0)) != nil {
		if !wait.Sleep(ctx, planTick) {
			return
		}
	}
	m.Logger.Info("this manager leads", "term", term)
	m.announce(term)
	defer m.Logger.Warn("this manager no longer leads", "term", term)
	defer m.announce(0)
	defer inBackground(ctx, func(ctx context.Context) { m.watchReach(ctx, r) })()
	defer inBackground(ctx, m.spreadBars)()
	reports := gathering{elected: time.Now()}
	for lastNews := time.Now(); ; {
		select {
		case <-m.reported:
			lastNews = time.Now()
		case <-time.After(min(planTick+time.Since(lastNews)/4, quietPlanTick)):
		case <-ctx.Done():
			return
		}
		began := time.Now()
		var thought time.Duration
		err := m.decide(ctx, func(s *state, v sight) (decision, error) {
			defer func() { thought = time.Since(v.now) }()
			d := decision{Changes: plan.Next(s.Plan, v.seen, v.now)}
			if reports.holdsBack(m.timing(), s.Plan.Chains, d.Changes, v.now) {
				return decision{}, nil
			}
			if s.Plan.Initialized() {
				d.Witnesses = m.chooseWitnesses(s, v)
			}
			if moves := m.moves(s); !maps.Equal(moves, s.Moved) {
				d.Moved = moves
			}
			return d, nil
		})
		if err != nil && ctx.Err() == nil {
			m.Logger.Warn("a round of changes was not committed", "error", err)
		}
		// However many reports come, planning takes at most a third of a core, unless that would hold a large failover up.
		wait.Sleep(ctx, max(planGap, thought+min(2*thought, longestPlanRest))-time.Since(began))
	}
}

// maySkipBarrier reports whether the state has every decision in the log already. A leader's log has all that
// were committed, so a barrier would add nothing. That matters between regions, where it takes up to six round trips.
func (m *manager) maySkipBarrier(r *raft.Raft) bool {
	s := m.machine.state()
	if !m.timing().Distant() || !m.noteReplicator.atFloor() {
		return false
	}
	for index := r.LastIndex(); index > s.Applied.Index; index-- {
		var entry raft.Log
		if m.folder.log.GetLog(index, &entry) != nil || entry.Type == raft.LogCommand {
			return false
		}
	}
	m.publish(s) // It may have been applied a moment ago, and confirmations name the newest map.
	return true
}

// chooseWitnesses returns nil if they stay as they are. A lone manager has none.
func (m *manager) chooseWitnesses(s *state, v sight) []string {
	next := plan.Witnesses(s.Plan, v.seen, s.Witnesses, v.now)
	if len(m.Peers) == 1 || slices.Equal(next, s.Witnesses) {
		return nil
	}
	m.Logger.Info("changing the witnesses", "from", s.Witnesses, "to", next)
	return next
}

func (m *manager) announce(term uint64) {
	m.observer.lead(term)
	m.majority.lead(term)
	m.hub.Lead(term)
}

// decide commits what choose makes of the present state, as one Raft entry (V1).
func (m *manager) decide(ctx context.Context, choose func(*state, sight) (decision, error)) (err error) {
	m.deciding.Lock()
	defer m.deciding.Unlock()
	var d decision
	var before *plan.State
	m.observer.look(func(s *state, v sight) {
		before = s.Plan
		if err = control.ErrNotLeader; v.leading {
			d, err = choose(s, v)
			d.Changes = plan.Sign(s.Plan, d.Changes, v.timeline)
		}
	})
	if err != nil {
		return err
	}
	entry, err := encodeDecision(d)
	if err != nil || string(entry) == "{}" {
		return err
	}
	began := time.Now()
	future := m.raft.Load().Apply(entry, 0)
	if err := await(ctx, future); err != nil {
		return err
	}
	m.observer.committed(before, began)
	if void, ok := future.Response().(error); ok {
		return void
	}
	if forgotten := m.machine.state().Plan.Forgotten; forgotten != before.Forgotten {
		m.Logger.Error("alarm: " + forgotten)
	}
	m.logQuarantines(before, d.Changes)
	m.logViews(before, d.Changes, time.Since(began))
	return nil
}

func (m *manager) logQuarantines(before *plan.State, changes []plan.Change) {
	for _, change := range changes {
		switch c := change.Standing; {
		case c == nil || c.To.Quarantined == before.Standings[c.Node].Quarantined:
		case c.To.Quarantined:
			m.Logger.Warn("quarantined a node", "node", c.Node, "reason", c.To.Evidence, "strikes", c.To.Strikes)
		default:
			m.Logger.Info("released a node from quarantine", "node", c.Node)
		}
	}
}

// logViews writes one line for each reason, since a round may change 400 chains.
func (m *manager) logViews(before *plan.State, changes []plan.Change, took time.Duration) {
	var reasons []string
	chains := map[string][]int{}
	for _, change := range changes {
		c := change.Chain
		if c == nil || len(c.History) == 0 || int(c.View.Chain) >= len(before.Chains) || c.View.Number == before.Chains[c.View.Chain].View.Number {
			continue
		}
		reason := c.History[len(c.History)-1].Reason
		if !slices.Contains(reasons, reason) {
			reasons = append(reasons, reason)
		}
		chains[reason] = append(chains[reason], int(c.View.Chain))
	}
	for _, reason := range reasons {
		m.Logger.Info("issued views", "reason", reason, "count", len(chains[reason]), "chains", abridge(chains[reason]),
			slog.Duration("commit", took.Round(100*time.Microsecond)))
	}
}
