package backup

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/control"
	"github.com/tallow-arcade/picket/internal/protocol/chain"
	"github.com/tallow-arcade/picket/internal/protocol/plan"
	"github.com/tallow-arcade/picket/internal/store"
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

// nodePurged is a node's answer to actPurge.
type nodePurged struct {
	Horizon   time.Time     `json:"horizon"`
	FeedStays time.Duration `json:"feed_stays"`
}

// purge first makes sure that each of the node's chains has applied every erasure that has been acknowledged.
func purge(ctx context.Context, conn net.Conn, disk *store.Store, replicaOf func(view.ChainID) Replica) (nodePurged, error) {
	done := nodePurged{Horizon: time.Now(), FeedStays: disk.FeedStays()}
	err := whileWorking(ctx, conn, func(ctx context.Context) error {
		if err := awaitCopies(ctx, disk, replicaOf); err != nil {
			return err
		}
		for _, id := range disk.Chains() {
			replica := replicaOf(id)
			if replica == nil {
				return errors.New("it has not joined the cluster yet")
			}
			if _, err := chain.AwaitAnyKey(ctx, replica); err != nil {
				return fmt.Errorf("its copy of chain %d may be out of date (%w)", id, err)
			}
			state := replica.Disk().Read()
			horizon, closed, damage := command.Horizon(state), command.ClosedRanges(state), state.Err()
			if state.Close(); damage != nil {
				return damage
			} else if len(closed) > 0 {
				return fmt.Errorf("chain %d has a second copy of slots %v, which are moving, and it may have erased data; purge again after `picket status --wait`", id, closed[0])
			} else if horizon.Before(done.Horizon) {
				done.Horizon = horizon
			}
		}
		return disk.Purge(ctx)
	})
	return done, err
}

// joinWait is how long a replica has to join its chain, once its copy has arrived.
const joinWait = 15 * time.Second

// awaitCopies waits until the node has joined the chains that it is copying. A copy may be of a time before an erasure.
func awaitCopies(ctx context.Context, disk *store.Store, replicaOf func(view.ChainID) Replica) error {
	for id := range view.ChainID(view.MaxChainIDs) {
		replica := replicaOf(id)
		learning := func() bool { return replica != nil && replica.Status().Role == chain.Learner }
		if !learning() {
			continue
		}
		if err := disk.AwaitSnapshots(ctx); err != nil {
			return err
		}
		for giveUp := time.Now().Add(joinWait); learning(); {
			if time.Now().After(giveUp) || !wait.Sleep(ctx, 50*time.Millisecond) {
				return fmt.Errorf("it is still copying chain %d, which may bring erased data; purge again once it has joined", id)
			}
		}
	}
	return disk.AwaitSnapshots(ctx) // One that is no longer wanted may yet be installed.
}

// whileWorking shows signs of life until work returns, and so also learns if the command has gone.
func whileWorking(ctx context.Context, conn net.Conn, work func(context.Context) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	done := make(chan error, 1)
	go func() { done <- work(ctx) }()
	for {
		select {
		case err := <-done:
			return err
		case <-time.After(workingEvery):
			if respond(conn, reply{Working: true}, nil) != nil {
				cancel()
			}
		}
	}
}
