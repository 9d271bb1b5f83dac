package importer

import (
	"fmt"
	"strings"
	"sync"
	"time"
)

// State is how a follower stands.
type State uint8

// Only Safe says that the two sides are equal.
const (
	Unheard    State = iota // It is not listening to the source, and will have to compare every key.
	Comparing               // It is going through every key.
	Stalled                 // Picket does not take its changes. It keeps their names.
	Following               // It keeps up with a source that is being written to.
	Incomplete              // It would be Safe, but for the keys that are left out, or the replicas in doubt.
	Safe                    // Picket has all that the source has, and that has been quiet.
)

// Status is what a follower reports.
type Status struct {
	State State
	// Trouble is why it is Unheard or Stalled.
	Trouble         error
	Compared, Total int64
	// Through is a time before which Picket lacks no write, except to the keys that are left out. It is zero at first.
	Through time.Time
	// Lag is how long after Through that was so.
	Lag, QuietFor time.Duration
	LeftOut       int64
	// List is the file that names those keys.
	List string
	// Doubted are the replicas that have left the source, and may be taking its writes.
	Doubted []string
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
	if len(s.Doubted) > 0 {
		leftOut += "; a replica has left the source, and MAY HAVE BEEN PROMOTED: if no client uses it, run this again with --unused-replica " +
			strings.Join(s.Doubted, ",")
	}
	quiet := fmt.Sprintf("the source has had no write for %.0f s", s.QuietFor.Seconds())
	switch s.State {
	case Unheard:
		return fmt.Sprintf("waiting for the source%s: %v", lag, s.Trouble)
	case Comparing:
		return fmt.Sprintf("comparing every key%s: %d of about %d", lag, s.Compared, s.Total)
	case Stalled:
		return fmt.Sprintf("waiting for Picket%s: %v", lag, s.Trouble)
	case Following:
		return "following" + lag + leftOut
	case Incomplete:
		return "incomplete: " + quiet + ", and Picket has all that it can take" + leftOut
	}
	return "safe to switch: " + quiet + ", and Picket has every key"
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
