package node

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/protocol/chain"
	"github.com/tallow-arcade/picket/internal/protocol/move"
	"github.com/tallow-arcade/picket/internal/store/pacer"
	"github.com/tallow-arcade/picket/internal/sys/wait"
)

// mover runs the jobs of a replica's move.Mover, one of each kind at a time.
type mover struct {
	logic               atomic.Pointer[move.Mover] // see replica.moves
	stepping, inquiring atomic.Bool
}

// moves returns the replica's mover, which it gets only once chains have begun to split or merge.
func (r *replica) moves() *move.Mover {
	if r.mover.logic.Load() == nil {
		r.mover.logic.CompareAndSwap(nil, &move.Mover{Host: moveHost{r.node, r}, Chain: r.id, Node: r.node.Info.Name})
	}
	return r.mover.logic.Load()
}

// runMovers runs until ctx ends.
func (n *node) runMovers(ctx context.Context) {
	for pause := move.Tick; n.movesChanged.Wait(ctx, pause); {
		pause = wait.Round(time.Second)
		m := n.Map()
		if m == nil || m.Settings.FirstChains == 0 {
			continue
		}
		for r := range n.replicas() {
			if int(r.id) < len(m.Chains) && !r.moves().AtRest() {
				pause = move.Tick
				r.startJob(&r.mover.stepping, r.moves().DueStep)
				r.startJob(&r.mover.inquiring, r.moves().DueInquiry)
			}
		}
	}
}

func (r *replica) startJob(working *atomic.Bool, due func() move.Job) {
	if working.Load() {
		return
	}
	if n, job := r.node, due(); job != nil {
		working.Store(true)
		n.background(func() {
			if err := job(); err != nil && n.ctx.Err() == nil {
				n.Logger.Debug("a step of a move will be tried again", "chain", r.id, "error", err)
				wait.Sleep(n.ctx, move.Tick)
			}
			working.Store(false)
		})
	}
}

// moveHost is a move.Host.
type moveHost struct {
	*node
	replica *replica
}

func (h moveHost) KnowsReleased(m view.Move) bool  { return slices.Contains(h.Map().Released(), m) }
func (h moveHost) Sleep(d time.Duration) bool      { return wait.Sleep(h.ctx, d) }
func (h moveHost) State() kv.Reading               { return h.replica.State() }
func (h moveHost) Peek(look func(*chain.Replica))  { h.replica.step(look) }
func (h moveHost) With(event func(*chain.Replica)) { h.replica.with(event) }

func (h moveHost) Applied() (at view.Position) {
	h.replica.step(func(*chain.Replica) { at = h.replica.History().Newest() })
	return at
}

func (h moveHost) KeepState() error {
	err := h.replica.disk.SetStateAside(h.ctx)
	if err != nil && h.ctx.Err() == nil {
		h.Logger.Warn("writes to the slots of a move that was called off could not be set aside, so the move cannot end; make room", "chain", h.replica.id, "error", err)
		wait.Sleep(h.ctx, awaitRoom)
	}
	return err
}

// quietMoveShare has moves give way even to a few clients. Their entries share the log and the loop with those clients' requests, and with other moves' hand-overs.
const quietMoveShare = 1.0 / 16

// rowCost is how many bytes take a member as long as one more row does.
const rowCost = 32

func (h moveHost) PaceIn(rows kv.Batch) bool  { return h.pace(h.movesIn, rows) }
func (h moveHost) PaceOut(rows kv.Batch) bool { return h.pace(h.movesOut, rows) }

func (h moveHost) InTurn(step func()) { h.walks.Take(step) }

// pace charges the rows once for each member.
func (h moveHost) pace(leisure *pacer.Leisure, rows kv.Batch) bool {
	cost := len(rows)
	for range rows.Ops() {
		cost += rowCost
	}
	return leisure.Wait(h.ctx, h.Map().Settings.Replicas*cost) == nil
}

func (h moveHost) Expect() (done func(error), wait func() error) {
	outcome := make(chan error, 1)
	return func(err error) { outcome <- err }, func() error {
		select {
		case err := <-outcome:
			return err
		case <-h.ctx.Done():
			return h.ctx.Err()
		}
	}
}

func (h moveHost) TookOver(m view.Move, bytes int64, held time.Duration) {
	h.Logger.Info("took slots over", "slots", m.Slots, "from", m.From, "to", m.To, "bytes", bytes, "held", held.Round(time.Millisecond))
}

// withMoves adds to a replica's report what only the node knows. It runs under the replica's lock, so it must not read the disk.
func (r *replica) withMoves(report view.Report) view.Report {
	if logic := r.mover.logic.Load(); logic != nil {
		report.MoveUnreadable = logic.Unreadable()
	}
	switch t := report.Tenure; {
	case report.Log != nil && report.Log.Seq == 0: // Whatever disk it has lost, that one's feed would have run out by now.
		report.Spent = now()-r.node.started >= r.node.store.FeedStays()
	case t == nil:
	case t.Stage == view.Copying && r.mover.stepping.Load():
		copied, began := r.moves().Progress()
		report.Moved, report.MovingFor = copied, (now() - began).Truncate(time.Second)
	case t.Stage == view.Idle && t.Slots == view.NoSlots:
		report.Spent = r.disk.LeftFeed(t.Freeze.Seq)
	}
	return report
}
