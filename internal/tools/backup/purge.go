package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallow-arcade/picket/internal/net/control"
	"github.com/tallow-arcade/picket/internal/protocol/plan"
	"github.com/tallow-arcade/picket/internal/sys/wait"
)

// Purged says what has left the disks of the nodes that were purged.
type Purged struct {
	Nodes int
	// Began is on the command's clock. What had been deleted by then is in none of the logs, tables and blob files.
	Began time.Time
	// Horizon is the time before which every chain had forgotten its UUIDv7 request IDs, and with them their replies (W6).
	Horizon time.Time
	// FeedGone is when the feed's files will have lost that data too.
	FeedGone time.Time
	// Failures has an error for each node that was not purged.
	Failures []error
}

// Purge has every node rewrite its files without the data that has been deleted. One that fails does not stop the others.
func Purge(ctx context.Context, options Options) (*Purged, error) {
	began := time.Now()
	c, err := connect(ctx, options)
	if err != nil {
		return nil, err
	}
	defer c.close()
	for due := time.Now().Add(reportsWithin); expectNoneDown(c.status.Load()) != nil && time.Now().Before(due); c.refresh(ctx) {
		if !wait.Sleep(ctx, 100*time.Millisecond) {
			return nil, ctx.Err()
		}
	}
	if err := expectNoneDown(c.status.Load()); err != nil {
		return nil, fmt.Errorf("%w, and a purge could delete the last good copy of its data; nothing was changed; see `picket status`", err)
	}
	nodes, result := c.status.Load().Nodes, &Purged{Began: began, Horizon: began}
	progress := Progress{Stage: "purging", Total: int64(len(nodes))}
	c.report(progress)
	progress.Done = 1

	var mu sync.Mutex
	var group errgroup.Group
	group.SetLimit(max(c.Parallel, 1))
	for _, node := range nodes {
		group.Go(func() error {
			defer c.report(progress)
			answer, err := c.ask(ctx, node.Name, request{Action: actPurge})
			mu.Lock()
			defer mu.Unlock()
			result.add(answer.Purge, err)
			return nil
		})
	}
	group.Wait()
	return result, ctx.Err()
}

// reportsWithin is how long a new leader may take to hear from every chain.
const reportsWithin = 3 * time.Second

// expectNoneDown fails unless every chain is known to have members that hold all its data.
func expectNoneDown(status *control.Status) error {
	if status.Leader == "" {
		return errors.New("no manager leads, so any chain may be down")
	}
	for _, chain := range slices.Concat(status.Chains, status.Slotless) {
		if slices.Contains([]plan.Health{plan.Down, plan.Unheard, plan.Halted}, plan.Health(chain.Health)) {
			return fmt.Errorf("chain %d is %s", chain.ID, chain.Health)
		}
	}
	return nil
}

func (p *Purged) add(node nodePurged, err error) {
	if err != nil {
		p.Failures = append(p.Failures, err)
		return
	}
	p.Nodes++
	if node.Horizon.Before(p.Horizon) {
		p.Horizon = node.Horizon
	}
	if gone := time.Now().Add(node.FeedStays); gone.After(p.FeedGone) {
		p.FeedGone = gone
	}
}
