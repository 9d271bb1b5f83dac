package courier

import (
	"slices"
	"sync"
	"time"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/protocol/chain"
)

// outcomeWithin is how long a caller waits in one region. It leaves time to answer within 1.5 s.
const outcomeWithin = time.Second

// Write hands a client's TRANSFER to a chain's head, which is submit. w must run the request.
//
// If the caller wants the outcome, the request runs twice: now, to take the goods, and again as a
// repeat, just behind its settlement. The second reply replaces the first, so it is what any later repeat will get.
func (c *Courier) Write(id view.ChainID, request *command.Request, w chain.Write, submit func(chain.Write)) {
	if m := c.latest.Load(); m != nil && len(m.Chains) > 0 {
		request.Aim(m.ChainOf)
	}
	submit(&caller{Write: w, request: request, courier: c, chain: id, submit: submit, began: time.Now()})
}

// caller is a chain.Write that stands in for a client's.
type caller struct {
	chain.Write
	request *command.Request
	courier *Courier
	chain   view.ChainID
	submit  func(chain.Write)
	began   time.Time
	settled chan struct{} // nil unless it waits
}

func (c *caller) Execute(state kv.Reader, turn kv.Turn) kv.Batch {
	c.request.ForgetOutcome() // A dry run may have left one, and the write may decline to run now.
	effects := c.Write.Execute(state, turn)
	if turn.Budget.Spent() || !c.request.AwaitsOutcome() {
		return effects
	}
	// The head runs one write at a time, so the settlement cannot slip past before this.
	c.settled = c.courier.callers.await(c.request.TransferID())
	return effects
}

func (c *caller) Done(err error) {
	if err == nil {
		c.courier.lookSoon(c.chain)
	}
	if c.settled == nil {
		c.Write.Done(err)
		return
	}
	c.courier.hands.do(func() {
		id := c.request.TransferID()
		if err == nil {
			err = c.awaitOutcome()
		}
		c.courier.callers.leave(id, c.settled)
		c.Write.Done(err)
	})
}

// awaitOutcome returns nil once the client's write has the outcome as its reply. The goods have been
// taken, so any other end is a doubt (W4), whatever the second run said: its ID may have just expired.
func (c *caller) awaitOutcome() error {
	late := time.NewTimer(c.courier.latest.Load().Timing().Transfer(outcomeWithin) - time.Since(c.began))
	defer late.Stop()
	var look <-chan time.Time
	if _, ok := c.Write.(Portable); ok {
		look = time.Tick(askEvery)
	}
	for settled := false; !settled; {
		select {
		case <-c.settled:
			settled = true
		case <-look:
			if c.headHasMoved() {
				return c.askNewHead()
			}
		case <-late.C:
			return stillPending{}
		}
	}
	r := &repeat{Write: c.Write, request: c.request, done: make(chan error, 1)}
	c.submit(r)
	select {
	case err := <-r.done:
		if err == nil && c.request.HasOutcome() {
			return nil
		} else if err != nil {
			return c.askNewHead()
		}
	case <-late.C:
		r.abandon()
	}
	return stillPending{}
}

// stillPending is a chain.ErrInDoubt that says more.
type stillPending struct{}

func (stillPending) Error() string        { return command.ErrStillPending.Error() }
func (stillPending) Is(target error) bool { return target == chain.ErrInDoubt }

// repeat is the second run of a client's write, which may be given up while the head still has it.
type repeat struct {
	chain.Write
	request *command.Request
	done    chan error

	mu        sync.Mutex
	abandoned bool
}

func (r *repeat) Execute(state kv.Reader, turn kv.Turn) kv.Batch {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.abandoned {
		return nil
	}
	r.request.ForgetOutcome()
	return r.Write.Execute(state, turn)
}

func (r *repeat) Done(err error) { r.done <- err }

func (r *repeat) abandon() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.abandoned = true
}

// callers are those who wait for a transfer to be settled, by its ID.
type callers struct {
	mu      sync.Mutex
	waiting map[string][]chan struct{}
}

func (cs *callers) await(id string) chan struct{} {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	if cs.waiting == nil {
		cs.waiting = map[string][]chan struct{}{}
	}
	settled := make(chan struct{})
	cs.waiting[id] = append(cs.waiting[id], settled)
	return settled
}

func (cs *callers) release(id string) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	for _, settled := range cs.waiting[id] {
		close(settled)
	}
	delete(cs.waiting, id)
}

func (cs *callers) leave(id string, settled chan struct{}) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	if cs.waiting[id] = slices.DeleteFunc(cs.waiting[id], func(c chan struct{}) bool { return c == settled }); len(cs.waiting[id]) == 0 {
		delete(cs.waiting, id)
	}
}
