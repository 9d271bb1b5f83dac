package backup

import (
	"context"
	"time"
)

// DropCut rewrites a backup's manifest as if it had found no cut.
func DropCut(ctx context.Context, location string) error {
	s, err := openSource(ctx, Options{}, location)
	if err != nil {
		return err
	}
	defer s.close()
	s.CutAt = time.Time{}
	if err := s.storage.Delete(ctx, manifestName); err != nil {
		return err
	}
	return s.storage.putJSON(ctx, manifestName, s.Manifest)
}
