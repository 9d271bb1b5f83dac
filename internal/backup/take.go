package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/kv"
	"github.com/tallow-arcade/picket/internal/plan"
	"github.com/tallow-arcade/picket/internal/store/snapshot"
	"github.com/tallow-arcade/picket/internal/view"
)

// Take copies every chain of a running cluster into dir, which must be new or empty.
// With [Options.Partial], it copies every chain that it can read.
func Take(ctx context.Context, options Options, dir string) (*Manifest, error) {
	began := time.Now()
	c, err := connect(ctx, options)
	if err != nil {
		return nil, err
	}
	defer c.close()
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	if present, err := os.ReadDir(dir); err != nil {
		return nil, err
	} else if len(present) > 0 {
		return nil, fmt.Errorf("%s is not empty, and a backup never overwrites; choose a new folder", dir)
	}

	m := &Manifest{Version: FormatVersion, Began: began, Settings: c.settings, Chains: make([]ChainFile, c.settings.Chains)}
	copyAll := func(ctx context.Context) error {
		return c.stage(ctx, "copying", func(ctx context.Context, id view.ChainID) (err error) {
			m.Chains[id], err = c.copyChain(ctx, id, chainPath(dir, id))
			return err
		})
	}
	if c.PauseTransfers {
		err = c.whilePaused(ctx, copyAll)
	} else {
		err = copyAll(ctx)
	}
	if err == nil && len(m.Missing()) == len(m.Chains) {
		err = fmt.Errorf("no chain could be read; chain 0: %s", m.Chains[0].Missing)
	}
	if err == nil {
		m.Finished = time.Now()
		err = m.write(dir)
	}
	if err != nil {
		return nil, fmt.Errorf("%w; the cluster is unchanged, and %s holds no usable backup", err, dir)
	}
	return m, nil
}

// copyChain tries each member in turn.
func (c *cluster) copyChain(ctx context.Context, id view.ChainID, path string) (saved ChainFile, err error) {
	err = c.retry(ctx, id, func(members []string, attempt int) (err error) {
		saved, err = c.save(ctx, members[(int(id)+attempt)%len(members)], id, path)
		// Waiting out every attempt on each of many lost chains would delay the rescue of the others.
		if err != nil && !isFinal(err) && c.Partial && attempt+1 >= len(members) && c.isDown(id) {
			return fmt.Errorf("%w; %w, since the managers too say that the chain is down", err, errGaveUp)
		}
		return err
	})
	switch {
	case !errors.Is(err, errGaveUp):
		return saved, err
	case !c.Partial:
		return saved, fmt.Errorf("%w; to back up the other chains without it, give --partial", err)
	}
	return ChainFile{Missing: err.Error()}, os.RemoveAll(path)
}

func (c *cluster) isDown(id view.ChainID) bool {
	status := c.status.Load()
	health := plan.Health(status.Chains[id].Health)
	return status.Leader != "" && (health == plan.Down || health == plan.Unheard)
}

// save checks the stream as it writes it, so that a backup that ends well is sound.
func (c *cluster) save(ctx context.Context, source string, id view.ChainID, path string) (saved ChainFile, err error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return saved, final(err)
	}
	defer file.Close()
	err = c.talk(ctx, source, func(l link) error {
		if _, err := l.call(request{Action: actSnapshot, Chain: id}, nil); err != nil {
			return err
		}
		tally := newTally()
		position, err := c.copyRedacted(ctx, io.MultiWriter(file, tally), l.stream(), id)
		saved = tally.file(position)
		return err
	})
	if err == nil {
		err = file.Sync()
	}
	if local, ok := errors.AsType[*os.PathError](err); ok { // Another source would not help.
		return saved, final(local)
	}
	return saved, err
}

// copyRedacted copies a snapshot, less the TXN replies that have been erased but not yet forgotten (X3).
func (c *cluster) copyRedacted(ctx context.Context, to io.Writer, from io.Reader, id view.ChainID) (view.Position, error) {
	in, err := snapshot.NewReader(from, id)
	if err != nil {
		return view.Position{}, err
	}
	out, err := snapshot.NewWriter(to, in.Header)
	if err != nil {
		return view.Position{}, err
	}
	var redactor command.Redactor
	err = in.Chunks(func(rows kv.Batch) error {
		if err := c.rate.WaitN(ctx, len(rows)); err != nil {
			return err
		}
		return out.Chunk(redactor.Redact(rows))
	})
	if err != nil {
		return view.Position{}, err
	}
	return in.Position, out.Finish()
}
