package resp

import (
	"io"
	"sync"
	"sync/atomic"
	"time"
)

// Budget bounds the memory that all of a node's connections hold together: requests that are
// half received or unanswered, and replies that are being built, wait their turn, or are unread.
//
// Up to three quarters of the limit, anyone may take memory. Beyond that the node is short, and
// large requests and replies wait for room. Waiting alone would let clients that never read keep
// the room for good, so the budget also disconnects the clients that it is waiting for. It starts
// with the one whose bytes, multiplied by the time that it has kept them waiting, are the most.
type Budget struct {
	limit int64
	used  atomic.Int64

	mu         sync.Mutex
	accounts   map[*Account]struct{}
	nextSearch time.Time
}

const (
	// A client may keep a node waiting for so long when that is short of memory, and when it is at its limit.
	patienceWhenShort = time.Second
	patienceAtLimit   = 100 * time.Millisecond
	// searchPause follows a search that found no client to disconnect, since a search visits them all.
	searchPause = 10 * time.Millisecond
)

// NewBudget returns a budget of so many bytes.
func NewBudget(limit int64) *Budget { return &Budget{limit: limit, accounts: map[*Account]struct{}{}} }

// Used returns the bytes that all accounts hold.
func (b *Budget) Used() int64 { return b.used.Load() }

// Short reports whether connections should take no more than they must.
func (b *Budget) Short() bool { return b.Used() >= b.shortAt() }

func (b *Budget) shortAt() int64 { return b.limit / 4 * 3 }

// reclaim disconnects clients that have outlasted the patience, until at most target bytes are used.
func (b *Budget) reclaim(target int64, patience time.Duration) (reached bool) {
	if b.Used() <= target {
		return true
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	for now := time.Now(); b.Used() > target; {
		if target < 0 || now.Before(b.nextSearch) {
			return false
		}
		var worst *Account
		var worstCost float64
		for a := range b.accounts {
			held, waited := a.waiting(now)
			if cost := float64(held) * waited.Seconds(); waited >= patience && cost > worstCost {
				worst, worstCost = a, cost
			}
		}
		if worst == nil {
			b.nextSearch = now.Add(searchPause)
			return false
		}
		worst.closeLocked()
		go worst.conn.Close() // Under TLS this may wait for the other side.
	}
	return true
}

// Account is one connection's share of a Budget. It is safe for concurrent use.
type Account struct {
	budget *Budget
	conn   io.Closer

	mu     sync.Mutex
	held   int64
	closed bool
	since  [3]time.Time // for each direction, when the node began to wait for the client; zero if it does not
}

type direction int

const (
	input direction = iota
	output
	transaction
)

// Open returns an empty account. The budget may close conn to get the account's memory back.
func (b *Budget) Open(conn io.Closer) *Account {
	a := &Account{budget: b, conn: conn}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.accounts[a] = struct{}{}
	return a
}

// Close gives back all that the account holds. From then on it has room for nothing.
func (a *Account) Close() {
	a.budget.mu.Lock()
	defer a.budget.mu.Unlock()
	a.closeLocked()
}

func (a *Account) closeLocked() {
	delete(a.budget.accounts, a)
	a.mu.Lock()
	defer a.mu.Unlock()
	a.budget.used.Add(-a.held)
	a.held, a.closed = 0, true
}

// Add counts memory that the connection cannot do without, or with a negative n memory that it has freed.
// It reports whether the account is still open.
func (a *Account) Add(n int64) bool {
	if n > 0 {
		a.budget.reclaim(a.budget.limit-n, patienceAtLimit)
	}
	return a.add(n)
}

func (a *Account) add(n int64) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	if !a.closed {
		a.held += n
		a.budget.used.Add(n)
	}
	return !a.closed
}

// Reserve counts memory that the connection is about to take, unless that would leave the node short.
func (a *Account) Reserve(n int64) bool {
	if !a.add(n) { // It counts first, so that two connections cannot both take the last of the room.
		return false
	}
	if a.budget.reclaim(a.budget.shortAt(), patienceWhenShort) {
		return true
	}
	a.add(-n)
	return false
}

// HasRoom reports whether Reserve would succeed.
func (a *Account) HasRoom(n int64) bool {
	return a.add(0) && a.budget.reclaim(a.budget.shortAt()-n, patienceWhenShort)
}

// AwaitExec says since when the account has held a large transaction for its client, or with the zero Time that it no longer does.
func (a *Account) AwaitExec(since time.Time) { a.waitSince(transaction, since) }

func (a *Account) waitSince(d direction, since time.Time) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.since[d] = since
}

// waiting returns what the account holds, and for how long its client has kept the node waiting.
func (a *Account) waiting(now time.Time) (held int64, waited time.Duration) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, since := range a.since {
		if !since.IsZero() {
			waited = max(waited, now.Sub(since))
		}
	}
	return a.held, waited
}
