package resp

import (
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallow-arcade/picket/internal/sys/wait"
)

// Budget is the account of all the memory that clients can make a node hold. When it runs low,
// they wait, and are read more slowly. Nothing is refused.
//
// It has a part for each stage of a request's life, so that what waits at one stage cannot take the memory
// that a later stage needs. Queues get a share of what is free, and so shrink as more clients fill
// theirs. A large request or reply is of no use in part, so these claim their memory whole, and take turns.
//
// A turn is fair only if it ends. An open transaction or a stream lasts for as long as
// its client likes, so each has a part of its own, in which it holds as little as it can.
type Budget struct {
	Openings     *wait.Semaphore // requests and transactions that are over their connection's allowance, until they turn out to be large
	Requests     *wait.Semaphore // large requests, as they arrive
	Transactions *wait.Semaphore // large transactions, from MULTI to EXEC
	Overdraft    *wait.Semaphore // lets one of those go on, to at most 10 MiB, while they have used up their part
	Replies      *wait.Semaphore // large replies and pieces, from when they are made until there is room for them in Unread
	Relays       *wait.Semaphore // likewise, those that come from another node
	Streams      *wait.Semaphore // what streamed reads keep between their pieces
	BriefStreams *wait.Semaphore // likewise, for those of a few pieces, while longer ones have used up that part
	Results      *wait.Semaphore // likewise, for those that keep a whole result, such as a script's or a union
	Queued       Pool            // requests under way, and replies that wait for earlier ones
	Unread       Pool            // replies that the client has yet to read

	// Words is for requests of many words, from when they are whole until their connection has room for the next.
	Words [len(wordClasses)]*wait.Semaphore

	// Stalled counts the clients that have been cut off.
	Stalled atomic.Uint64
	readers atomic.Int64 // that have joined
	logger  *slog.Logger
}

// Small is the most that a request or a reply can take without a claim.
const Small = 64 << 10

// NewBudget returns a budget of 680 MiB.
func NewBudget(logger *slog.Logger) *Budget {
	return &Budget{
		Openings: wait.NewSemaphore(64 << 20), Requests: wait.NewSemaphore(96 << 20),
		Words:        [...]*wait.Semaphore{wait.NewSemaphore(32 << 20), wait.NewSemaphore(32 << 20), wait.NewSemaphore(32 << 20)},
		Transactions: wait.NewSemaphore(38 << 20), Overdraft: wait.NewSemaphore(1),
		Replies: wait.NewSemaphore(48 << 20), Relays: wait.NewSemaphore(48 << 20),
		Streams: wait.NewSemaphore(32 << 20), BriefStreams: wait.NewSemaphore(8 << 20), Results: wait.NewSemaphore(48 << 20),
		Queued: Pool{size: 64 << 20}, Unread: Pool{size: 128 << 20}, logger: logger,
	}
}

// allowance is how much of its requests a connection may hold without a claim. That is Small, unless there are thousands of them.
func (b *Budget) allowance() int {
	const forAll, least = 64 << 20, 16 << 10
	allowance := Small
	for readers := int(b.readers.Load()); allowance*readers > forAll && allowance > least; {
		allowance /= 2
	}
	return allowance
}

// freeWords is how many words a connection's request may have without a claim.
func (b *Budget) freeWords() int {
	const forAll, most = 128 << 20 / WordCost, 16 << 10
	return min(forAll/int(b.readers.Load()), most)
}

// Pool is memory that many queues draw on.
type Pool struct {
	size int64
	Used atomic.Int64
}

// Free may be negative, since each connection may always have a little.
func (p *Pool) Free() int64 { return p.size - p.Used.Load() }

// short reports whether some clients are waiting for memory that others hold.
func (b *Budget) short() bool {
	return b.Openings.Contended() || b.Requests.Contended() || slices.ContainsFunc(b.Words[:], (*wait.Semaphore).Contended) ||
		b.Transactions.Contended() || b.Replies.Contended() ||
		b.Relays.Contended() || b.Streams.Contended() || b.BriefStreams.Contended() || b.Results.Contended() ||
		b.Queued.Free() < b.Queued.size/4 || b.Unread.Free() < b.Unread.size/4
}

const (
	// A client has stalled if it holds memory, and has not sent or read another Small bytes for
	// StallLimit, or for StallLimitWhenShort while others need that memory.
	StallLimit          = 30 * time.Second
	StallLimitWhenShort = time.Second
)

// stallTimer cuts a client off if it stalls. It is safe for concurrent use.
type stallTimer struct {
	budget *Budget
	conn   net.Conn
	what   string

	mu          sync.Mutex
	since       time.Time // zero while the node is not waiting for the client
	onlyIfShort bool
	timer       *time.Timer
}

// newStallTimer returns a timer that is not running. what is for the log.
func (b *Budget) newStallTimer(conn net.Conn, what string) *stallTimer {
	return &stallTimer{budget: b, conn: conn, what: what}
}

// Start says that the node is waiting for the client, which last made progress at the given time.
func (t *stallTimer) Start(since time.Time) { t.start(since, false) }

// StartIfShort is Start for a client that has a right to wait, for as long as nobody needs its memory.
func (t *stallTimer) StartIfShort(since time.Time) { t.start(since, true) }

func (t *stallTimer) start(since time.Time, onlyIfShort bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.since, t.onlyIfShort = since, onlyIfShort
	if t.timer == nil {
		t.timer = time.AfterFunc(time.Until(since.Add(StallLimitWhenShort)), t.check)
	}
}

// Stop says that the node is no longer waiting for the client.
func (t *stallTimer) Stop() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.since = time.Time{}
}

func (t *stallTimer) check() {
	t.mu.Lock()
	defer t.mu.Unlock()
	switch stalled := time.Since(t.since); {
	case t.since.IsZero():
		t.timer = nil
	case stalled >= StallLimit && !t.onlyIfShort || stalled >= StallLimitWhenShort && t.budget.short():
		t.budget.Stalled.Add(1)
		t.budget.logger.Warn("cut off a client that has stopped "+t.what, "client", t.conn.RemoteAddr(), "for", stalled.Round(time.Millisecond))
		go t.conn.Close() // Under TLS this may wait for the other side.
	default:
		t.timer.Reset(StallLimitWhenShort / 4)
	}
}
