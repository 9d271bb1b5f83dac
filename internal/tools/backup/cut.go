package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallow-arcade/picket/internal/model/view"
)

// A cut is found in two rounds (B1): every head holds its log, and once all do, each lets go again.
// If no log has grown in between, there was an instant at which they all ended just there.
// No clock has a part in that. A timer only keeps a slow node, or a dead command, from holding up the others.

// DefaultHold is far more than the two round trips that a cut needs in one region.
const DefaultHold = 50 * time.Millisecond

var errCutTooSlow = errors.New("some head was too slow for a cut across all chains; if that is the network, raise --hold")

// findCut returns a position for each of the chains, indexed by ChainID. Those entries may not have committed yet.
// It also returns a time just after their instant.
func (c *cluster) findCut(ctx context.Context, chains []view.ChainID) ([]view.Position, stamp, error) {
	headed := map[string][]view.ChainID{}
	for _, id := range chains {
		members := c.chain(id).Members
		if len(members) == 0 {
			return nil, stamp{}, fmt.Errorf("chain %d has no members", id)
		}
		headed[members[0]] = append(headed[members[0]], id)
	}
	cut := make([]view.Position, slices.Max(chains)+1)
	times := make([]timeRange, len(cut))
	allReady, allHold := newBarrier(len(headed)), newBarrier(len(headed))
	group, ctx := errgroup.WithContext(ctx)
	for node, ids := range headed {
		group.Go(func() error {
			return c.talk(ctx, node, func(l link) error {
				// While some head is out of reach, no write is held in vain.
				if _, err := l.call(request{Action: actHeads, Chains: ids}, nil); err != nil {
					return err
				} else if err := allReady.pass(ctx); err != nil {
					return err
				}
				held, err := l.call(request{Action: actHold, Chains: ids, Hold: c.status.Load().Settings.Timing().Cut(cmp.Or(c.Hold, DefaultHold))}, nil)
				if err != nil {
					return err
				} else if err := allHold.pass(ctx); err != nil {
					return err
				}
				released, err := l.call(request{Action: actRelease}, nil)
				if err != nil {
					return err
				} else if !slices.Equal(held.Positions, released.Positions) {
					return errCutTooSlow
				}
				for i, id := range ids {
					cut[id], times[id] = held.Positions[i], released.Time
				}
				return nil
			})
		})
	}
	err := group.Wait()
	return cut, newStamp(time.Now(), times), err
}

// barrier lets nobody pass until all have come.
type barrier struct {
	missing atomic.Int64
	open    chan struct{}
}

func newBarrier(parties int) *barrier {
	b := &barrier{open: make(chan struct{})}
	b.missing.Store(int64(parties))
	return b
}

func (b *barrier) pass(ctx context.Context) error {
	if b.missing.Add(-1) == 0 {
		close(b.open)
	}
	select {
	case <-b.open:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
