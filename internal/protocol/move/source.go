package move

import (
	"errors"
	"time"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/protocol/chain"
)

// Ask says what a Request is for.
type Ask uint8

// AskStanding is for any member of either chain. The others are for the source's head.
const (
	AskStanding Ask = iota
	AskThaw         // the freeze that is named
	AskOpen         // starts a copy on this link
	AskRows         // the changes since the last request, and the next rows
	AskFreeze       // and the changes up to it
	AskRelease      // the freeze that is named
)

// Request goes from a member of one chain of a move to a member of Chain.
type Request struct {
	Ask      Ask
	Chain    view.ChainID
	Move     view.Move
	Freeze   view.Position
	Keys     int64
	MaxBytes int // of rows
}

// Reply answers a Request.
type Reply struct {
	Tenure  view.Tenure // committed
	Changes []kv.Batch  // to be installed in order, and before the rows
	Rows    kv.Batch
	Walked  bool // No rows are left, but for changes.
	Froze   bool
	// Released says that the source has committed its release. Unacquired says that the target has yet to commit Acquire.
	Released, Unacquired bool
}

const (
	// walksPerReading bounds the steps of a walk that share one reading. Each reading that lists keys costs a write-back.
	walksPerReading = 128
	// maxTappedBytes of changes may wait for a target. Its copy then starts again.
	maxTappedBytes = 32 << 20
	// firstDrain is how long new transfers wait for the pending ones to end, before a freeze is put off.
	// Each later try waits a quarter longer, up to longestDrain, so that slow disks cannot put it off for good.
	firstDrain   = 50 * time.Millisecond
	longestDrain = 250 * time.Millisecond
)

var errTapEnded = errors.New("this node does not head the source in that move, or the copy has fallen too far behind")

// Responder answers the requests of one Link, one at a time.
type Responder struct {
	*Mover
	move     view.Move
	portion  command.Portion
	next     command.Bookmark
	walked   bool
	froze    view.Position
	drainFor time.Duration
	// lacked is how many bytes of changes the target took last.
	lacked int

	// These are used only within the replica's events.
	tapping     bool
	changes     []kv.Batch
	changeBytes int
}

// Respond is for a new link, whose requests are about this move.
func (m *Mover) Respond(move view.Move) *Responder {
	return &Responder{Mover: m, move: move, drainFor: firstDrain}
}

// Answer may wait for a commit. After an error the link must be closed.
func (g *Responder) Answer(request Request) (reply Reply, err error) {
	switch request.Ask {
	case AskStanding:
		reply = g.standing(g.move)
	case AskThaw:
		reply.Tenure, err = g.take(Thaw(g.move, request.Freeze))
	case AskOpen:
		err = g.open()
	case AskRows:
		reply, err = g.rows(request.MaxBytes)
		if len(reply.Rows) > 0 && !g.PaceOut(reply.Rows) { // The target's head may have no clients yet, and so see no reason to slow down.
			err = errStopping
		}
	case AskFreeze:
		reply, err = g.freeze()
	case AskRelease:
		reply.Tenure, err = g.take(Release(g.move, request.Freeze, request.Keys))
	}
	if err == errStepRefused { // The tenure says why.
		err = nil
	}
	return reply, err
}

// open follows the head's own entries, since a node may keep no feed.
func (g *Responder) open() (err error) {
	g.portion = command.Portion{Slots: g.move.Slots, Chain: g.Chain, Districts: g.Map().Settings.ChainsAtInit()}
	g.With(func(r *chain.Replica) {
		if g.tapping = r.Tap(g.tap); !g.tapping {
			err = errTapEnded
		}
	})
	return err
}

func (g *Responder) tap(applied []kv.Entry) {
	g.tapping = applied != nil
	for _, e := range applied {
		rows := g.portion.Filter(e.Effects)
		g.changeBytes += len(rows)
		if len(rows) > 0 && g.changeBytes <= maxTappedBytes {
			g.changes = append(g.changes, rows)
		}
	}
}

