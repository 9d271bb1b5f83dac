package backup

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"time"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/protocol/chain"
	"github.com/tallow-arcade/picket/internal/store/pacer"
	"github.com/tallow-arcade/picket/internal/store/snapshot"
)

var (
	errFellOff   = &refusal{Why: "the change feed no longer has the next entry (see --feed-size and --feed-retention)"}
	errOtherPast = &refusal{Why: "the chain no longer continues what was copied of it: it has been restored, or has lost writes", Final: true}
	errCutUndone = &refusal{Why: "a failover undid the cut's last entry", Final: true}
	errNotYet    = &refusal{Why: "the cut's last entry has not committed"}
)

// readChanges passes use the chain's entries after from, up to a position, or with none up to the newest.
// It does not call use if there are none. It calls it again with the same start if a node fails on the way, and then
// takes them in pieces, since each member's feed may lack some that the others have.
func (c *cluster) readChanges(ctx context.Context, id view.ChainID, from, to view.Position, use func(*snapshot.Reader) error) error {
	r := request{Chain: id, From: from, To: to}
	for more := true; more; {
		lacking := map[string]bool{}
		err := c.retry(ctx, id, func(members []string, attempt int) error {
			member := members[(int(id)+attempt)%len(members)]
			err := c.talk(ctx, member, func(l link) (err error) {
				more, err = l.changes(r, func(entries *snapshot.Reader) error {
					err := use(entries)
					if err == nil {
						r.From = entries.Position
					}
					return err
				})
				return err
			})
			r.Piece = r.Piece || err != nil && !errors.Is(err, errNotYet)
			if lacking[member] = errors.Is(err, errFellOff); !lacking[member] {
				return err
			} else if slices.ContainsFunc(members, func(other string) bool { return !lacking[other] }) {
				return errors.New(err.Error()) // It has fallen off only once every member says so.
			}
			return fmt.Errorf("%w; %w", err, errGaveUp)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// changes makes one request for them.
func (l link) changes(r request, use func(*snapshot.Reader) error) (more bool, _ error) {
	r.Action = actChanges
	answer, err := l.call(r, nil)
	if err != nil || answer.Seq == r.From.Seq {
		return false, err
	}
	entries, err := snapshot.NewReader(bufio.NewReader(l.stream()), r.Chain)
	if err != nil {
		return false, err
	}
	return answer.More, use(entries)
}

// sendChanges answers actChanges.
func sendChanges(ctx context.Context, conn net.Conn, pace *pacer.Stream, replica Replica, r request) error {
	to, more, err := endOfChanges(ctx, replica, r)
	if failed := respond(conn, reply{Seq: to.Seq, More: more}, err); failed != nil || err != nil || to == r.From {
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
			return errFellOff
		}
		for _, e := range entries[:min(view.Seq(len(entries)), to.Seq-at.Seq)] {
			if e.Prev() != at {
				return errOtherPast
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
func endOfChanges(ctx context.Context, replica Replica, r request) (to view.Position, more bool, _ error) {
	ticket, err := chain.AwaitAnyKey(ctx, replica)
	if err != nil {
		return to, false, err
	}
	newest, to := replica.Disk().History().Newest(), r.To
	if !replica.Confirm(ticket) {
		return to, false, errNotYet
	} else if to == (view.Position{}) {
		to = newest
	}
	switch {
	case to == r.From:
		return to, false, nil
	case to.Seq <= r.From.Seq:
		return to, false, errOtherPast
	case to.Seq > newest.Seq && to.View < newest.View:
		return to, false, errCutUndone
	case to.Seq > newest.Seq:
		return to, false, errNotYet
	}
	if first := appliedEntries(replica, r.From.Seq+1); len(first) == 0 {
		return to, false, errFellOff
	} else if first[0].Prev() != r.From {
		return to, false, errOtherPast
	}
	if r.Piece {
		if end := endOfPiece(replica, r.From, to.Seq); end == r.From {
			return to, false, errFellOff
		} else if end.Seq < to.Seq {
			return end, true, nil
		}
	}
	if last := appliedEntries(replica, to.Seq); len(last) == 0 {
		return to, false, errors.New("this member's feed lacks the last entry")
	} else if last[0].Position != to {
		return to, false, errCutUndone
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
