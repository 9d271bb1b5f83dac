// Package lane makes one connection's commands on one slot take effect in the order in which they were sent
// (rules P1 to P5 of docs/design/protocol.md). It has no clock, no I/O and no goroutines: its driver tells it what has
// happened, and asks it what to do.
//
// Calls start in order and end in order, but many may be under way at once:
//
//	           Start            Report                 Decide
//	Push ► Held ───► Running ──────────► Done, InDoubt, Refused ───► End
//	        ▲          ▲         ├─────► Admitted, Paused ─────────► Continue
//	        │          └─────────│──────────────────────────────────────┘
//	        │                    └─────► Again, Elsewhere ─────────► Restart
//	        └───────────────────────────────────────────────────────────┘
package lane

import (
	"errors"
	"iter"
	"sync/atomic"

	"github.com/tallow-arcade/picket/internal/protocol/chain"
)

// State is where a call stands. All but the first two are outcomes of an attempt.
type State uint8

const (
	Held      State = iota // It has not started.
	Running                // A replica, a link or a disk reader will report on it.
	Admitted               // It is a read that its driver may take further, once it is first.
	Paused                 // Another node waits for its driver to make room for the reply.
	Done                   // Its reply is final.
	InDoubt                // It may take effect at any time, so it must never run again.
	Refused                // It had no effect, and its client is to be told so.
	Again                  // It had no effect, and nothing is wrong: it needs more room, say, or was fenced.
	Elsewhere              // It had no effect, and another route may do better.
)

// Outcome is what became of one attempt at a call. A lane acts on its state alone.
type Outcome struct {
	State State
	Err   error // what the client gets in place of the reply, should the call end so
}

// Refusal returns the outcome of a call that had no effect, and is not to be tried again.
func Refusal(err error) Outcome { return Outcome{Refused, err} }

// ErrOvertaken ends a call that had no effect, and cannot run again in its place.
const ErrOvertaken chain.TryAgain = "the command did not run, and a write that was sent after it may have"

// ErrBehind says that a forwarded call had no effect, since one before it had none. No client sees it.
var ErrBehind = errors.New("BEHIND a request that did not run")

// Way is how a call is served.
type Way uint8

const (
	Write  Way = iota // by the head
	Follow            // It is a read, and follows an unfinished write to the head, so that write, read, write, read shares one sync.
	Read              // by any member
)

// Call is a command's place in a lane. It is meant to be a field of its owner, so that it takes no allocation.
type Call[T any] struct {
	Owner  T
	Writes bool
	// Behind says that another node has forwarded the call while an earlier one of its lane was under way.
	Behind bool
	// Deadline is a write's, if its client has set one.
	Deadline *Deadline

	way     Way
	outcome Outcome
	doom    error // ends the call unless it has run, since one before it was refused
	fence   *atomic.Bool
	next    *Call[T]
}

// Way returns how the call is served in its present attempt. It is set by Lane.Next.
func (c *Call[T]) Way() Way { return c.way }

// State returns where the call stands. One that has been given up while it was running stays Running.
func (c *Call[T]) State() State { return c.outcome.State }

// Err returns the error of the call's last attempt.
func (c *Call[T]) Err() error { return c.outcome.Err }

// Fenced reports whether the head must leave the call unrun, as Again. Any goroutine may call it.
func (c *Call[T]) Fenced() bool { return c.fence.Load() }

// Fence is for the head, which must call it with each outcome before it runs another call (P3).
// The driver hears of that outcome too late to stop the calls that the head has already. Any goroutine may call it.
func (c *Call[T]) Fence(outcome State) {
	if c.way != Read && (outcome == Refused || outcome == Again || outcome == Elsewhere) {
		c.fence.Store(true)
	}
}

// Lane holds the calls that have not ended, oldest first. A Route is what carries calls in order or not at all.
// The zero value is an empty lane.
type Lane[T any, Route comparable] struct {
	first, last *Call[T]
	held        *Call[T] // the first that has not started; none after it has
	unjudged    *Call[T] // the first that has come since the last refusal

	// These describe the started calls.
	route   Route
	started [Read + 1]int // by way
	running int
	applied int // writes that have reported a possible effect

	fence atomic.Bool
}

// Push adds a call.
func (l *Lane[T, R]) Push(c *Call[T]) {
	c.fence = &l.fence
	if l.first == nil {
		l.first = c
	} else {
		l.last.next = c
	}
	l.last = c
	if l.held == nil {
		l.held = c
	}
	if l.unjudged == nil {
		l.unjudged = c
	}
}

// Empty reports whether every call has ended.
func (l *Lane[T, R]) Empty() bool { return l.first == nil }

// First returns the owner of the oldest call. The lane must not be empty.
func (l *Lane[T, R]) First() T { return l.first.Owner }

// All yields the calls' owners, oldest first.
func (l *Lane[T, R]) All() iter.Seq[T] {
	return func(yield func(T) bool) {
		for c := l.first; c != nil && yield(c.Owner); c = c.next {
		}
	}
}

