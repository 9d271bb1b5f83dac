package operator

import (
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/protocol/chain"
	"github.com/tallow-arcade/picket/internal/store"
	"github.com/tallow-arcade/picket/internal/sys/wait"
)

// NodePurged is a node's answer to ActPurge.
type NodePurged struct {
	Horizon   time.Time     `json:"horizon"`
	FeedStays time.Duration `json:"feed_stays"`
}

// purge first makes sure that each of the node's chains has applied every erasure that has been acknowledged.
func purge(ctx context.Context, conn net.Conn, disk *store.Store, replicaOf func(view.ChainID) Replica) (NodePurged, error) {
	done := NodePurged{Horizon: time.Now(), FeedStays: disk.FeedStays()}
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
			if respond(conn, Reply{Working: true}, nil) != nil {
				cancel()
			}
		}
	}
}