// End follows the link's end. It spares the slots' writes the rest of their wait for a target that has gone.
func (g *Responder) End() {
	if g.portion != (command.Portion{}) {
		g.unreadable.Store(false)
	}
	g.With(func(r *chain.Replica) {
		if g.tapping {
			r.Tap(nil)
		}
	})
	if g.froze != (view.Position{}) && g.tenure().Stage == view.Frozen {
		g.take(Thaw(g.move, g.froze)) // If this fails, the mover thaws.
	}
}

// takeChanges returns the moving slots' part of what has been applied since the last call.
func (g *Responder) takeChanges() (batches []kv.Batch, err error) {
	var changes []kv.Batch
	g.With(func(*chain.Replica) {
		if !g.tapping || g.changeBytes > maxTappedBytes {
			err = errTapEnded
		}
		changes, g.changes, g.changeBytes = g.changes, nil, 0
	})
	for _, rows := range changes {
		if last := len(batches) - 1; last >= 0 && len(batches[last])+len(rows) <= g.sizes().EntryBytes {
			batches[last] = append(batches[last], rows...)
		} else {
			batches = append(batches, rows)
		}
	}
	return batches, err
}

// rows takes the changes first, so that the rows which follow them are no older.
// The copy waits at a row that cannot be read, until that is mended, overwritten or deleted. To start again would only lead back to it.
func (g *Responder) rows(maxBytes int) (reply Reply, err error) {
	if reply.Changes, err = g.takeChanges(); err != nil {
		return reply, err
	}
	g.keepPace(reply.Changes)
	rows, readable := g.walk(maxBytes)
	g.unreadable.Store(!readable)
	if !readable && !g.Sleep(Tick) {
		return reply, errStopping
	}
	reply.Rows, reply.Walked = rows, g.walked
	return reply, nil
}

// walk returns the next rows, and moves on only if it could read them all.
// Had the state been replaced meanwhile, the tap would have ended, and no freeze would follow.
func (g *Responder) walk(maxBytes int) (rows kv.Batch, readable bool) {
	state := g.State()
	defer state.Close()
	next, walked := g.next, g.walked
	for walks := 0; !walked && walks < walksPerReading && len(rows) < maxBytes; walks++ {
		g.InTurn(func() {
			var some kv.Batch
			some, next = g.portion.Rows(state, next, maxBytes-len(rows))
			rows, walked = append(rows, some...), next == nil
		})
	}
	if state.Err() != nil {
		return nil, false
	}
	g.next, g.walked = next, walked
	return rows, true
}

func (g *Responder) freeze() (reply Reply, err error) {
	drain := func(slots view.Range) { g.With(func(r *chain.Replica) { r.Drain(g.Now(), slots) }) }
	drain(g.move.Slots)
	defer drain(view.NoSlots)
	defer g.stopSlowing()
	for due := g.Now() + g.Map().Timing().Transfer(g.drainFor); !reply.Froze; {
		// The applied state comes first, so that those who wait for a transfer have had their answers.
		if !g.hasTransfers() {
			if reply.Tenure, err = g.submitPatiently(Freeze(g.move)).outcome(); err != nil && err != errStepRefused {
				return reply, err
			}
			reply.Froze = err == nil
		}
		if !reply.Froze && (g.Now() > due || !g.Sleep(time.Millisecond)) {
			g.drainFor = min(g.drainFor*5/4, longestDrain)
			return reply, nil
		}
	}
	g.froze = reply.Tenure.Freeze
	if err := g.awaitApplied(func(t view.Tenure) bool { return t.Move == g.move && t.Freeze == g.froze }); err != nil {
		return reply, err
	}
	reply.Changes, err = g.takeChanges()
	return reply, err
}

func (g *Responder) hasTransfers() bool {
	state := g.State()
	defer state.Close()
	pending := command.HasTransfersFrom(state, g.move.Slots)
	return state.Err() != nil || pending
}
