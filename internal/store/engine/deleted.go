package engine

import (
	"context"
	"math"

	"github.com/tallow-arcade/picket/internal/model/record"
)

// Pebble frees the room of a deleted key only as later writes push its tombstone down, and after a mass deletion few may come.
const (
	// The keys' tables are compacted once about one part in deletedShare of them is deleted, and at least minDeletedBytes.
	deletedShare    = 8
	minDeletedBytes = 1 << 20
	// manyRows is what the deletion of a range counts as.
	manyRows = math.MaxInt32
)

// ReclaimDeleted is a step toward freeing the room of deleted keys, if that is worth it. One step flushes
// their tombstones. Pebble then estimates what those delete, and by that the next step may compact the keys' tables.
func (e *Engine) ReclaimDeleted(ctx context.Context) {
	var size, deleted int64
	for _, t := range e.liveTables() {
		if t.Largest.UserKey[0] >= sectionRecords {
			size += int64(t.Size)
			deleted += int64(t.TableStats.PointDeletionsBytesEstimate + t.TableStats.RangeDeletionsBytesEstimate)
		}
	}
	switch worthwhile := max(size/deletedShare, minDeletedBytes); {
	case deleted >= worthwhile:
		e.compactFrom(ctx, sectionRecords)
	case e.usage.deletions.Load() >= worthwhile/record.MaxSmallBytes:
		e.FlushAtPace(ctx)
	}
}
