package backup

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/tallow-arcade/picket/internal/kv"
	"github.com/tallow-arcade/picket/internal/view"
)

// Restored is the outcome of a restore.
type Restored struct {
	*Manifest
	// Earlier counts the chains that an earlier call had finished. Clients may have changed them since.
	Earlier int
	// Revived are the tags that were erased after the cut. Unlisted says why there may be more.
	Revived  []string
	Unlisted error
}

// Restore fills an empty cluster from a backup, or carries on where an earlier call stopped.
func Restore(ctx context.Context, options Options, location string) (*Restored, error) {
	s, c, err := openBoth(ctx, options, location)
	if err != nil {
		return nil, unchanged(err)
	}
	defer s.close()
	defer c.close()
	if missing := s.Missing(); len(missing) > 0 && !options.Partial {
		return nil, unchanged(fmt.Errorf("this backup is partial, and lacks chains %v; give --partial to restore the rest and leave those empty", missing))
	}
	earlier, err := c.tellHeads(ctx, "checking the cluster", actInspect, s.ID())
	if err == nil && earlier == len(s.Chains) {
		err = errors.New("this backup has been restored here already, and clients may have changed the data since")
	}
	if err != nil {
		return nil, unchanged(fmt.Errorf("%w; a restore needs a new, empty cluster", err))
	}
	if err := s.check(ctx, options); err != nil {
		return nil, unchanged(err)
	}

	// Every chain is sealed before any is filled, or a client could take one that is still empty for restored.
	if _, err = c.tellHeads(ctx, "sealing", actSeal, s.ID()); err == nil {
		total, _ := s.Bytes()
		err = eachChain(ctx, len(s.Chains), c.Parallel, func(ctx context.Context, id view.ChainID) error {
			return c.fill(ctx, s, request{Chain: id}, nil, total)
		})
	}
	if err != nil && s.CutAt.IsZero() {
		return nil, unfinished(err, "")
	} else if err != nil { // The archive may have grown by then.
		return nil, unfinished(err, " with --to "+formatTime(s.CutAt))
	}
	restored := &Restored{Manifest: s.Manifest, Earlier: earlier}
	restored.Revived, restored.Unlisted = s.erasedLater(ctx, options) // Damage to the later cuts is no reason to refuse this one.
	return restored, nil
}

// openBoth opens a backup, and a cluster that can take it.
func openBoth(ctx context.Context, options Options, location string) (*source, *cluster, error) {
	s, err := openSource(ctx, options, location)
	if err != nil {
		return nil, nil, err
	}
	c, err := connect(ctx, options)
	if err == nil {
		if err = c.canTake(s.Manifest); err != nil {
			c.close()
		}
	}
	if err != nil {
		s.close()
		return nil, nil, err
	}
	return s, c, nil
}

func (c *cluster) canTake(m *Manifest) error {
	switch {
	case len(m.Chains) != c.settings.Chains:
		return fmt.Errorf("the backup has %d chains and the cluster has %d; create a cluster with `picket init --chains %[1]d`", len(m.Chains), c.settings.Chains)
	case m.Settings.RequiredFormat > c.settings.Format:
		return fmt.Errorf("the backup may have data of format %d, and the cluster uses format %d; run `picket upgrade` on a release that knows it",
			m.Settings.RequiredFormat, c.settings.Format)
	}
	return nil
}

func unchanged(err error) error { return fmt.Errorf("%w; nothing was changed", err) }

func unfinished(err error, how string) error {
	return fmt.Errorf("%w; the restore is unfinished, and the chains that it has begun refuse clients; run it again%s to carry on", err, how)
}

// tellHeads sends every head the same request, and returns how many chains hold all of the backup.
func (c *cluster) tellHeads(ctx context.Context, stage string, act action, backup string) (int, error) {
	var finished atomic.Int64
	err := c.stage(ctx, stage, func(ctx context.Context, id view.ChainID) error {
		answer, err := c.askHead(ctx, request{Action: act, Chain: id, Backup: backup}, nil)
		if err == nil && answer.Restoration.Done {
			finished.Add(1)
		}
		return err
	})
	return int(finished.Load()), err
}

// fill sends a sealed chain the chunks that it lacks. If finish is set, it comes last, and returns effects for the entry that opens the chain.
func (c *cluster) fill(ctx context.Context, s *source, r request, finish func(link) (kv.Batch, error), total int64) error {
	id, shown := r.Chain, int64(0)
	r.Backup = s.ID()
	progress := func(reached int64) { // A new attempt reads the files from their start.
		c.report(Progress{Stage: "restoring", Done: max(reached-shown, 0), Total: total, InBytes: true})
		shown = max(shown, reached)
	}
	return c.retry(ctx, id, func(members []string, _ int) error {
		r.Action, r.Chunk = actInspect, 0
		answer, err := c.ask(ctx, members[0], r)
		if err != nil {
			return err
		} else if answer.Restoration.Done {
			progress(s.size(id))
			return nil
		}
		return c.talk(ctx, members[0], func(l link) error {
			r.Action = actFill
			reached := int64(0)
			return s.scan(ctx, id, func(effects kv.Batch, fileBytes int64) (err error) {
				if r.Last = len(effects) == 0; r.Last && finish != nil {
					if effects, err = finish(l); err != nil {
						return err
					}
				}
				if r.Chunk >= answer.Restoration.Chunks {
					if err := c.rate.WaitN(ctx, len(effects)); err != nil {
						return err
					}
					if _, err := l.call(r, effects); err != nil {
						return err
					}
				}
				r.Chunk++
				reached += fileBytes
				progress(reached)
				return ctx.Err()
			})
		})
	})
}
