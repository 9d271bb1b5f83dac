package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/kv"
	"github.com/tallow-arcade/picket/internal/plan"
	"github.com/tallow-arcade/picket/internal/store/snapshot"
	"github.com/tallow-arcade/picket/internal/view"
)

// RestoreChain brings a chain that has lost every disk back to the backup's newest cut, while the others serve (B4).
// With [Options.DryRun] it only says what that would undo.
func RestoreChain(ctx context.Context, options Options, location string, id view.ChainID) (*Mended, error) {
	if !options.To.IsZero() {
		return nil, unchanged(errors.New("a lost chain goes to the newest cut, since an earlier one would free request IDs and revive erased players"))
	}
	s, c, err := openBoth(ctx, options, location)
	if err != nil {
		return nil, unchanged(err)
	}
	defer s.close()
	defer c.close()
	switch {
	case int(id) >= len(s.Chains):
		return nil, unchanged(fmt.Errorf("the chains are numbered from 0 to %d", len(s.Chains)-1))
	case s.Settings.Cluster != c.settings.Cluster:
		return nil, unchanged(errOtherCluster)
	case !c.isLost(id) && c.status.Load().Chains[id].Health != string(plan.Restoring):
		return nil, unchanged(fmt.Errorf("chain %d is not lost: `picket status` must say that its members' disks are all empty, or declared lost", id))
	}
	excerpt, err := s.excerpt(ctx, options, id, nil)
	if err != nil {
		return nil, unchanged(err)
	}
	l := &loss{Mended: Mended{Manifest: s.Manifest}, source: s, chain: id, excerpt: excerpt}
	if s.CutAt.IsZero() {
		err = l.tolerate(errors.New("the backup is not of one instant"), options)
	}
	if err == nil {
		err = c.stage(ctx, "listing transfers", func(ctx context.Context, other view.ChainID) error { return l.survey(ctx, c, other) })
	}
	if err != nil {
		return nil, unchanged(err)
	} else if options.DryRun {
		return &l.Mended, nil
	}

	err = c.retry(ctx, id, func(members []string, attempt int) error {
		if c.isLost(id) {
			_, err := c.ask(ctx, members[attempt%len(members)], request{Action: actSeed, Chain: id, Backup: s.ID()})
			return errors.Join(err, fmt.Errorf("it has not started again; one of %v must be running, on an empty disk if need be", members))
		}
		return nil
	})
	if err == nil {
		err = c.fill(ctx, s, request{Chain: id, AfterLoss: true}, l.receipts, s.Chains[id].Size())
	}
	if err != nil {
		return nil, unfinished(err, "")
	}
	return &l.Mended, nil
}

func (c *cluster) isLost(id view.ChainID) bool { return c.status.Load().Chains[id].Lost }

// seed gives a node's empty replica a state that is sealed, and has nothing else. The manager then recovers
// the chain from that as from any disk (C3). It is older than every real one, so it can never win against one.
func seed(replica Replica, r request) error {
	var stream bytes.Buffer
	out, err := snapshot.NewWriter(&stream, snapshot.Header{Chain: r.Chain, Position: view.Position{Seq: 1}})
	if err == nil {
		err = errors.Join(out.Chunk(kv.RestoreStep(kv.Restoration{Backup: r.Backup}, nil)), out.Finish())
	}
	if err != nil {
		return err
	}
	return replica.Seed(&stream)
}

// loss finds, in the other chains' feeds, the transfers whose half was lost with a chain.
type loss struct {
	source  *source
	chain   view.ChainID
	excerpt *command.Excerpt // of the lost chain, at the cut

	mu sync.Mutex
	Mended
	receipts kv.Batch // of the transfers that began there after the cut
}

func (l *loss) survey(ctx context.Context, c *cluster, other view.ChainID) error {
	if other == l.chain {
		return nil
	}
	since := command.NewExcerpt(nil)
	_, err := c.replay(ctx, other, l.source.Chains[other].end(), func(effects kv.Batch) error {
		defer since.Apply(effects)
		if d, found := command.DeliveryIn(effects); found && d.Origin == l.chain {
			l.noteDelivery(d)
		}
		s, found := command.SettlementIn(effects)
		if !found || s.Refunded || l.excerpt.HasDelivered(other, s.Number) {
			return nil
		}
		parcel, err := l.findParcel(ctx, other, s.Number, since)
		if err == nil && parcel.Away().Chain(len(l.Chains)) == l.chain {
			l.mu.Lock()
			defer l.mu.Unlock()
			l.Crossings = append(l.Crossings, Crossing{ID: parcel.ID(), Undone: "away", Steps: parcel.Steps()})
		}
		return err
	})
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.tolerate(err, c.Options)
}

func (l *loss) noteDelivery(d command.Delivered) {
	if d.Number <= command.LastSerial(l.excerpt.State()) {
		return // It is in the restored outbox, and the other chain will repeat its outcome (T3).
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if d.SpendID(&l.receipts, len(l.Chains)); !d.Refused {
		l.Crossings = append(l.Crossings, Crossing{ID: d.ID, Undone: "home", Keys: d.Keys})
	}
}

var errFound = errors.New("found")

// findParcel looks in the backup for a transfer that began before the cut. That was nearly always just before.
func (l *loss) findParcel(ctx context.Context, id view.ChainID, number command.Serial, since *command.Excerpt) (command.Parcel, error) {
	parcel, found := command.ParcelIn(since.State(), number)
	if found {
		return parcel, nil
	}
	for _, file := range slices.Backward(l.source.Chains[id].files()) {
		before := command.NewExcerpt(nil)
		err := l.source.scanFile(ctx, id, file, func(effects kv.Batch) error {
			before.Apply(effects)
			if parcel, found = command.ParcelIn(before.State(), number); found {
				return errFound
			}
			return nil
		})
		if found {
			return parcel, nil
		} else if err != nil {
			return parcel, err
		}
	}
	return parcel, errors.New("the backup lacks a transfer that was pending at its cut")
}
