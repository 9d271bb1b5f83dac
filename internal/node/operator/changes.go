package operator

import (
	"bufio"
	"context"
	"errors"
	"net"
	"time"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/protocol/chain"
	"github.com/tallow-arcade/picket/internal/store/pacer"
	"github.com/tallow-arcade/picket/internal/store/snapshot"
)

var (
	ErrFellOff   = &Refusal{Why: "the change feed no longer has the next entry (see --feed-size and --feed-retention)"}
	ErrOtherPast = &Refusal{Why: "the chain no longer continues what was copied of it: it has been restored, or has lost writes", Final: true}
	ErrCutUndone = &Refusal{Why: "a failover undid the cut's last entry", Final: true}
	ErrNotYet    = &Refusal{Why: "the cut's last entry has not committed"}
)

// sendChanges answers ActChanges.
func sendChanges(ctx context.Context, conn net.Conn, pace *pacer.Stream, replica Replica, r Request) error {
	to, more, err := endOfChanges(ctx, replica, r)
	if failed := respond(conn, Reply{Seq: to.Seq, More: more}, err); failed != nil || err != nil || to == r.From {
		return failed
	}
	buffered := bufio.NewWriterSize(pace.Writer(ctx, impatient{conn, commandSilence}), snapshot.ChunkBytes)
	out, err := snapshot.NewWriter(buffered, snapshot.Header{Chain: r.Chain, Position: to})
	if err != nil {
		return err
	}
	for at := r.From; at != to; {
		entries := appliedEntries(replica, at.Seq+1)
		if len(entries) == 0 {
			return ErrFellOff
		}
		for _, e := range entries[:min(view.Seq(len(entries)), to.Seq-at.Seq)] {
			if e.Prev() != at {
				return ErrOtherPast
			}
			if at = e.Position; len(e.Effects) > 0 {
				if err := out.Chunk(e.Effects); err != nil {
					return err
				}
			}
		}
	}
	return errors.Join(out.Finish(), buffered.Flush())
}

// endOfChanges checks that both ends of the request are in the chain's history.
func endOfChanges(ctx context.Context, replica Replica, r Request) (to view.Position, more bool, _ error) {
	ticket, err := chain.AwaitAnyKey(ctx, replica)
	if err != nil {
		return to, false, err
	}
	newest, to := replica.Disk().History().Newest(), r.To
	if !replica.Confirm(ticket) {
		return to, false, ErrNotYet
	} else if to == (view.Position{}) {
		to = newest
	}
	switch {
	case to == r.From:
		return to, false, nil
	case to.Seq <= r.From.Seq:
		return to, false, ErrOtherPast
	case to.Seq > newest.Seq && to.View < newest.View:
		return to, false, ErrCutUndone
	case to.Seq > newest.Seq:
		return to, false, ErrNotYet
	}
	if first := appliedEntries(replica, r.From.Seq+1); len(first) == 0 {
		return to, false, ErrFellOff
	} else if first[0].Prev() != r.From {
		return to, false, ErrOtherPast
	}
	if r.Piece {
		if end := endOfPiece(replica, r.From, to.Seq); end == r.From {
			return to, false, ErrFellOff
		} else if end.Seq < to.Seq {
			return end, true, nil
		}
	}
	if last := appliedEntries(replica, to.Seq); len(last) == 0 {
		return to, false, errors.New("this member's feed lacks the last entry")
	} else if last[0].Position != to {
		return to, false, ErrCutUndone
	}
	return to, false, nil
}

// endOfPiece returns how far the entries go on with no hole. It looks for only so long, since the command is waiting.
func endOfPiece(replica Replica, end view.Position, to view.Seq) view.Position {
	for began := time.Now(); ; {
		entries := appliedEntries(replica, end.Seq+1)
		if len(entries) == 0 {
			return end
		}
		if end = entries[len(entries)-1].Position; end.Seq >= to || time.Since(began) > workingEvery {
			return end
		}
	}
}

// appliedEntries also tries the log, which is enough for a short backup of nodes that keep no feed.
func appliedEntries(replica Replica, from view.Seq) []kv.Entry {
	if entries := replica.Disk().AppliedEntries(from); len(entries) > 0 {
		return entries
	}
	return replica.Disk().Entries(from, snapshot.ChunkBytes)
}