// Route returns the route of the calls that have started last.
func (l *Lane[T, R]) Route() R { return l.route }

// Running reports whether any call has yet to be reported on.
func (l *Lane[T, R]) Running() bool { return l.running > 0 }

// Abandon keeps the head from running the calls that it has not yet.
func (l *Lane[T, R]) Abandon() { l.fence.Store(true) }

// Next returns the call whose turn it is to start, or nil (P1).
func (l *Lane[T, R]) Next() *Call[T] {
	c := l.held
	if c == nil || c.doom != nil || c.Deadline.isMissed() {
		return nil
	}
	switch first := l.first.State(); {
	case first == Paused || first == Again || first == Elsewhere: // The lane may have to start again.
		return nil
	case c.Writes && l.started[Read] > 0: // They would show it.
		return nil
	case c.Writes:
		c.way = Write
	case l.started[Write] > 0:
		c.way = Follow
	case l.started[Follow] > 0: // They may show what a member's state does not yet.
		return nil
	default:
		c.way = Read
	}
	return c
}

// MayTake reports whether the next call may take this route now. Two routes keep no order between them (P1).
func (l *Lane[T, R]) MayTake(route R) bool { return l.held == l.first || route == l.route }

// Start must come before the call that Next has returned is handed to anyone.
// It reports whether that is behind another, which a node that it is forwarded to has to know.
func (l *Lane[T, R]) Start(route R) (behind bool) {
	c := l.held
	l.route, l.held = route, c.next
	l.Resume(c)
	return c != l.first
}

// Resume must come before a call that has started is handed to anyone again.
func (l *Lane[T, R]) Resume(c *Call[T]) { l.Report(c, Outcome{State: Running}) }

// Report takes the outcome of a call that has started, and has not ended.
func (l *Lane[T, R]) Report(c *Call[T], outcome Outcome) {
	l.count(c, -1)
	c.outcome = outcome
	l.count(c, +1)
}

// count adds a call's state to the lane's totals, or with -1 takes it away.
func (l *Lane[T, R]) count(c *Call[T], n int) {
	state := c.State()
	if state != Held {
		l.started[c.way] += n
	}
	if state == Running {
		l.running += n
	}
	if c.Writes && (state == Done || state == InDoubt) {
		l.applied += n
	}
}

// Action is what a lane's driver is to do about the first call.
type Action uint8

const (
	Wait     Action = iota
	Continue        // Take it further: it is Admitted or Paused.
	Restart         // Throw away what the started calls have got, and call Lane.Restart.
	End             // Call Lane.End with the outcome, and answer the client.
)

// Decide says what to do about the first call. If its time has run out, late is the refusal for that.
func (l *Lane[T, R]) Decide(late error) (Action, Outcome) {
	c := l.first
	switch state := c.State(); {
	case state == Done || state == InDoubt || state == Refused:
		return End, c.outcome
	case state == Admitted || state == Paused:
		return Continue, Outcome{}
	case state == Running && late == nil:
		return Wait, Outcome{}
	case state == Running && c.Writes: // W4
		return End, Outcome{InDoubt, chain.ErrInDoubt}

	// From here on, the call has had no effect.
	case c.doom != nil:
		return End, Refusal(c.doom)
	case state == Held && c.Deadline.isMissed(): // P5
		return End, Refusal(ErrDeadline)
	case late != nil && state != Again:
		return End, Refusal(late)
	case state == Held:
		return Wait, Outcome{}
	case l.applied > 0: // P2
		return End, Refusal(ErrOvertaken)
	case l.running > 0:
		return Wait, Outcome{}
	}
	return Restart, Outcome{}
}

// Restart makes every call a held one again. Reads that are done run again too, or they would be out of order (P2).
func (l *Lane[T, R]) Restart() {
	for c := l.first; c != l.held; c = c.next {
		l.Report(c, Outcome{})
	}
	l.held = l.first
	l.fence.Store(false)
}

// End removes the first call. Besides following Decide, a driver may end one that it knows to have had no effect.
//
// A refusal dooms the writes that are queued behind the call, so that a short pipeline is seldom left with a hole (P3).
// It leaves no other trace: the client does not send the call again by itself, so nothing that comes later can pass it.
func (l *Lane[T, R]) End(outcome Outcome) {
	c := l.first
	l.count(c, -1)
	l.first = c.next
	c.next = nil // A stale pointer to one call must not keep all the later ones alive.
	if l.held == c {
		l.held = l.first
	}
	if l.unjudged == c {
		l.unjudged = l.first
	}
	if outcome.State != Refused || c.doom != nil {
		return
	}
	for ; l.unjudged != nil; l.unjudged = l.unjudged.next {
		switch behind := l.unjudged; {
		case behind.Behind: // Its own node decides what becomes of it.
			behind.doom = ErrBehind
		case behind.Writes:
			behind.doom = outcome.Err
		default:
			continue
		}
		l.fence.Store(true)
	}
}
