package backup

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"sync/atomic"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/kv"
	"github.com/tallow-arcade/picket/internal/store/snapshot"
	"github.com/tallow-arcade/picket/internal/view"
)

// Check reads a whole backup and proves it sound. It needs no cluster.
func Check(ctx context.Context, options Options, dir string) (*Manifest, error) {
	m, err := readManifest(dir)
	if err != nil {
		return nil, err
	}
	return m, m.check(ctx, options, dir)
}

func (m *Manifest) check(ctx context.Context, options Options, dir string) error {
	total := m.Bytes()
	return eachChain(ctx, len(m.Chains), options.Parallel, func(ctx context.Context, id view.ChainID) error {
		return m.scan(dir, id, func(_ kv.Batch, fileBytes int64) error {
			options.report(Progress{Stage: "checking the backup", Done: fileBytes, Total: total, InBytes: true})
			return ctx.Err()
		})
	})
}

// scan passes a chain's rows to use, each chunk with the bytes of the file that it accounts
// for. Only if the file proves to be the one in the manifest does an empty chunk follow.
func (m *Manifest) scan(dir string, id view.ChainID, use func(rows kv.Batch, fileBytes int64) error) error {
	if m.Chains[id].Missing != "" {
		return use(nil, 0) // A chain that the backup lacks is restored as an empty one.
	}
	path := chainPath(dir, id)
	file, err := os.Open(path)
	if err != nil {
		return final(err)
	}
	defer file.Close()
	tally, passed := newTally(), int64(0)
	pass := func(rows kv.Batch) error {
		defer func() { passed = tally.bytes }()
		return use(rows, tally.bytes-passed)
	}
	stream := io.TeeReader(bufio.NewReader(file), tally)
	position, err := snapshot.Scan(stream, id, pass)
	if err == nil {
		_, err = io.Copy(io.Discard, stream)
	}
	switch {
	case errors.Is(err, snapshot.ErrBad):
		return final(fmt.Errorf("%s is damaged: %w", path, err))
	case err != nil:
		return err
	case tally.file(position) != m.Chains[id]:
		return final(fmt.Errorf("%s is not the file that %s describes", path, manifestName))
	}
	return pass(nil)
}

// Restored is the outcome of a restore.
type Restored struct {
	*Manifest
	// Earlier counts the chains that an earlier call had finished. Clients may have changed them since.
	Earlier int
}

// Restore fills an empty cluster from the backup in dir, or carries on where an earlier call stopped.
func Restore(ctx context.Context, options Options, dir string) (*Restored, error) {
	m, err := readManifest(dir)
	if err != nil {
		return nil, unchanged(err)
	}
	if missing := m.Missing(); len(missing) > 0 && !options.Partial {
		return nil, unchanged(fmt.Errorf("this backup is partial, and lacks chains %v; give --partial to restore the rest and leave those empty", missing))
	}
	c, err := connect(ctx, options)
	if err != nil {
		return nil, unchanged(err)
	}
	defer c.close()
	if len(m.Chains) != c.settings.Chains {
		return nil, unchanged(fmt.Errorf("the backup has %d chains and the cluster has %d; create a cluster with `picket init --chains %[1]d`",
			len(m.Chains), c.settings.Chains))
	}
	if m.Settings.RequiredFormat > c.settings.Format {
		return nil, unchanged(fmt.Errorf("the backup may have data of format %d, and the cluster uses format %d; run `picket upgrade` on a release that knows it",
			m.Settings.RequiredFormat, c.settings.Format))
	}
	backup, total := m.ID(), m.Bytes()
	earlier, err := c.tellHeads(ctx, "checking the cluster", actInspect, backup)
	if err == nil && earlier == len(m.Chains) {
		err = errors.New("this backup has been restored here already, and clients may have changed the data since")
	}
	if err != nil {
		return nil, unchanged(fmt.Errorf("%w; a restore needs a new, empty cluster", err))
	}
	if err := m.check(ctx, options, dir); err != nil {
		return nil, unchanged(err)
	}

	// Every chain is sealed before any is filled, or a client could take one that is still empty for restored.
	if _, err := c.tellHeads(ctx, "sealing", actSeal, backup); err != nil {
		return nil, unfinished(err)
	}
	err = eachChain(ctx, len(m.Chains), c.Parallel, func(ctx context.Context, id view.ChainID) error {
		shown := int64(0) // A new attempt reads the file from its start.
		return c.retry(ctx, id, func(members []string, _ int) error {
			return c.fill(ctx, members[0], m, dir, id, func(reached int64) {
				c.report(Progress{Stage: "restoring", Done: max(reached-shown, 0), Total: total, InBytes: true})
				shown = max(shown, reached)
			})
		})
	})
	if err != nil {
		return nil, unfinished(err)
	}
	return &Restored{Manifest: m, Earlier: earlier}, nil
}

func unchanged(err error) error { return fmt.Errorf("%w; nothing was changed", err) }

func unfinished(err error) error {
	return fmt.Errorf("%w; the restore is unfinished, and the chains that it has begun refuse clients; run it again to carry on", err)
}

// tellHeads sends every head the same request, and returns how many chains hold all of the backup.
func (c *cluster) tellHeads(ctx context.Context, stage string, act action, backup string) (int, error) {
	var finished atomic.Int64
	err := c.stage(ctx, stage, func(ctx context.Context, id view.ChainID) error {
		return c.retry(ctx, id, func(members []string, _ int) error {
			answer, err := c.ask(ctx, members[0], request{Action: act, Chain: id, Backup: backup})
			if err == nil && answer.Restoration.Done {
				finished.Add(1)
			}
			return err
		})
	})
	return int(finished.Load()), err
}

// fill sends the head the chunks that it lacks.
func (c *cluster) fill(ctx context.Context, head string, m *Manifest, dir string, id view.ChainID, progress func(fileBytes int64)) error {
	r := request{Action: actInspect, Chain: id, Backup: m.ID()}
	answer, err := c.ask(ctx, head, r)
	if err != nil {
		return err
	} else if answer.Restoration.Done {
		progress(m.Chains[id].Bytes)
		return nil
	}
	return c.talk(ctx, head, func(l link) error {
		r.Action = actFill
		reached := int64(0)
		return m.scan(dir, id, func(rows kv.Batch, fileBytes int64) error {
			if r.Chunk >= answer.Restoration.Chunks {
				if err := c.rate.WaitN(ctx, len(rows)); err != nil {
					return err
				}
				if m.Version == 1 {
					rows = command.Rekey(rows)
				}
				if _, err := l.call(r, rows); err != nil {
					return err
				}
			}
			r.Chunk++
			reached += fileBytes
			progress(reached)
			return ctx.Err()
		})
	})
}
