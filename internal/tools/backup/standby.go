package backup

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/protocol/chain"
	"github.com/tallow-arcade/picket/internal/sys/wait"
)

// The head may fail as well as the command. So the members that would succeed it are given a large
// tag's rows too, and one that becomes the head of a chain that is sealed for them finishes the restore.

const (
	standbys = 2
	// standbyWait is how long the seal may take to come.
	standbyWait = 2 * time.Minute
)

// standBy is the command's side. The restore works without them, so it takes no notice of a failure.
func (c *cluster) standBy(ctx context.Context, r request, chunks []kv.Batch, tombstone kv.Batch) {
	members := c.chain(r.Chain).Members
	for i := 1; i <= standbys && i < len(members); i++ {
		c.talk(ctx, members[i], func(l link) error {
			err := stageChunks(l, r, chunks, func(uint64) {})
			if err == nil {
				r.Action, r.Chunk = actStandBy, uint64(len(chunks))
				_, err = l.call(r, tombstone)
			}
			return err
		})
	}
}

// standby ends this node's present wait. It holds one tag's rows at most.
var standby atomic.Pointer[context.CancelFunc]

// standBy returns once the rows are of no more use.
func (s *stagedTag) standBy(ctx context.Context, r request, tombstone kv.Batch, replicaOf func(view.ChainID) Replica) {
	ctx, cancel := context.WithTimeout(ctx, standbyWait+attemptsWhileSealed*maxPause)
	defer cancel()
	if earlier := standby.Swap(&cancel); earlier != nil {
		(*earlier)()
	}
	chunks, began := s.chunks, time.Now()
	s.drop()
	for r.Resume = true; wait.Sleep(ctx, 100*time.Millisecond); {
		replica := replicaOf(r.Chain)
		if replica == nil {
			return
		}
		state := replica.Disk().Read()
		at := kv.RestorationOf(state)
		state.Close()
		switch ours := at.Backup == r.Backup; {
		case ours && at.Done, !ours && time.Since(began) > standbyWait:
			return
		case ours && replica.Status().Role == chain.Head:
			_, err := takeTagSteps(r, chunks, tombstone, func(r request, rows kv.Batch) (reply, error) {
				return insist(ctx, replica, r, rows, attemptsWhileSealed)
			})
			if err == nil || isFinal(err) {
				return
			}
		}
	}
}
