package manager

import (
	"context"
	"time"

	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/control"
	"github.com/tallow-arcade/picket/internal/protocol/arbiter"
	"github.com/tallow-arcade/picket/internal/protocol/plan"
)

// barRepeat is how often an arbiter is asked again whether its promises have run out.
const barRepeat = 25 * time.Millisecond

// spreadBars takes the stored bars to the arbiters, and their answers to the planner (V7).
// It sends nothing unless a takeover is waiting.
func (m *manager) spreadBars(ctx context.Context) {
	arbiters := control.NewArbiterClient(ctx, m.Network)
	defer arbiters.Wait()
	for {
		var repeat <-chan time.Time
		m.observer.look(func(s *state, v sight) {
			for to, views := range v.seen.PendingBars(s.Plan) {
				addr := s.Plan.Nodes[to.Name].Addr
				if to.Manager {
					addr = m.roster.addr(to.Name)
				}
				request := control.ArbiterRequest{Cluster: s.Plan.Settings.Cluster, To: to, Bar: true, Views: views, Knows: s.Plan.History(),
					From: m.noteReplicator.introduce(to.Name).Sender}
				arbiters.Call(addr, request, func(released []view.Ref) {
					m.observer.hearReleased(to, released)
					m.reported.Wake()
				})
				repeat = time.After(barRepeat)
			}
		})
		select {
		case <-m.committed:
		case <-repeat:
		case <-ctx.Done():
			return
		}
	}
}

// brief answers an arbiter that has just started (L6). A leader that had been
// deposed without knowing it could leave out a bar, so it confirms its majority first.
func (m *manager) brief(ctx context.Context, request control.BriefingRequest) (arbiter.Briefing, error) {
	err := m.majority.confirm(ctx)
	check := plan.MayBrief
	if request.Unsure {
		check = plan.Vouch
	}
	if err == nil {
		m.observer.look(func(s *state, v sight) { err = check(s.Plan, v.seen) })
	}
	if err != nil {
		return arbiter.Briefing{}, err
	}
	return m.machine.state().Plan.Brief(request.From, request.Knows)
}

// awaitBriefing makes this manager an arbiter.
func (m *manager) awaitBriefing(ctx context.Context) {
	m.arbiter.AwaitBriefing(ctx, m.Network, func() (managers []string, knows view.History) {
		for _, name := range m.roster.names {
			managers = append(managers, m.roster.addr(name))
		}
		return managers, m.machine.state().Plan.History()
	})
}
