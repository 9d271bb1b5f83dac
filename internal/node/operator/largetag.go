package operator

import (
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/protocol/chain"
	"github.com/tallow-arcade/picket/internal/sys/wait"
)

// A large tag is restored while it is sealed. The head is given all its rows first, and takes the steps by itself (B3).

// MaxStaged bounds what a node holds of such rows. For a larger tag, the command takes the steps.
const MaxStaged = 256 << 20

// ErrNotStaged is for a tag that is too large, or a node that will not hold it.
var ErrNotStaged = &Refusal{Why: "the head cannot hold the tag's rows", Final: true}

// TakeTagSteps seals the chain, removes the tag's keys, and adds the chunks. To do it again under the same name carries on.
func TakeTagSteps(r Request, chunks []kv.Batch, tombstone kv.Batch, take func(Request, kv.Batch) (Reply, error)) (began bool, _ error) {
	r.Action, r.Chunk, r.Last = ActSealTag, 0, false
	answer, err := take(r, tombstone)
	if err != nil {
		return false, err
	}
	for r.Resume = true; err == nil && answer.More; {
		answer, err = take(r, tombstone)
	}
	for i := 0; err == nil && i < len(chunks); i++ {
		r.Action, r.Chunk, r.Last = ActFillTag, uint64(i), i == len(chunks)-1
		_, err = take(r, chunks[i])
	}
	return true, err
}

// staging is held by the one connection of this node that has rows.
var staging sync.Mutex

// stagedTag is the node's side, for one connection.
type stagedTag struct {
	chunks []kv.Batch
	bytes  int
}

func (s *stagedTag) add(r Request, rows kv.Batch) error {
	switch {
	case r.Chunk != uint64(len(s.chunks)) || !command.ValidRows(rows) || len(rows) == 0 && r.Chunk > 0:
		return ErrMalformed
	case s.bytes+len(rows) > MaxStaged:
		return ErrNotStaged
	case len(s.chunks) == 0 && !staging.TryLock():
		return errors.New("the node is restoring another large tag")
	}
	s.chunks, s.bytes = append(s.chunks, rows), s.bytes+len(rows)
	return nil
}

func (s *stagedTag) drop() {
	if len(s.chunks) > 0 {
		*s = stagedTag{}
		staging.Unlock()
	}
}

// restore goes on whether or not the command still listens.
func (s *stagedTag) restore(ctx context.Context, conn net.Conn, head Replica, r Request, tombstone kv.Batch) (Reply, error) {
	defer s.drop()
	if r.Chunk == 0 || r.Chunk != uint64(len(s.chunks)) {
		return Reply{}, ErrMalformed
	}
	var answer Reply
	done := make(chan error, 1)
	go func() {
		attempts := maxAttempts
		began, err := TakeTagSteps(r, s.chunks, tombstone, func(r Request, rows kv.Batch) (Reply, error) {
			defer func() { attempts = attemptsWhileSealed }()
			return insist(ctx, head, r, rows, attempts)
		})
		if began && IsFinal(err) { // After any other failure, the command goes on with the next head.
			answer.Unfinished, err = err.Error(), nil
		}
		done <- err
	}()
	for {
		select {
		case err := <-done:
			return answer, err
		case <-time.After(workingEvery):
			respond(conn, Reply{Working: true}, nil)
		}
	}
}

// attemptsWhileSealed take about ten minutes.
const attemptsWhileSealed = 600

// insist takes a step, and waits out the failure of any other member.
func insist(ctx context.Context, head Replica, r Request, rows kv.Batch, attempts int) (Reply, error) {
	for attempt, pause := 0, FirstPause; ; attempt, pause = attempt+1, min(2*pause, MaxPause) {
		answer, err := runStep(ctx, head, r, rows)
		if err == nil || IsFinal(err) || errors.Is(err, chain.ErrElsewhere) || errors.Is(err, command.ErrTagBusy) || attempt == attempts || !wait.Sleep(ctx, pause) {
			return answer, err
		}
	}
}

// standbyWait is how long a member that stands by for the head waits for the seal.
const standbyWait = 2 * time.Minute

// standby ends this node's present wait. It holds one tag's rows at most.
var standby atomic.Pointer[context.CancelFunc]

// standBy returns once the rows are of no more use.
func (s *stagedTag) standBy(ctx context.Context, r Request, tombstone kv.Batch, replicaOf func(view.ChainID) Replica) {
	ctx, cancel := context.WithTimeout(ctx, standbyWait+attemptsWhileSealed*MaxPause)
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
			_, err := TakeTagSteps(r, chunks, tombstone, func(r Request, rows kv.Batch) (Reply, error) {
				return insist(ctx, replica, r, rows, attemptsWhileSealed)
			})
			if err == nil || IsFinal(err) {
				return
			}
		}
	}
}
