package manager

import (
	"context"
	"time"

	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/control"
	"github.com/tallow-arcade/picket/internal/protocol/arbiter"
)

// barRepeat is how often a witness is asked again whether its promises have run out, or to store a notice.
const barRepeat = 25 * time.Millisecond

// spreadBars takes the stored bars and notices to the witnesses, and their answers to the planner (V7, M11).
// It sends nothing unless a view is waiting.
func (m *manager) spreadBars(ctx context.Context) {
	arbiters := control.NewArbiterClient(ctx, m.Network)
	defer arbiters.Wait()
	for {
		var repeat <-chan time.Time
		m.observer.look(func(s *state, v sight) {
			call := func(name string, request control.ArbiterRequest, answered func([]view.Ref)) {
				request.Cluster, request.To, request.Knows = s.Plan.Settings.Cluster, view.Arbiter{Name: name}, s.Plan.History()
				request.From = m.noteReplicator.introduce(name).Sender
				arbiters.Call(s.Plan.Nodes[name].Addr, request, func(views []view.Ref) {
					answered(views)
					m.reported.Wake()
				})
				repeat = time.After(barRepeat)
			}
			for name, views := range v.seen.PendingNotices(s.Plan) {
				request := control.ArbiterRequest{Notice: true, Views: views[:1]} // One history covers them all.
				call(name, request, func([]view.Ref) { m.observer.hearStored(name, s.Plan) })
			}
			for name, views := range v.seen.PendingBars(s.Plan) {
				call(name, control.ArbiterRequest{Bar: true, Views: views}, func(released []view.Ref) { m.observer.hearReleased(name, released) })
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
	if err := m.majority.confirm(ctx); err != nil {
		return arbiter.Briefing{}, err
	}
	return m.machine.state().Plan.Brief(request.From, request.Knows)
}
