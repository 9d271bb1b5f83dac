package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/tallow-arcade/picket/internal/kv"
	"github.com/tallow-arcade/picket/internal/store"
	"github.com/tallow-arcade/picket/internal/view"
)

// Take copies every chain of a running cluster into dir, which must be new or empty.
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
	err = c.stage(ctx, "copying", func(ctx context.Context, id view.ChainID) error {
		return c.retry(ctx, id, func(members []string, attempt int) (err error) {
			source := members[(int(id)+attempt)%len(members)]
			m.Chains[id], err = c.save(ctx, source, id, chainPath(dir, id))
			return err
		})
	})
	if err == nil {
		m.Finished = time.Now()
		err = m.write(dir)
	}
	if err != nil {
		return nil, fmt.Errorf("%w; the cluster is unchanged, and %s holds no usable backup", err, dir)
	}
	return m, nil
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
		stream := io.TeeReader(l.stream(), io.MultiWriter(file, tally))
		position, err := store.ScanSnapshot(stream, id, func(rows kv.Batch) error { return c.rate.WaitN(ctx, len(rows)) })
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
