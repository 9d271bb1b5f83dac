package backup

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"gocloud.dev/gcerrors"
	"golang.org/x/sync/errgroup"

	"github.com/tallow-arcade/picket/internal/model/view"
)

var (
	errLostFile = errors.New("mount its disk or put the file back, or else start another archive in a new folder")
	errReplaced = errors.New("another backup has taken this one's place")
)

// ownership tells the backup that an archive goes on from. All backups' files have the same names, and any disk may be mounted at the location.
type ownership struct {
	storage *storage
	id      string
	began   time.Time
	// end tells it from an earlier copy of itself.
	end atomic.Pointer[numberedCut]
}

// numberedCut has the number 0 while an archive has no cut.
type numberedCut struct {
	Cut
	number int64
}

// expect fails unless the location still has that very backup, with its last cut. Nothing that is added to another could be restored.
func (o *ownership) expect(ctx context.Context) error {
	var m Manifest
	if err := o.read(ctx, manifestName, &m); err != nil {
		return err
	} else if m.ID() != o.id || !m.Began.Equal(o.began) {
		return fmt.Errorf("%s: %w", o.storage.location, errReplaced)
	}
	end := o.end.Load()
	if end.number == 0 {
		return nil
	}
	var stored Cut
	err := o.read(ctx, cutName(end.number), &stored)
	if err == nil && !stored.equal(end.Cut) {
		return errRival
	}
	return err
}

func (o *ownership) read(ctx context.Context, name string, into any) error {
	err := o.storage.getJSON(ctx, name, into)
	if gcerrors.Code(err) == gcerrors.NotFound {
		return fmt.Errorf("%s no longer has %s; %w", o.storage.location, name, errLostFile)
	}
	return err
}

// expectFiles fails unless the location has every file of a cut. Until the cut is stored only this process names them, so an
// earlier copy of the folder that lacks some passes for this one. The archive then goes back to its last cut, and reads them again.
func (r *archiver) expectFiles(ctx context.Context, cut Cut) error {
	var names []string
	for id, file := range cut.Snapshots {
		if file.SHA256 != "" {
			names = append(names, snapshotName(id, file))
		}
	}
	for id, files := range cut.Changes {
		for _, file := range files {
			names = append(names, changesName(id, file))
		}
	}
	asking, ctx := errgroup.WithContext(ctx)
	asking.SetLimit(askedAtOnce)
	for _, name := range names {
		asking.Go(func() error {
			object, err := r.storage.open(ctx, name)
			if err == nil {
				object.Close()
			}
			return err
		})
	}
	err := asking.Wait()
	if gcerrors.Code(err) != gcerrors.NotFound {
		return err
	}
	r.unwritten = nil
	r.goBackTo(r.atCut)
	return fmt.Errorf("%s has lost changes that were stored since the last cut, so they will be read again: %w", r.storage.location, err)
}

func (f *follower) state() map[view.ChainID]followed {
	f.mu.Lock()
	defer f.mu.Unlock()
	state := map[view.ChainID]followed{}
	for id, files := range f.chains {
		state[id] = *files
	}
	return state
}

func (f *follower) goBackTo(state map[view.ChainID]followed) {
	f.mu.Lock()
	defer f.mu.Unlock()
	clear(f.chains)
	for id, files := range state {
		f.chains[id] = &files
	}
}
