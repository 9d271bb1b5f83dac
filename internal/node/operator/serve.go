package operator

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"slices"
	"time"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/peer"
	"github.com/tallow-arcade/picket/internal/protocol/chain"
	"github.com/tallow-arcade/picket/internal/protocol/timeofday"
	"github.com/tallow-arcade/picket/internal/server/functions"
	"github.com/tallow-arcade/picket/internal/store"
	"github.com/tallow-arcade/picket/internal/store/pacer"
	"github.com/tallow-arcade/picket/internal/store/snapshot"
)

// Replica is a node's replica of one chain. The first methods are those of backend.Replica.
type Replica interface {
	Await(chain.Read)
	Confirm(chain.Ticket) bool
	Write(chain.Write)
	Status() chain.Status

	Disk() *store.Chain
	// These are those of chain.Replica.
	LogEnd() (view.Position, error)
	HoldLog() (view.Position, error)
	ReleaseLog() (view.Position, error)
	// Seed installs a snapshot, unless the replica is a member or has a later log.
	Seed(io.Reader) error
	// NoteBackup is for status and the node's metrics.
	NoteBackup(byArchive bool)
}

// Serve answers one connection from a command. replicaOf returns nil for a chain that the node lacks.
// Snapshots go out at the given pace.
func Serve(ctx context.Context, conn net.Conn, caller Caller, disk *store.Store, pace *pacer.Stream, logger *slog.Logger, managers []string,
	clock *timeofday.Clock, libraries *functions.Store, replicaOf func(view.ChainID) Replica) error {
	var staged stagedTag
	defer staged.drop()
	for {
		var r Request
		if err := peer.ReadJSON(conn, &r); err != nil {
			return err
		}
		if r.Size > snapshot.MaxChunkBytes {
			return fmt.Errorf("a restore sent a chunk of %d bytes", r.Size)
		}
		rows := make([]byte, r.Size)
		if _, err := io.ReadFull(impatient{conn, commandSilence}, rows); err != nil {
			return err
		}
		audit(logger, conn, r)
		var answer Reply
		replica := replicaOf(r.Chain)
		err := caller.admit(r.Action)
		switch {
		case err != nil:
		case r.Action == ActPurge:
			answer.Purge, err = purge(ctx, conn, disk, replicaOf)
		case r.Action == ActAcceptTime:
			err = acceptTime(clock, r)
		case r.Action == ActManagers:
			answer.Managers = managers
		case r.Action == ActFunctions:
			answer.Functions = libraries.Copy()
		case r.Action == ActHeads:
			answer, err = logEnds(r.Chains, replicaOf, Replica.LogEnd)
		case r.Action == ActHold:
			return hold(conn, r, clock, replicaOf)
		case replica == nil:
			err = chain.ErrElsewhere
		case r.Action == ActSnapshot:
			return sendSnapshot(ctx, conn, pace, replica)
		case r.Action == ActPosition:
			if answer.Seq, err = position(ctx, replica); err == nil {
				answer.Tenure, err = storedTenure(replica)
			}
		case r.Action == ActDigest:
			answer.Digest, err = digest(ctx, conn, replica, r.Seq, r.Scrub)
		case r.Action == ActDisown:
			err = whileWorking(ctx, conn, replica.Disk().Disown)
		case r.Action == ActKeep:
			err = whileWorking(ctx, conn, replica.Disk().KeepDisputed)
		case r.Action == ActChanges:
			if err := sendChanges(ctx, conn, pace, replica, r); err != nil {
				return err
			}
			continue
		case r.Action == ActOldest:
			answer.Positions = []view.Position{replica.Disk().History().Oldest()}
		case r.Action == ActStageTag && !r.Last:
			err = staged.add(r, rows)
		case r.Action == ActStageTag:
			answer, err = staged.restore(ctx, conn, replica, r, rows)
		case r.Action == ActStandBy && (r.Chunk == 0 || r.Chunk != uint64(len(staged.chunks))):
			err = ErrMalformed
		case r.Action == ActStandBy:
			respond(conn, Reply{}, nil)
			staged.standBy(ctx, r, rows, replicaOf)
			return nil
		case r.Action == ActArchived || r.Action == ActBackedUp:
			replica.NoteBackup(r.Action == ActArchived)
		case r.Action == ActSeed:
			err = seed(replica, r)
		case slices.Contains(steps, r.Action):
			answer, err = runStep(ctx, replica, r, rows)
		default:
			err = ErrUnknown(r.Action)
		}
		if err := respond(conn, answer, err); err != nil {
			return err
		}
	}
}

func respond(conn net.Conn, answer Reply, err error) error {
	if err != nil && !errors.As(err, &answer.Refusal) {
		answer.Refusal = &Refusal{Why: err.Error()}
	}
	conn.SetWriteDeadline(time.Now().Add(commandSilence))
	return peer.WriteJSON(conn, answer)
}

// sendSnapshot is a read of every key (R1, R2), so the snapshot has every write
// that was acknowledged before the request came.
func sendSnapshot(ctx context.Context, conn net.Conn, pace *pacer.Stream, replica Replica) error {
	ticket, err := chain.AwaitAnyKey(ctx, replica)
	if err != nil {
		return respond(conn, Reply{}, err)
	}
	return replica.Disk().WriteSnapshot(&confirmed{Writer: pace.Writer(ctx, impatient{conn, commandSilence}), confirm: func() error {
		if !replica.Confirm(ticket) {
			return errors.Join(chain.ErrNoLease, respond(conn, Reply{}, chain.ErrNoLease))
		}
		return respond(conn, Reply{}, nil)
	}})
}

// confirmed makes R1's check on the first write, by when the snapshot's instant is fixed.
type confirmed struct {
	io.Writer
	confirm func() error
}

func (c *confirmed) Write(b []byte) (int, error) {
	if confirm := c.confirm; confirm != nil {
		c.confirm = nil
		if err := confirm(); err != nil {
			return 0, err
		}
	}
	return c.Writer.Write(b)
}

// position is answered only by a replica that would answer a read.
func position(ctx context.Context, replica Replica) (view.Seq, error) {
	_, err := chain.AwaitAnyKey(ctx, replica)
	return view.Seq(replica.Status().Committed), err
}

// digest shows signs of life while it hashes, and so also learns if the command has gone.
func digest(ctx context.Context, conn net.Conn, replica Replica, seq view.Seq, scrub bool) (string, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	digestAt := replica.Disk().DigestAt
	if scrub {
		digestAt = replica.Disk().ScrubAt
	}
	var sum [32]byte
	done := make(chan error, 1)
	go func() {
		var err error
		_, sum, err = digestAt(ctx, seq)
		done <- err
	}()
	for {
		select {
		case err := <-done:
			switch {
			case errors.Is(err, store.ErrPassed):
				err = errPassed
			case ctx.Err() != nil:
				err = context.Cause(ctx)
			}
			return hex.EncodeToString(sum[:]), err
		case <-time.After(workingEvery):
			if view.Seq(replica.Status().Committed) < seq {
				cancel(errNotReached)
			} else if err := respond(conn, Reply{Working: true}, nil); err != nil {
				cancel(err)
			}
		}
	}
}

// storedTenure returns the zero Tenure for a chain that has had no part in any move.
func storedTenure(replica Replica) (*view.Tenure, error) {
	state := replica.Disk().Read()
	defer state.Close()
	t, _ := kv.TenureOf(state)
	return &t, state.Err()
}
