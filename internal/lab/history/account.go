package history

import (
	"context"
	cryptorand "crypto/rand"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/google/uuid"

	"github.com/tallow-arcade/picket/internal/model/view"
)

const (
	maxAmount = 1 << 40
	// retryPause is how soon a writer tries again, unless its pace is slow, and so
	// how exactly the record shows when a chain resumed.
	retryPause = 150 * time.Millisecond
	// settledKept requests of each account are candidates for a repeat.
	settledKept = 8
)

// account is one chain's keys, and the clients that use them.
type account struct {
	chain                        view.ChainID
	tag, balanceKey, receiptsKey string
	pace                         time.Duration
	tenantTag                    string
	namesakeKey                  func() string
	cursor                       string   // the follower's
	sent                         sync.Map // the IDs of its requests, by which to find them in the feed
	// stir wakes a reader when a write sets out and when it returns, since that
	// is when a replica could answer too early or too late.
	stir    chan struct{}
	rentals []*Rental // the renter's, until it has stopped

	mu       sync.Mutex
	route    route
	doubts   []Request // which may have been applied
	settled  []Request // a fair sample of those with a final reply, however old
	nSettled int
}

func (a *account) currentRoute() route {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.route
}

// writer is a well-behaved client of the head, which retries and repeats.
func (p *Probe) writer(ctx context.Context, a *account) {
	for pause := a.pace; rest(ctx, pause, nil); {
		op := a.nextWrite()
		op.Node = a.currentRoute().members[0]
		var twin sync.WaitGroup
		if op.Kind == Write && rand.IntN(10) == 0 {
			twin.Go(func() { p.write(ctx, a, op) })
		}
		if op.Kind == Write {
			twin.Go(func() { p.namesake(ctx, a, op.ID) })
		}
		result := p.write(ctx, a, op)
		twin.Wait()
		pause = min(a.pace, max(retryPause, a.pace/4))
		if result.Kind == Write && result.Outcome.Final() && !result.Again {
			pause = a.pace
		}
	}
}

// straggler is a client whose map is out of date. It writes to deposed heads,
// and to the other replicas when there are none.
func (p *Probe) straggler(ctx context.Context, a *account) {
	for rest(ctx, 2*a.pace, nil) {
		r := a.currentRoute()
		node := pick(r.members)
		if len(r.deposed) > 0 && rand.IntN(4) > 0 {
			node = pick(r.deposed)
		}
		p.write(ctx, a, Op{Kind: Write, Node: node, Request: newRequest()})
	}
}

// reader reads from every replica, and from those that used to be.
func (p *Probe) reader(ctx context.Context, a *account) {
	for rest(ctx, a.pace, a.stir) {
		r := a.currentRoute()
		p.exchange(ctx, a, Op{Kind: Read, Node: pick(slices.Concat(r.members, r.former))})
	}
}

func (a *account) nextWrite() Op {
	a.mu.Lock()
	defer a.mu.Unlock()
	switch dice := rand.IntN(10); {
	case dice < 5 && len(a.doubts) > 0:
		return Op{Kind: Write, Request: a.doubts[0], Again: true}
	case dice == 5 && len(a.settled) > 0:
		return Op{Kind: Write, Request: pick(a.settled), Again: true}
	case dice == 6:
		return Op{Kind: Peek}
	}
	return Op{Kind: Write, Request: newRequest()}
}

// newRequest spends a little more often than it earns, so that some are refused.
// The store keeps the two forms of ID differently (W6).
func newRequest() Request {
	r := Request{ID: cryptorand.Text()[:16], Amount: 1 + rand.Int64N(maxAmount)}
	if rand.IntN(100) < 55 {
		r.Amount = -r.Amount
	}
	if rand.IntN(2) == 0 {
		r.ID = uuid.Must(uuid.NewV7()).String()
	}
	return r
}

// write never sends a new request again if it was turned away, so that an audit
// shows whether that refusal was true.
func (p *Probe) write(ctx context.Context, a *account, op Op) Op {
	a.stirReader()
	if p.config.Follows {
		a.sent.Store(op.ID, true)
	}
	op = p.exchange(ctx, a, op)
	if op.Kind != Write || op.Outcome.Void() {
		return op
	}
	a.stirReader()

	a.mu.Lock()
	defer a.mu.Unlock()
	a.doubts = slices.DeleteFunc(a.doubts, func(r Request) bool { return r == op.Request })
	if !op.Outcome.Final() {
		a.doubts = append(a.doubts, op.Request)
	} else if a.nSettled++; len(a.settled) < settledKept {
		a.settled = append(a.settled, op.Request)
	} else if i := rand.IntN(a.nSettled); i < settledKept {
		a.settled[i] = op.Request
	}
	return op
}

func (a *account) stirReader() {
	select {
	case a.stir <- struct{}{}:
	default:
	}
}

// rest waits for about d, or until it is woken. It reports whether to go on.
func rest(ctx context.Context, d time.Duration, wake <-chan struct{}) bool {
	select {
	case <-time.After(d/2 + rand.N(d)):
	case <-wake:
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}
