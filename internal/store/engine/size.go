package engine

import (
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tallow-arcade/picket/internal/model/view"
)

// Size estimates what a chain takes on disk. That reads the index of each table that the chain
// shares with another, so the answer is kept until the tables change.
func (e *Engine) Size(chain view.ChainID) (bytes int64) {
	sizes := e.sizes.Load() // first, so that an answer from older tables is forgotten with them
	if known, found := sizes.Load(chain); found {
		return known.(int64)
	}
	for _, section := range dataSections {
		size, err := e.db.EstimateDiskUsage(prefix(section, chain), prefixEnd(section, chain))
		if !e.isDamage(err) {
			bytes += int64(size)
		}
		if section == sectionIDs && size > 0 {
			bytes += e.shareOfIDFiles(size)
		}
	}
	sizes.Store(chain, bytes)
	return bytes
}

// shareOfIDFiles takes a chain to have as much of the files of IDs as it has of their section of the tables.
func (e *Engine) shareOfIDFiles(inTables uint64) int64 {
	inFiles := e.ids.bytes.Load()
	if inFiles == 0 {
		return 0
	}
	all, err := e.db.EstimateDiskUsage([]byte{sectionIDs}, []byte{sectionIDs + 1})
	e.isDamage(err)
	return int64(float64(inFiles) * float64(inTables) / float64(max(all, inTables)))
}

func (e *Engine) forgetSizes() { e.sizes.Store(new(sync.Map)) }

func (e *Engine) sizeListener() pebble.EventListener {
	return pebble.EventListener{
		FlushEnd:      func(pebble.FlushInfo) { e.forgetSizes() },
		CompactionEnd: func(pebble.CompactionInfo) { e.forgetSizes() },
		TableIngested: func(pebble.TableIngestInfo) { e.forgetSizes() },
		// A compaction reports its end a moment before reads see it.
		TableDeleted: func(pebble.TableDeleteInfo) { e.forgetSizes() },
	}
}
