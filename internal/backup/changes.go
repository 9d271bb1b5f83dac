package backup

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"time"

	"github.com/tallow-arcade/picket/internal/chain"
	"github.com/tallow-arcade/picket/internal/kv"
	"github.com/tallow-arcade/picket/internal/store/pacer"
	"github.com/tallow-arcade/picket/internal/store/snapshot"
	"github.com/tallow-arcade/picket/internal/view"
)

var (
	errFellOff   = &refusal{Why: "the change feed no longer has the next entry (see --feed-size and --feed-retention)"}
	errOtherPast = &refusal{Why: "the chain no longer continues what was copied of it: it has been restored, or has lost writes", Final: true}
	errCutUndone = &refusal{Why: "a failover undid the cut's last entry", Final: true}
	errNotYet    = &refusal{Why: "the cut's last entry has not committed"}
)

// readChanges passes use the chain's entries after from, up to a position, or with none up to the newest.
// It does not call use if there are none, and calls it again if a node fails on the way.
func (c *cluster) readChanges(ctx context.Context, id view.ChainID, from, to view.Position, use func(*snapshot.Reader) error) error {
	if from == to {
		return nil
	}
	return c.retry(ctx, id, func(members []string, attempt int) error {
		err := c.talk(ctx, members[(int(id)+attempt)%len(members)], func(l link) error { return l.changes(id, from, to, use) })
		if errors.Is(err, errFellOff) && attempt+1 >= len(members) {
			return fmt.Errorf("%w; %w", err, errGaveUp)
		}
		return err
	})
}

// changes makes one request for them.
func (l link) changes(id view.ChainID, from, to view.Position, use func(*snapshot.Reader) error) error {
	answer, err := l.call(request{Action: actChanges, Chain: id, From: from, To: to}, nil)
	if err != nil || answer.Seq == from.Seq {
		return err
	}
	entries, err := snapshot.NewReader(bufio.NewReader(l.stream()), id)
	if err != nil {
		return err
	}
	return use(entries)
}

// sendChanges answers actChanges.
func sendChanges(ctx context.Context, conn net.Conn, pace *pacer.Stream, replica Replica, r request) error {
	to, err := endOfChanges(ctx, replica, r)
	if failed := respond(conn, reply{Seq: to.Seq}, err); failed != nil || err != nil || to == r.From {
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
func endOfChanges(ctx context.Context, replica Replica, r request) (view.Position, error) {
	ticket, err := chain.AwaitAnyKey(ctx, replica)
	if err != nil {
		return view.Position{}, err
	}
	newest, to := replica.Disk().History().Newest(), r.To
	if !replica.Confirm(ticket) {
		return to, errNotYet
	} else if to == (view.Position{}) {
		to = newest
	}
	switch {
	case to == r.From:
		return to, nil
	case to.Seq <= r.From.Seq:
		return to, errOtherPast
	case to.Seq > newest.Seq && to.View < newest.View:
		return to, errCutUndone
	case to.Seq > newest.Seq:
		return to, errNotYet
	}
	first, last := appliedEntries(replica, r.From.Seq+1), appliedEntries(replica, to.Seq)
	switch {
	case len(first) == 0 || len(last) == 0:
		return to, errFellOff
	case first[0].Prev() != r.From:
		return to, errOtherPast
	case last[0].Position != to:
		return to, errCutUndone
	}
	return to, nil
}

// appliedEntries also tries the log, which is enough for a short backup of nodes that keep no feed.
func appliedEntries(replica Replica, from view.Seq) []kv.Entry {
	if entries := replica.Disk().History().Entries(from); len(entries) > 0 {
		return entries
	}
	return replica.Disk().Entries(from, snapshot.ChunkBytes)
}

// follower stores the changes of the chains whose snapshots have been stored.
type follower struct {
	*cluster
	storage *storage

	mu     sync.Mutex
	chains map[view.ChainID]*ChainFiles
}

func (f *follower) add(id view.ChainID, files *ChainFiles) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.chains[id] = files
}

func (f *follower) filesOf(id view.ChainID) *ChainFiles {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.chains[id]
}

// advance brings each chain to its place in the cut, or with none to its newest entry.
// A chain that fails does not stop the others, whose feeds would run out meanwhile.
func (f *follower) advance(ctx context.Context, cut []view.Position) error {
	failures := make([]error, f.settings.Chains)
	err := eachChain(ctx, f.settings.Chains, f.Parallel, func(ctx context.Context, id view.ChainID) error {
		var to view.Position
		if cut != nil {
			to = cut[id]
		}
		if files := f.filesOf(id); files != nil {
			failures[id] = f.advanceChain(ctx, id, files, to)
		}
		return nil
	})
	for id, failure := range failures {
		if failure != nil && err == nil {
			err = fmt.Errorf("chain %d: %w", id, failure)
		}
	}
	return err
}

func (f *follower) advanceChain(ctx context.Context, id view.ChainID, files *ChainFiles, to view.Position) error {
	return f.readChanges(ctx, id, files.end(), to, func(entries *snapshot.Reader) (err error) {
		file := File{From: files.end(), Position: entries.Position}
		file.Content, err = f.storage.putStream(ctx, changesName(id, file), f.Recipients, func(w io.Writer) error {
			return f.copyStream(ctx, w, entries, func(effects kv.Batch) kv.Batch { return effects })
		})
		if err == nil {
			files.Changes = append(files.Changes, file)
		}
		return err
	})
}

// advanceToCut makes one attempt to bring all chains to one instant, and returns a time just after that.
func (f *follower) advanceToCut(ctx context.Context) (time.Time, error) {
	var chains []view.ChainID
	for id := range view.ChainID(f.settings.Chains) {
		if f.filesOf(id) != nil {
			chains = append(chains, id)
		}
	}
	cut, err := f.findCut(ctx, chains)
	if err != nil {
		return time.Time{}, err
	}
	at := time.Now().UTC().Truncate(time.Millisecond).Add(time.Millisecond)
	if err = f.advance(ctx, cut); errors.Is(err, errCutUndone) {
		err = errors.New(err.Error()) // That is the end of this cut only.
	}
	return at, err
}
