package engine

import (
	"context"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// Pebble drops a deleted key only when new writes push its tombstone down to it, and a quiet node has too few of those.
const (
	// The keys' tables are written anew once one entry in deletedShare is a tombstone, or so much of their bytes is under one.
	deletedShare = 8
	// Tables that are smaller than worthCompacting together are left alone.
	worthCompacting = 1 << 20
)

// FreeDeleted compacts the records and the rows if much of them has been deleted, unless ctx ends first.
// It sees only what has been flushed.
func (e *Engine) FreeDeleted(ctx context.Context) {
	levels, err := e.db.SSTables()
	e.check(err)
	var bytes, covered, entries, deletions uint64
	for _, table := range slices.Concat(levels...) {
		if hasKeys(table) {
			stats := table.TableStats
			bytes, covered = bytes+table.Size, covered+stats.RangeDeletionsBytesEstimate
			entries, deletions = entries+stats.NumEntries, deletions+stats.NumDeletions
		}
	}
	if bytes >= worthCompacting && (deletions*deletedShare > entries || covered*deletedShare > bytes) {
		last := slices.DeleteFunc(levels[len(levels)-1], func(table pebble.SSTableInfo) bool { return !hasKeys(table) })
		e.compactFrom(ctx, []byte{sectionRecords}, last)
	}
}

func hasKeys(table pebble.SSTableInfo) bool {
	section := table.Smallest.UserKey[0]
	return section == sectionRecords || section == sectionRows
}
