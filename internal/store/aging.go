package store

import (
	"context"
	"time"

	"github.com/tallow-arcade/picket/internal/model/format"
	"github.com/tallow-arcade/picket/internal/sys/wait"
)

const (
	agingPeriod = 30 * time.Second
	// Fewer changes than fewChangeBytes cannot have deleted much.
	fewChangeBytes = 4 << 10
	// A compaction for the sake of deleted keys is followed by a rest of compactionRest times its length.
	compactionRest = 4
)

func (s *Store) idsInFiles() bool { return s.Format() >= format.Eleven }

// UntimedIDs counts the request IDs that have been stored and are no UUIDv7s. One whose receipt changes may count again.
func (s *Store) UntimedIDs() uint64 { return s.engine.UntimedStored() }

// reclaimIDsWhenDue gives back the room of forgotten request IDs, until ctx ends.
func (s *Store) reclaimIDsWhenDue(ctx context.Context) {
	for wait.Sleep(ctx, wait.Round(agingPeriod)) {
		s.engine.ReclaimIDs(ctx)
	}
}

// reclaimDeletedWhenDue gives back the room of deleted small keys, until ctx ends. No further write need come for that.
func (s *Store) reclaimDeletedWhenDue(ctx context.Context) {
	epochs := map[*Chain]uint64{}
	for rest := time.Duration(0); wait.Sleep(ctx, wait.Round(agingPeriod)+rest); {
		began := time.Now()
		epochs = s.reclaimDeleted(ctx, epochs)
		rest = compactionRest * time.Since(began).Round(time.Second)
	}
}

// reclaimDeleted first writes back the chains that have not been since its last call. It takes and returns their epochs.
func (s *Store) reclaimDeleted(ctx context.Context, before map[*Chain]uint64) map[*Chain]uint64 {
	if s.loading.Load() || s.NearlyFull() { // Such a disk is compacted after any change: see reclaimWhenDue.
		return before
	}
	epochs := map[*Chain]uint64{}
	for _, c := range s.allChains() {
		c.mu.Lock()
		epochs[c] = c.epoch
		waiting := c.active.bytes
		c.mu.Unlock()
		if epoch, seen := before[c]; seen && epoch == epochs[c] && waiting >= fewChangeBytes {
			c.writeBack()
		}
	}
	s.engine.ReclaimDeleted(ctx)
	return epochs
}
