package backup

import (
	"context"
	"errors"
	"fmt"
	"time"

	"gocloud.dev/gcerrors"
)

const lostFileCure = "; mount its disk or put the file back, or else start another archive in a new folder"

var (
	errNoManifest = errors.New("no longer has " + manifestName + lostFileCure)
	errReplaced   = errors.New("another backup has taken this one's place")
)

// ownership tells the backup that an archive goes on from. All backups' files have the same names, and any disk may be mounted at the location.
type ownership struct {
	storage *storage
	id      string
	began   time.Time
}

// expect fails unless the location still has that very backup.
func (o ownership) expect(ctx context.Context) error {
	var m Manifest
	err := o.storage.getJSON(ctx, manifestName, &m)
	if gcerrors.Code(err) == gcerrors.NotFound {
		return fmt.Errorf("%s %w", o.storage.location, errNoManifest)
	} else if err == nil && (m.ID() != o.id || !m.Began.Equal(o.began)) {
		return fmt.Errorf("%s: %w", o.storage.location, errReplaced)
	}
	return err
}
