package node

import (
	"bufio"
	"cmp"
	"errors"
	"net"
	"time"

	"github.com/tallow-arcade/picket/internal/chain"
	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/kv"
	"github.com/tallow-arcade/picket/internal/move"
	"github.com/tallow-arcade/picket/internal/view"
	"github.com/tallow-arcade/picket/internal/wait"
)

type moveAsk uint8

const (
	askTenure  moveAsk = iota // of any member; the others are for the head
	askThaw                   // the freeze that is named
	askOpen                   // starts a copy on this connection
	askRows                   // the changes since the last request, and the next rows
	askFreeze                 // and the changes up to it
	askRelease                // the freeze that is named
)

type moveRequest struct {
	Ask    moveAsk
	Move   view.Move
	Freeze view.Position
	Keys   int64
}

type moveReply struct {
	Error    string
	Tenure   view.Tenure // committed
	Batches  []kv.Batch  // to be installed in order
	RowBytes int         // their part that is no change
	Walked   bool        // No rows are left, but for changes.
	Froze    bool
}

const (
	// moveBatchBytes is about the size of a target's entries, behind which its own clients' writes wait.
	moveBatchBytes = 64 << 10
	// changeBatchBytes is larger, so that a copy gains on the busiest source.
	changeBatchBytes = 1 << 20
	// maxTappedBytes of changes may wait for a target. Its copy then starts again.
	maxTappedBytes = 32 << 20
	// longestMovePause is how long a target may be silent.
	longestMovePause = 5 * time.Minute
	// longestDrain is how long new transfers wait for the pending ones to end, before a freeze is put off.
	longestDrain = 100 * time.Millisecond
)

var errTapEnded = errors.New("this node does not head the source in that move, or the copy has fallen too far behind")

// giving is the source's side of one connection from a target.
type giving struct {
	*replica
	move    view.Move
	portion command.Portion
	next    command.Bookmark
	walked  bool
	froze   view.Position

	// The replica's lock guards these.
	tapping     bool
	changes     []kv.Batch
	changeBytes int
}

func (n *node) serveMove(c *cluster, conn net.Conn) error {
	var g *giving
	requests := bufio.NewReader(conn)
	for {
		var request moveRequest
		// The target may wait long for its turn at the pacer, and hangs up when it likes.
		conn.SetReadDeadline(time.Now().Add(longestMovePause))
		if _, err := requests.Peek(1); err != nil {
			return nil
		} else if err := receiveChecked(peeked{conn, requests}, &request); err != nil {
			return err
		}
		if g == nil {
			if g = (&giving{replica: c.replica(request.Move.From), move: request.Move}); g.replica == nil {
				return nil
			}
			defer g.end()
		}
		reply, err := g.answer(request)
		if err != nil && err != errStepRefused {
			reply = moveReply{Error: err.Error()}
		}
		if err := sendChecked(conn, reply); err != nil || reply.Error != "" {
			return err
		}
	}
}

// peeked is a connection whose input goes through a buffer.
type peeked struct {
	net.Conn
	input *bufio.Reader
}

func (p peeked) Read(b []byte) (int, error) { return p.input.Read(b) }

func (g *giving) answer(request moveRequest) (reply moveReply, err error) {
	switch request.Ask {
	case askTenure:
		reply.Tenure = g.tenure()
	case askThaw:
		reply.Tenure, err = g.take(g.node.ctx, move.Thaw(g.move, request.Freeze))
	case askOpen:
		err = g.open()
	case askRows:
		return g.rows()
	case askFreeze:
		return g.freeze()
	case askRelease:
		reply.Tenure, err = g.take(g.node.ctx, move.Release(g.move, request.Freeze, request.Keys))
	}
	return reply, err
}

// open follows the head's own entries, since a node may keep no feed.
func (g *giving) open() (err error) {
	g.portion = command.Portion{Slots: g.move.Slots, Chain: g.id, Districts: g.node.Map().Settings.ChainsAtInit()}
	g.step(func(logic *chain.Replica) {
		if g.tapping = logic.Tap(g.tap); !g.tapping {
			err = errTapEnded
		}
	})
	return err
}

