package importer

import (
	"fmt"
	"sync"
	"time"
)

// State is how a follower stands.
type State uint8

// Only Safe says that the two sides are equal.
const (
	Comparing  State = iota // It is going through every key.
	Stalled                 // Picket does not take its changes. It keeps their names.
	Following               // It keeps up with a source that may still take writes.
	Incomplete              // It would be Safe, but for the keys that are left out.
	Safe                    // Picket has all that the source has, and that refuses writes.
)

// Status is what a follower reports.
type Status struct {
	State State
	// Trouble is why it is Stalled.
	Trouble         error
	Compared, Total int64
	// Through is a time before which Picket lacks no write, except to the keys that are left out. It is zero at first.
	Through time.Time
	// Lag is how long after Through that was so.
	Lag     time.Duration
	LeftOut int64
	// List is the file that names those keys.
	List string
	// Unfenced is why the source may still take writes.
	Unfenced string
}

// String has the word "safe" only if it is, so that a script may look for that.
func (s Status) String() string {
	lag, leftOut := "", ""
	if !s.Through.IsZero() {
		lag = fmt.Sprintf(", lag %.2f s", s.Lag.Seconds())
	}
	if s.LeftOut > 0 {
		leftOut = fmt.Sprintf("; %d keys are LEFT OUT, which %s names", s.LeftOut, s.List)
	}
	switch s.State {
	case Comparing:
		return fmt.Sprintf("comparing every key%s: %d of about %d", lag, s.Compared, s.Total)
	case Stalled:
		return fmt.Sprintf("waiting for Picket%s: %v", lag, s.Trouble)
	case Following:
		if s.Unfenced != "" {
			lag += "; " + s.Unfenced
		}
		return "following" + lag + leftOut
	case Incomplete:
		return "incomplete: the source refuses writes, and Picket has all that it can take" + leftOut
	}
	return "safe to switch: the source refuses writes, and Picket has every key"
}

const reportEvery = time.Second

// statusBoard reports a follower's status, also while that is stuck. It never repeats a verdict: only the follower can renew one.
type statusBoard struct {
	report func(Status)

	mu       sync.Mutex
	now      Status
	reminder *time.Timer // nil once it is closed
}

func startStatusBoard(report func(Status), list string) *statusBoard {
	b := &statusBoard{report: report, now: Status{State: Comparing, List: list}}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.reminder = time.AfterFunc(2*reportEvery, b.remind)
	return b
}

func (b *statusBoard) remind() {
	b.publish(func(s *Status) { s.State, s.Lag = min(s.State, Following), time.Since(s.Through) })
}

// update reports only a new state.
func (b *statusBoard) update(change func(*Status)) {
	b.mu.Lock()
	defer b.mu.Unlock()
	before := b.now.State
	change(&b.now)
	b.now.Lag = time.Since(b.now.Through)
	if b.now.State != before {
		b.send()
	}
}

func (b *statusBoard) publish(change func(*Status)) {
	b.mu.Lock()
	defer b.mu.Unlock()
	change(&b.now)
	if age := time.Since(b.now.Through); b.now.State > Following && age > 2*reportEvery { // The command was held up since it looked.
		b.now.State, b.now.Lag = Following, age
	}
	b.send()
}

func (b *statusBoard) send() {
	if b.reminder != nil {
		b.reminder.Reset(2 * reportEvery)
		b.report(b.now)
	}
}

func (b *statusBoard) status() Status {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.now
}

func (b *statusBoard) close() Status {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.reminder.Stop()
	b.reminder = nil
	return b.now
}
