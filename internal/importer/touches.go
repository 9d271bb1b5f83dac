package importer

import (
	"context"
	"fmt"
	"math"
	"sync"

	"github.com/tallow-arcade/picket/client"
	"github.com/tallow-arcade/picket/internal/wait"
)

// touches hears, from Picket's feed, the name of every key that changes there by no TXN of the follower's.
type touches struct {
	target *client.Client
	close  func()

	heard
	own    map[string]bool // the follower's request IDs that the feed has yet to show
	passed map[int]uint64  // by chain
}

func startTouches(ctx context.Context, target *client.Client) (*touches, error) {
	asking, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	cursors, err := target.Cursors(asking, client.Newest)
	if err != nil {
		return nil, err
	}
	t := &touches{target: target, heard: heard{changed: map[string]struct{}{}}, own: map[string]bool{}, passed: map[int]uint64{}}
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
		if len(entry.Requests) == 1 && t.own[entry.Requests[0].ID] {
			delete(t.own, entry.Requests[0].ID)
			continue
		}
		for _, change := range entry.Changes {
			t.note(change.Key)
		}
	}
	t.passed[page.Chain] = entriesBefore(page.Cursor)
	return t.missed
}

func entriesBefore(cursor client.Cursor) (count uint64) {
	if cursor == client.End {
		return math.MaxUint64
	}
	fmt.Sscanf(string(cursor), "%d-%d-", new(uint64), &count)
	return count
}

// catchUp returns once every write that Picket has acknowledged is heard of, or some are known to be missed.
func (t *touches) catchUp(ctx context.Context) error {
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
	return t.missed == nil && t.passed[chain] < entriesBefore(cursor)
}
