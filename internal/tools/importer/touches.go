package importer

import (
	"context"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/tallow-arcade/picket/client"
	"github.com/tallow-arcade/picket/internal/sys/wait"
)

// touches hears, from Picket's feed, the name of every key that changes there by no TXN of the follower's.
type touches struct {
	target *client.Client
	ledger *ledger
	close  func()

	catchingUp sync.Mutex
	caughtUp   time.Time // when the last catchUp began
	catchUpErr error

	heard
	own    map[string]bool // the follower's request IDs that the feed has yet to show
	passed []client.Cursor // by chain
	// early has what was removed ahead of its deadline, since the follower's last TXN on the key.
	// Once the deadline has passed, the key itself no longer shows that.
	early map[string][]removal
}

type removal struct {
	at     int64
	fields []string // none for the whole key
}

func (gone removal) isEarly(r record) bool {
	if len(gone.fields) > 0 {
		return timedFields(r.timed).lasts(r.after.txns, gone.fields, gone.at)
	}
	by, _ := r.after.becomes(nil, timedFields(r.timed))
	return by > gone.at
}

// startTouches goes on from the ledger's cursors, to hear also of what happened while no follower ran.
func startTouches(ctx context.Context, target *client.Client, l *ledger) (*touches, error) {
	asking, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	cursors, err := l.cursors()
	if err == nil && cursors == nil {
		if cursors, err = target.Cursors(asking, client.Newest); err == nil {
			err = l.setCursors(cursors)
		}
	}
	if err != nil {
		return nil, err
	}
	t := &touches{target: target, ledger: l, heard: heard{changed: map[string]struct{}{}}, own: map[string]bool{},
		passed: slices.Clone(cursors), early: map[string][]removal{}}
	ctx, stop := context.WithCancel(ctx)
	var reading sync.WaitGroup
	reading.Go(func() {
		err := target.Follow(ctx, cursors, t.hear)
		t.mu.Lock()
		defer t.mu.Unlock()
		t.missed = err
	})
	t.close = func() { stop(); reading.Wait() }
	return t, nil
}

// expect comes before each of the follower's TXNs.
func (t *touches) expect(id string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.missed == nil {
		t.own[id] = true
	}
}

func (t *touches) hear(page client.Page) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, entry := range page.Entries {
		var id string
		if len(entry.Requests) == 1 {
			id = entry.Requests[0].ID
		}
		for _, change := range entry.Changes {
			if t.own[id] {
				delete(t.early, change.Key)
			} else if err := t.hearChange(id, entry.Time, change); err != nil {
				return err
			}
		}
		delete(t.own, id)
	}
	for len(t.passed) <= page.Chain {
		t.passed = append(t.passed, client.First)
	}
	t.passed[page.Chain] = page.Cursor
	return t.missed
}

func (t *touches) hearChange(id string, at time.Time, change client.Change) error {
	r, err := t.ledger.get(change.Key)
	if id != "" && (id == r.last || id == r.pending) { // It is an earlier run's.
		delete(t.early, change.Key)
		return err
	}
	t.note(change.Key)
	gone := removal{at: at.UnixMilli()}
	if change.Command == "HDEL" && r.timed != "" { // Any other member runs out only with its key.
		gone.fields = change.Args
	}
	if slices.Contains([]string{"DEL", "HDEL", "SREM", "ZREM"}, change.Command) && !r.isClients() && gone.isEarly(r) {
		t.early[change.Key] = append(t.early[change.Key], gone)
	}
	return err
}

// removedEarly judges each removal again, since it may have been heard beside the record of a TXN that was then refused.
func (t *touches) removedEarly(name string, r record) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.ContainsFunc(t.early[name], func(gone removal) bool { return gone.isEarly(r) })
}

func (t *touches) hasMissedNothing() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.missed == nil
}

func (t *touches) cursors() []client.Cursor {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.Clone(t.passed)
}

func entriesBefore(cursor client.Cursor) (count uint64) {
	if cursor == client.End {
		return math.MaxUint64
	}
	fmt.Sscanf(string(cursor), "%d-%d-", new(uint64), &count)
	return count
}

// catchUp returns once every write that Picket has acknowledged is heard of, or some are known to be missed.
// Calls that wait together share one question to each chain.
func (t *touches) catchUp(ctx context.Context) error {
	called := time.Now()
	t.catchingUp.Lock()
	defer t.catchingUp.Unlock()
	if !t.caughtUp.After(called) {
		t.caughtUp = time.Now()
		t.catchUpErr = t.awaitNewest(ctx)
	}
	return t.catchUpErr
}

func (t *touches) awaitNewest(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	cursors, err := t.target.Cursors(ctx, client.Newest)
	if err != nil {
		return err
	}
	for chain, cursor := range cursors {
		for t.isBehind(chain, cursor) {
			if !wait.Sleep(ctx, roundPause) {
				return fmt.Errorf("reading the feed of chain %d: %w", chain, ctx.Err())
			}
		}
	}
	return nil
}

func (t *touches) isBehind(chain int, cursor client.Cursor) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.missed == nil && (chain >= len(t.passed) || entriesBefore(t.passed[chain]) < entriesBefore(cursor))
}
