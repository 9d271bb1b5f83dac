package move

import (
	"cmp"
	"errors"
	"iter"
	"slices"
	"time"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/protocol/chain"
)

// Sizes are those of a copy's pieces. No safety rests on them.
type Sizes struct {
	// ReplyBytes of rows are fetched at a time.
	ReplyBytes int
	// EntryBytes and EntryRows bound the target's entries. Each member's clients wait while it applies one.
	EntryBytes, EntryRows int
}

func (m *Mover) sizes() Sizes {
	return cmp.Or(m.Sizes, Sizes{ReplyBytes: 256 << 10, EntryBytes: 32 << 10, EntryRows: 512})
}

const (
	// lastBatches of changes may go into Ready. A copy is level once it lacks no more.
	lastBatches = 16
	// longestPause is how long a target waits before it asks for another freeze, after several in vain.
	longestPause = 1500 * time.Millisecond
)

var errMoveEnded = errors.New("the move has been called off")

// rangeCopy is one attempt at copying a move's rows.
type rangeCopy struct {
	*Mover
	move   view.Move
	source Link
	at     view.Tenure
	// heldSince is no later than the source began to hold the slots' writes, unless an earlier attempt asked for that.
	heldSince chain.Time
}

// takeSlots is all that the target's head does in a move.
func (m *Mover) takeSlots(move view.Move) error {
	c := &rangeCopy{Mover: m, move: move, at: m.tenure(), heldSince: m.Now()}
	if c.at.StageOf(move) != view.Ready || !m.learnOfRelease(move) {
		if err := c.untilReleased(); err != nil {
			return err
		}
		m.hearReleased(move)
	}
	_, err := m.take(Acquire(move, m.Applied()))
	if err == nil {
		m.TookOver(move, m.copied.Load(), m.Now()-c.heldSince)
	}
	return err
}

func (c *rangeCopy) ask(request Request) (Reply, error) {
	request.Chain, request.Move = c.move.From, c.move
	return c.source.Ask(request)
}

func (c *rangeCopy) untilReleased() (err error) {
	members := c.View(c.move.From).Members
	if len(members) == 0 {
		return errMoveEnded
	}
	if c.source, err = c.Dial(members[0].Node); err != nil {
		return err
	}
	defer c.source.Close()
	if c.at.StageOf(c.move) == view.Ready { // An earlier head's request for the release may still be on its way.
		if reply, err := c.ask(Request{Ask: AskThaw, Freeze: c.at.Freeze}); err != nil || reply.Tenure.StageOf(c.move) == view.Released {
			return err
		}
	}
	if c.at, err = c.take(Begin(c.move, c.at)); err != nil {
		return err
	}
	c.copied.Store(0)
	c.began.Store(int64(c.Now()))
	if c.at, err = c.dropLeftovers(c.at); err != nil {
		return err
	}
	if _, err := c.ask(Request{Ask: AskOpen}); err != nil {
		return err
	}
	for pause := Tick; ; pause = min(2*pause, longestPause) {
		if err := c.catchUp(); err != nil {
			return err
		}
		if released, err := c.handOver(); released || err != nil {
			return err
		}
		if !c.Sleep(pause) { // The slots' writes have waited in vain.
			return errStopping
		}
	}
}

// catchUp returns once it has every row, and the changes that it lacks would fit one entry.
func (c *rangeCopy) catchUp() error {
	for {
		if a := c.Map().Chain(c.Chain); a.Cancel || a.Epoch > c.move.Epoch {
			return errMoveEnded
		}
		size := c.sizes().ReplyBytes
		if c.Map().Timing().Distant() { // Each reply takes a trip, and a lap of the regions.
			size *= 8
		}
		reply, err := c.ask(Request{Ask: AskRows, MaxBytes: size})
		if err == nil {
			err = c.install(reply.Changes, reply.Rows)
		}
		if err != nil || reply.Walked && len(reply.Rows) == 0 && len(reply.Changes) <= lastBatches {
			return err
		}
		c.copied.Add(int64(len(reply.Rows)))
	}
}

// install does not pace the changes, or the copy might never catch up.
func (c *rangeCopy) install(changes []kv.Batch, rows kv.Batch) error {
	entries := convoy{mover: c.Mover}
	for _, some := range changes {
		c.fetchKeys(some)
		entries.add(Install(c.at, some))
	}
	for some := range c.sizes().entriesOf(rows) {
		c.fetchKeys(some)
		entries.addPaced(Install(c.at, some), some)
	}
	return entries.finish()
}

// fetchKeys looks up the keys that Install will count, so that the head does not wait for the disk while it holds up its clients.
func (c *rangeCopy) fetchKeys(rows kv.Batch) {
	state := c.State()
	defer state.Close()
	for op := range rows.Ops() {
		if op.Key[0] == kv.SpaceData && len(op.Field) == 0 {
			state.FirstByte(op.Key, nil)
		}
	}
	_ = state.Err() // The head will meet any damage too.
}

func (s Sizes) entriesOf(rows kv.Batch) iter.Seq[kv.Batch] {
	return func(yield func(kv.Batch) bool) {
		var entry kv.Batch
		count := 0
		for op := range rows.Ops() {
			entry.Add(op)
			count++
			if count == s.EntryRows || len(entry) >= s.EntryBytes {
				if !yield(entry) {
					return
				}
				entry, count = make(kv.Batch, 0, len(entry)), 0
			}
		}
		if count > 0 {
			yield(entry)
		}
	}
}

// handOver is the part of a move for which the slots' writes wait. If it does not get the release, the source has thawed.
func (c *rangeCopy) handOver() (released bool, err error) {
	c.heldSince = c.Now()
	frozen, err := c.ask(Request{Ask: AskFreeze})
	if err != nil || !frozen.Froze {
		return false, err
	}
	last, keys := max(len(frozen.Changes)-lastBatches, 0), new(int64)
	for len(slices.Concat(frozen.Changes[last:]...)) > 2*lastBatches*c.sizes().EntryBytes && last < len(frozen.Changes)-1 {
		last++ // One client's write may be nearly as large as an entry can be.
	}
	if err := c.install(frozen.Changes[:last], nil); err != nil {
		return false, err
	}
	if c.at, err = c.submitPatiently(Ready(c.at, slices.Concat(frozen.Changes[last:]...), frozen.Tenure.Freeze, keys)).outcome(); err != nil {
		return false, err
	}
	reply, err := c.ask(Request{Ask: AskRelease, Freeze: c.at.Freeze, Keys: *keys})
	return err == nil && reply.Tenure.StageOf(c.move) == view.Released, err
}