func (g *giving) tap(applied []kv.Entry) {
	g.tapping = applied != nil
	for _, e := range applied {
		if g.changeBytes += len(e.Effects); g.changeBytes <= maxTappedBytes {
			g.changes = append(g.changes, e.Effects)
		}
	}
}

// end spares the slots' writes the rest of their wait for a target that has gone.
func (g *giving) end() {
	g.step(func(logic *chain.Replica) {
		if g.tapping {
			logic.Tap(nil)
		}
	})
	if g.froze != (view.Position{}) && g.tenure().Stage == view.Frozen {
		g.take(g.node.ctx, move.Thaw(g.move, g.froze)) // If this fails, the mover thaws.
	}
}

// takeChanges returns the moving slots' part of what has been applied since the last call.
func (g *giving) takeChanges() (batches []kv.Batch, err error) {
	var changes []kv.Batch
	g.step(func(*chain.Replica) {
		if !g.tapping || g.changeBytes > maxTappedBytes {
			err = errTapEnded
		}
		changes, g.changes, g.changeBytes = g.changes, nil, 0
	})
	for _, effects := range changes {
		batches = addToBatches(batches, g.portion.Filter(effects))
	}
	return batches, err
}

func addToBatches(batches []kv.Batch, rows kv.Batch) []kv.Batch {
	if last := len(batches) - 1; last >= 0 && len(batches[last])+len(rows) <= changeBatchBytes {
		batches[last] = append(batches[last], rows...)
	} else if len(rows) > 0 {
		batches = append(batches, rows)
	}
	return batches
}

// rows takes the changes first, so that the rows which follow them are no older.
func (g *giving) rows() (reply moveReply, err error) {
	if reply.Batches, err = g.takeChanges(); err != nil || g.walked {
		reply.Walked = true
		return reply, err
	}
	size := moveBatchBytes
	if g.node.Map().Timing().Distant() { // Each batch takes a lap of the regions.
		size *= 16
	}
	state := g.State()
	rows, next := g.portion.Rows(state, g.next, size)
	err = state.Err()
	state.Close()
	g.next, g.walked = next, next == nil
	reply.Batches, reply.RowBytes = addToBatches(reply.Batches, rows), len(rows)
	return reply, err // Had the state been replaced meanwhile, the tap would have ended, and no freeze would follow.
}

func (g *giving) freeze() (reply moveReply, err error) {
	ctx := g.node.ctx
	drain := func(slots view.Range) { g.with(func(logic *chain.Replica) { logic.Drain(now(), slots) }) }
	drain(g.move.Slots)
	defer drain(view.NoSlots)
	for due := now() + g.node.Map().Timing().Transfer(longestDrain); !reply.Froze; {
		// The applied state comes first, so that those who wait for a transfer have had their answers.
		if !g.hasTransfers() {
			if reply.Tenure, err = g.take(ctx, move.Freeze(g.move)); err != nil && err != errStepRefused {
				return reply, err
			}
			reply.Froze = err == nil
		}
		if !reply.Froze && (now() > due || !wait.Sleep(ctx, time.Millisecond)) {
			return reply, nil
		}
	}
	g.froze = reply.Tenure.Freeze
	for t := g.tenure(); t.Freeze != g.froze; t = g.tenure() { // It has committed, but a large entry is applied aside.
		if g.Status().Role != chain.Head || t.Move == g.move && t.Freeze.Compare(g.froze) > 0 || !wait.Sleep(ctx, time.Millisecond) {
			return reply, cmp.Or(ctx.Err(), errTapEnded)
		}
	}
	reply.Batches, err = g.takeChanges()
	return reply, err
}

func (g *giving) hasTransfers() bool {
	state := g.State()
	defer state.Close()
	pending := command.HasTransfersFrom(state, g.move.Slots)
	return state.Err() != nil || pending
}
