package node

import (
	"context"
	"errors"
	"net"
	"slices"

	"github.com/tallow-arcade/picket/internal/chain"
	"github.com/tallow-arcade/picket/internal/kv"
	"github.com/tallow-arcade/picket/internal/move"
	"github.com/tallow-arcade/picket/internal/transport"
	"github.com/tallow-arcade/picket/internal/view"
	"github.com/tallow-arcade/picket/internal/wait"
)

// sourceLink is a target's connection to a member of the source.
type sourceLink struct {
	net.Conn
	move view.Move
}

// dialSource returns a link that ends with ctx.
func (n *node) dialSource(ctx context.Context, node string, m view.Move) (sourceLink, error) {
	conn, err := n.cluster.Load().mesh.Dial(ctx, node, transport.Move)
	if err == nil {
		context.AfterFunc(ctx, func() { conn.Close() })
	}
	return sourceLink{conn, m}, err
}

func (l sourceLink) ask(request moveRequest) (reply moveReply, err error) {
	request.Move = l.move
	if err = sendChecked(l, request); err == nil {
		err = receiveChecked(l, &reply)
	}
	if err == nil && reply.Error != "" {
		err = errors.New(reply.Error)
	}
	return reply, err
}

// learnOfRelease asks all of the source's members, since its head may be dead with no manager to replace it (S5).
func (r *replica) learnOfRelease(ctx context.Context, m view.Move) bool {
	n := r.node
	if source := n.View(m.From); source != nil && !n.knowsReleased(m) {
		ctx, cancel := context.WithTimeout(ctx, n.Map().Timing().Dial(longestFreeze))
		defer cancel()
		answers := make(chan bool, len(source.Members))
		for _, node := range source.Nodes() {
			n.background(func() {
				var reply moveReply
				link, err := n.dialSource(ctx, node, m)
				if err == nil {
					reply, err = link.ask(moveRequest{Ask: askTenure})
				}
				answers <- err == nil && reply.Tenure.StageOf(m) == view.Released
			})
		}
		for range source.Members {
			if <-answers {
				n.NoteReleased(m)
				break
			}
		}
	}
	if !n.knowsReleased(m) {
		return false
	}
	r.with(func(logic *chain.Replica) { logic.HearReleased(now(), m) })
	return true
}

// takeSlots is all that the target's head does in a move.
func (r *replica) takeSlots(ctx context.Context, m view.Move) error {
	if t := r.tenure(); t.StageOf(m) != view.Ready || !r.learnOfRelease(ctx, m) {
		if err := r.copyUntilReleased(ctx, m, t); err != nil {
			return err
		}
		r.node.NoteReleased(m)
		r.with(func(logic *chain.Replica) { logic.HearReleased(now(), m) })
	}
	var applied view.Position
	r.step(func(*chain.Replica) { applied = r.History().Newest() })
	_, err := r.take(ctx, move.Acquire(m, applied))
	if err == nil {
		r.node.Logger.Info("took slots over", "slots", m.Slots, "from", m.From, "to", m.To, "bytes", r.mover.copied.Load())
	}
	return err
}

var errMoveEnded = errors.New("the move has been called off")

func (r *replica) copyUntilReleased(ctx context.Context, m view.Move, t view.Tenure) (err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	members := r.node.View(m.From).Members
	if len(members) == 0 {
		return errMoveEnded
	}
	c := &rangeCopy{replica: r}
	if c.source, err = r.node.dialSource(ctx, members[0].Node, m); err != nil {
		return err
	}
	if t.StageOf(m) == view.Ready { // An earlier head's request for the release may still be on its way.
		if reply, err := c.source.ask(moveRequest{Ask: askThaw, Freeze: t.Freeze}); err != nil || reply.Tenure.StageOf(m) == view.Released {
			return err
		}
	}
	if _, err := c.source.ask(moveRequest{Ask: askOpen}); err != nil {
		return err
	}
	r.mover.copied.Store(0)
	r.mover.began.Store(int64(now()))
	if t, err = r.take(ctx, move.Begin(m, t)); err != nil {
		return err
	}
	if c.at, err = r.dropLeftovers(ctx, t); err != nil {
		return err
	}
	for pause := moverTick; ; pause = min(2*pause, supplySilence/2) {
		if err := c.catchUp(ctx); err != nil {
			return err
		}
		if released, err := c.handOver(ctx); released || err != nil {
			return err
		}
		wait.Sleep(ctx, pause) // The slots' writes have waited in vain.
	}
}

// rangeCopy is one attempt at copying a move's rows.
type rangeCopy struct {
	*replica
	source sourceLink
	at     view.Tenure
}

// catchUp returns once it has every row, and the changes that it lacks would fit one entry.
func (c *rangeCopy) catchUp(ctx context.Context) error {
	for {
		if a := c.node.Map().Chain(c.id); a.Cancel || a.Epoch > c.source.move.Epoch {
			return errMoveEnded
		}
		reply, err := c.source.ask(moveRequest{Ask: askRows})
		if err != nil {
			return err
		}
		install := func() error { return c.install(ctx, reply.Batches) }
		if reply.RowBytes == 0 { // Changes alone are not paced, or the copy might never catch up.
			err = install()
		} else {
			err = c.node.paceMove(ctx, reply.RowBytes, install)
		}
		if err != nil || reply.Walked && len(reply.Batches) <= 1 {
			return err
		}
		c.mover.copied.Add(int64(reply.RowBytes))
	}
}

func (c *rangeCopy) install(ctx context.Context, batches []kv.Batch) error {
	for _, rows := range batches {
		if _, err := c.take(ctx, move.Install(c.at, rows)); err != nil {
			return err
		}
	}
	return nil
}

// handOver is the part of a move for which the slots' writes wait. If it does not get the release, the source has thawed.
func (c *rangeCopy) handOver(ctx context.Context) (released bool, err error) {
	frozen, err := c.source.ask(moveRequest{Ask: askFreeze})
	if err != nil || !frozen.Froze {
		return false, err
	}
	last, keys := max(len(frozen.Batches)-1, 0), new(int64)
	if err := c.install(ctx, frozen.Batches[:last]); err != nil {
		return false, err
	}
	if c.at, err = c.take(ctx, move.Ready(c.at, slices.Concat(frozen.Batches[last:]...), frozen.Tenure.Freeze, keys)); err != nil {
		return false, err
	}
	reply, err := c.source.ask(moveRequest{Ask: askRelease, Freeze: c.at.Freeze, Keys: *keys})
	return err == nil && reply.Tenure.StageOf(c.source.move) == view.Released, err
}
