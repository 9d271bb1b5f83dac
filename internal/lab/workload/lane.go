package workload

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/tallow-arcade/picket/internal/sys/wait"
)

// A lane is one goroutine's share of the traffic. It sees each operation
// through its retries. Only giveBack may be called from another goroutine.
type lane struct {
	workload *Workload
	conn     Conn
	recorder *recorder // nil for chores
	random   *rand.Rand

	open        [classes]int // operations that have begun and not finished
	openByChain [classes][]int32
	resting     []*Op // failed, and waiting for their next attempt
	late        []*Op // answered, and to be repeated late; the earliest first
	nextRetry   time.Duration
	lastError   string
	closing     bool
	free        []*Op
	spare       []*Op // takes turns with returned

	mu       sync.Mutex
	returned []*Op
	wake     wait.Signal
}

func (w *Workload) newLane(r *recorder) *lane {
	w.lanes++
	l := &lane{
		workload: w,
		conn:     w.store.Open(),
		recorder: r,
		random:   rand.New(rand.NewPCG(w.config.Seed, w.lanes<<32|uint64(w.config.Part))),
		wake:     wait.NewSignal(),
	}
	for c := range classes {
		l.openByChain[c] = make([]int32, w.store.Chains())
	}
	return l
}

// send makes the first attempt of an operation that has begun.
func (l *lane) send(op *Op) {
	op.lane = l
	l.count(op, 1)
	l.attempt(op)
}

func (l *lane) attempt(op *Op) {
	op.attempts++
	l.conn.Send(op)
}

func (l *lane) count(op *Op, change int) {
	l.open[op.Kind.class()] += change
	l.openByChain[op.Kind.class()][op.Player.chain] += int32(change)
}

// giveBack returns an operation whose attempt has ended.
func (l *lane) giveBack(op *Op) {
	l.mu.Lock()
	l.returned = append(l.returned, op)
	first := len(l.returned) == 1
	l.mu.Unlock()
	if first {
		l.wake.Wake()
	}
}

// collect deals with the attempts that have ended, and makes the retries that are due.
func (l *lane) collect(now time.Duration) {
	l.mu.Lock()
	ended := l.returned
	l.returned, l.spare = l.spare[:0], ended
	l.mu.Unlock()

	if l.recorder != nil && len(ended) > 0 {
		l.recorder.record(ended, l.willRetry)
	}
	for _, op := range ended {
		l.settle(op, now)
	}
	for ; len(l.late) > 0 && l.late[0].retryAt <= now && !l.closing; l.late = l.late[1:] {
		l.recorder.lateRepeats++
		l.send(l.late[0])
	}
	if len(l.resting) == 0 || now < l.nextRetry || l.closing {
		return
	}
	l.nextRetry = now + time.Millisecond
	l.resting = slices.DeleteFunc(l.resting, func(op *Op) bool {
		if op.retryAt > now {
			return false
		}
		l.attempt(op)
		return true
	})
}

func (l *lane) settle(op *Op, now time.Duration) {
	const longestRest = 100 * time.Millisecond // also how coarsely the end of an outage is seen
	switch {
	case op.err != "" && l.willRetry(op):
		l.lastError = op.err
		op.retryAt = now + min(time.Millisecond<<min(op.attempts-1, 10), longestRest)
		l.resting = append(l.resting, op)
	case op.err == "" && op.twice && !l.closing:
		l.repeat(op, now)
	default:
		if op.err != "" && l.recorder == nil && !op.Kind.IsWrite() {
			l.workload.convict(op, "could not be checked: "+op.err)
		}
		l.count(op, -1)
		if l.recorder != nil {
			l.free = append(l.free, op)
		}
	}
}

// repeat sends an answered write again, as a client does that has missed the reply.
func (l *lane) repeat(op *Op, now time.Duration) {
	op.twice, op.due = false, unmeasured
	if delay := l.workload.config.LateRepeat; delay > 0 && l.random.IntN(10) == 0 {
		op.retryAt = now + delay
		l.count(op, -1) // it is not open while it waits
		l.late = append(l.late, op)
		return
	}
	l.attempt(op)
}

// willRetry says whether a failed attempt gets another. A measured read that a node has refused does not, so that it shows
// as failed. One that was redirected or lost its connection is sent elsewhere, as by any good client, for about a quarter of a second.
func (l *lane) willRetry(op *Op) bool {
	const mostAttempts = 9
	kind := errorKind(op.err)
	if op.Kind.IsWrite() || l.recorder == nil {
		return retryable(kind)
	}
	return (kind == "MOVED" || kind == Unreachable || kind == Dropped) && op.attempts < mostAttempts
}

// awaitRoom returns once fewer than so many operations are open, or false if ctx ends.
func (l *lane) awaitRoom(ctx context.Context, limit int) bool {
	for l.open[reads]+l.open[writes] >= limit {
		l.conn.Flush()
		var retry <-chan time.Time
		if len(l.resting) > 0 {
			retry = time.After(time.Millisecond)
		}
		select {
		case <-l.wake:
		case <-retry:
		case <-ctx.Done():
			return false
		}
		l.collect(l.workload.now())
	}
	return ctx.Err() == nil
}

// close gives up on what is open. The workload keeps the writes among it, and the late repeats, to send them later.
func (l *lane) close() {
	l.closing = true
	l.conn.Close()
	now := l.workload.now()
	l.collect(now)
	if l.recorder != nil {
		l.recorder.abandon(l.resting, now)
	}
	l.workload.leaveUnresolved(append(l.resting, l.late...))
}
