package pipeline

import (
	"bytes"
	"errors"
	"hash/maphash"
	"slices"
	"time"

	"github.com/tallow-arcade/picket/internal/chain"
)

// A stock client sends a write that got TRYAGAIN again by itself, after the rest of its pipeline. Had a later write on the
// slot passed it, the two would take effect in the wrong order. So those are refused too: the ones in its lane, and for a
// moment the ones that are yet to be read. A read that is refused does the same to the writes in its lane.

// refusal is what a client's pipeline remembers of a slot's first refused write.
type refusal struct {
	err       error
	at, until time.Duration
	digest    uint64 // of the request, whose repeat shows that the client has heard
}

// refusalLasts is time enough for the rest of a pipeline to arrive.
const refusalLasts = time.Second

var digestSeed = maphash.MakeSeed()

func (c *call) digest() uint64 { return maphash.Bytes(digestSeed, c.arena) }

// keepsOrder reports whether the call is a write that must neither pass another nor be passed. Transfers keep no order.
func (c *call) keepsOrder() bool { return c.write && !c.request.IsTransfer() }

// tryAgain returns the TRYAGAIN with which a call has finished, or nil.
func (c *call) tryAgain() error {
	if c.failure == nil && bytes.HasPrefix(c.reply, []byte("-TRYAGAIN ")) {
		return chain.TryAgain(bytes.TrimSpace(c.reply[len("-TRYAGAIN "):]))
	} else if _, is := errors.AsType[chain.TryAgain](c.failure); is || slices.Contains(laneRefusals, c.failure) {
		return c.failure
	}
	return nil
}

// refuseBehind follows the end of a lane's first call.
func (p *Pipeline) refuseBehind(c *call) {
	l := c.lane
	if c.refusal != nil || !c.keepsOrder() && (c.write || l.lastWrite <= c.number) {
		return
	}
	err := c.tryAgain()
	if err == nil {
		return
	}
	l.lastWrite = 0
	for behind := c.nextInLane; behind != nil; behind = behind.nextInLane {
		if behind.keepsOrder() {
			behind.refusal = err
			l.fence.Store(true)
		}
	}
	if p.conn.FromNode || !c.write {
		return
	}
	if p.refusals == nil {
		p.refusals = map[uint64]refusal{}
	}
	until := p.now // A short pipeline has arrived whole.
	if p.sinceIdle >= smallestPart {
		until += refusalLasts
	}
	p.refusals[l.key], p.refusingUntil = refusal{err, p.now, until, c.digest()}, max(p.refusingUntil, until)
}

// refusalFor returns the error for a new call that may have been sent along with a refused one, or nil.
func (p *Pipeline) refusalFor(c *call, lane uint64) error {
	r, found := p.refusals[lane]
	if !found || !c.keepsOrder() {
		return nil
	}
	if p.arrived > r.until || p.arrived > r.at && c.digest() == r.digest {
		delete(p.refusals, lane)
		return nil
	}
	return r.err
}
