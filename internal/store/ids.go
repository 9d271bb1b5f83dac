package store

import (
	"context"
	"time"

	"github.com/tallow-arcade/picket/internal/model/format"
	"github.com/tallow-arcade/picket/internal/sys/wait"
)

const agingPeriod = 30 * time.Second

func (s *Store) idsInFiles() bool { return s.Format() >= format.Eleven }

// UntimedIDs counts the request IDs that have been stored and are no UUIDv7s. One whose receipt changes may count again.
func (s *Store) UntimedIDs() uint64 { return s.engine.UntimedStored() }

// reclaimIDsWhenDue gives back the room of forgotten request IDs, until ctx ends.
func (s *Store) reclaimIDsWhenDue(ctx context.Context) {
	for wait.Sleep(ctx, wait.Round(agingPeriod)) {
		s.engine.ReclaimIDs(ctx)
	}
}
