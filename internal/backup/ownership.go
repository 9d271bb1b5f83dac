package backup

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"gocloud.dev/gcerrors"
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
