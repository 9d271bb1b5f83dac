package node

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tallow-arcade/picket/internal/chain"
	"github.com/tallow-arcade/picket/internal/kv"
	"github.com/tallow-arcade/picket/internal/move"
	"github.com/tallow-arcade/picket/internal/view"
	"github.com/tallow-arcade/picket/internal/wait"
)

// A replica's mover takes the steps of package move when they are due. It finds its work in the map and the chain's
// tenure, so a new head carries on. No safety rests on it. The target's head drives a copy, and the source's serves it.
type mover struct {
	working atomic.Bool
	// These are the progress of a copy to this head.
	copied, began atomic.Int64
}

const (
	// moverTick is how soon a mover that has failed, or had to wait, tries again.
	moverTick = 100 * time.Millisecond
	// longestFreeze is when a source gives up on a target that does not get ready. It is well within a write's patience.
	longestFreeze = 500 * time.Millisecond
)

// runMovers runs until ctx ends.
func (n *node) runMovers(ctx context.Context) {
	for n.movesChanged.Wait(ctx, moverTick) {
		m := n.Map()
		if m == nil || m.Settings.FirstChains == 0 {
			continue
		}
		for r := range n.replicas() {
			if int(r.id) >= len(m.Chains) || r.mover.working.Load() {
				continue
			}
			if work := r.dueWork(m); work != nil {
				r.mover.working.Store(true)
				n.background(func() {
					if err := work(ctx); err != nil && ctx.Err() == nil {
						n.Logger.Debug("a step of a move will be tried again", "chain", r.id, "error", err)
						wait.Sleep(ctx, moverTick)
					}
					r.mover.working.Store(false)
				})
			}
		}
	}
}

// dueWork returns what the replica should do about moves now, or nil.
func (r *replica) dueWork(m *view.Map) func(context.Context) error {
	a, t := m.Chain(r.id), r.tenure()
	taking := func(step move.Step) func(context.Context) error {
		return func(ctx context.Context) error { _, err := r.take(ctx, step); return err }
	}
	if t.HandedOver() { // The node may have restarted since.
		r.node.NoteReleased(t.Move)
	}
	switch members := r.node.View(r.id).Members; {
	case len(members) == 0 || members[0].Node != r.node.Info.Name:
		if t.Stage == view.Ready && a.Epoch <= t.Move.Epoch && a.View.Names(r.node.Info.Name) {
			return func(ctx context.Context) error {
				if wait.Sleep(ctx, moverTick) && r.tenure() == t { // As a rule, Acquire has come by now.
					r.learnOfRelease(ctx, t.Move)
				}
				return nil
			}
		}
	case r.FailingOver() && t.Stage != view.Ready: // It can commit nothing, and would only hold up other chains' batches.
	case t.Stage == view.Frozen:
		return func(ctx context.Context) error { return r.thawWhenOverdue(ctx, t) }
	case a.Move == nil && t.Settled < a.Epoch:
		slots, any := m.SlotsOf(r.id)
		if !any {
			slots = view.NoSlots
		}
		return taking(move.Settle(a.Epoch, slots))
	case a.Move != nil && (t.Settled > a.Epoch || t.Move == *a.Move && (t.HandedOver() || t.Stage == view.Cancelled)):
	case a.Cancel:
		return taking(move.Cancel(*a.Move))
	case a.Move != nil && a.Move.To == r.id:
		return func(ctx context.Context) error { return r.takeSlots(ctx, *a.Move) }
	case t.Leftover && t.Settled == a.Epoch && m.Chain(m.ChainOf(t.Move.Slots.First)).Whole: // S8
		return func(ctx context.Context) error { _, err := r.dropLeftovers(ctx, t); return err }
	}
	return nil
}

func (r *replica) tenure() (t view.Tenure) {
	r.step(func(logic *chain.Replica) { t = logic.Tenure() })
	return t
}

func (n *node) knowsReleased(m view.Move) bool { return slices.Contains(n.Map().Released(), m) }

func (r *replica) thawWhenOverdue(ctx context.Context, frozen view.Tenure) error {
	for due := now() + r.node.Map().Timing().Transfer(longestFreeze); now() < due; {
		if !wait.Sleep(ctx, chain.TickEvery) || r.tenure() != frozen {
			return nil
		}
	}
	_, err := r.take(ctx, move.Thaw(frozen.Move, frozen.Freeze))
	return err
}

func (r *replica) dropLeftovers(ctx context.Context, t view.Tenure) (_ view.Tenure, err error) {
	for at := (move.Dropping{}); !at.Done; {
		next := new(move.Dropping)
		drop := func() (err error) {
			t, err = r.take(ctx, move.Drop(t, at, next))
			return err
		}
		if err := r.node.paceMove(ctx, 0, drop); err != nil {
			return t, err
		}
		at = *next
	}
	return t, nil
}

// paceMove commits a batch of rows, one at a time on this node, and then rests for as long as that took. So moves slow down
// as soon as commits do, whatever the cause. Across regions a commit's time is distance, and only the rate counts.
func (n *node) paceMove(ctx context.Context, bytes int, commit func() error) error {
	m := n.Map()
	if err := n.movesIn.Wait(ctx, 2*m.Settings.Replicas*bytes); err != nil { // Each member writes them to its log, and to its tables.
		return err
	} else if m.Timing().Distant() {
		return commit()
	}
	n.moveTurn.Lock()
	defer n.moveTurn.Unlock()
	began := now()
	err := commit()
	wait.Sleep(ctx, min(now()-began, moverTick))
	return err
}

var errStepRefused = errors.New("the step does not apply to the chain as it is now, or a member's disk is nearly full")

// take has the head run a step, and returns the committed tenure that follows. It does so for errStepRefused too.
func (r *replica) take(ctx context.Context, step move.Step) (view.Tenure, error) {
	w := &stepWrite{step: step, done: make(chan error, 1)}
	r.with(func(logic *chain.Replica) { logic.Write(now(), w) })
	select {
	case err := <-w.done:
		if err != nil {
			return view.Tenure{}, err
		} else if !w.applies {
			err = errStepRefused
		}
		return w.after, err
	case <-ctx.Done():
		return view.Tenure{}, ctx.Err()
	}
}

// stepWrite is a chain.Write.
type stepWrite struct {
	step    move.Step
	after   view.Tenure
	applies bool
	done    chan error
}

func (w *stepWrite) Execute(state kv.Reader, turn kv.Turn) (effects kv.Batch) {
	effects, w.after, w.applies = w.step.Execute(state, turn)
	return effects
}

func (w *stepWrite) Done(err error) { w.done <- err }

// withMoves adds to a replica's report what only the node knows.
func (r *replica) withMoves(report view.Report) view.Report {
	switch t := report.Tenure; {
	case t == nil:
	case t.Stage == view.Copying && r.mover.working.Load():
		report.Moved, report.MovingFor = r.mover.copied.Load(), (now() - chain.Time(r.mover.began.Load())).Truncate(time.Second)
	case t.Stage == view.Idle && t.Slots == view.NoSlots:
		report.Spent = r.History().Oldest().Seq >= t.Freeze.Seq
	}
	return report
}
