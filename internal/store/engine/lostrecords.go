package engine

import (
	"bytes"
	"slices"

	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/store/disk"
)

// LostRecord says what a key's record was when a cut made a hole of it. A copy with that sum
// is the key as of that position, however old the replica that has it (D3).
type LostRecord struct {
	Chain      view.ChainID
	Key        []byte
	Sum        uint64
	At         view.Position
	Generation uint64
}

// maxLostRecords bounds their file. It is enough for a thousand bad blocks.
const maxLostRecords = 1 << 16

func (e *Engine) lostRecordsPath() string { return e.opts.Dir + ".sums" }

// LostRecords returns those of a chain's holes. Each cut's are together, and in order.
func (e *Engine) LostRecords(chain view.ChainID) []LostRecord {
	e.cutting.RLock()
	defer e.cutting.RUnlock()
	holes := e.Holes(chain)
	return slices.DeleteFunc(slices.Clone(e.lostRecords), func(r LostRecord) bool { return r.Chain != chain || !holes.Has(r.Key) })
}

// noteLostRecords comes after a flush, and before the holes are added. The caller holds cutting.
func (e *Engine) noteLostRecords(lost holes) {
	levels, err := e.db.SSTables()
	e.check(err)
	tables, latest, records := inReadOrder(levels), e.latestCheckpoints(), e.lostRecords
	for chain, spans := range lost {
		var keys [][]byte
		for _, span := range spans {
			if span.IsOneKey() && RecordKeys.Has(span.From) && !e.savedHoles[chain].Has(span.From) { // The tables miss the changes to a hole.
				keys = append(keys, appendRecordKey(nil, chain, span.From))
			}
		}
		slices.SortFunc(keys, bytes.Compare)
		sums, at := e.newestSums(tables, keys), latest[chain]
		for _, key := range keys {
			if sum, known := sums[string(key)]; known && len(records) < maxLostRecords {
				records = append(records, LostRecord{chain, key[prefixLen:], sum, at.Position, at.Generation})
			}
		}
	}
	e.setLostRecords(records)
}

// loadLostRecords follows the loading of the holes. Without the file, only a peer that is near enough can fill those.
func (e *Engine) loadLostRecords() {
	_ = disk.ReadEither(e.opts.FS, e.lostRecordsPath(), &e.lostRecords)
	e.forgetFilledRecords()
}

// forgetFilledRecords needs cutting to be held, once Pebble is open.
func (e *Engine) forgetFilledRecords() {
	e.setLostRecords(slices.DeleteFunc(slices.Clone(e.lostRecords), func(r LostRecord) bool { return !e.savedHoles[r.Chain].Has(r.Key) }))
}

// setLostRecords takes the same records with some added, or with some removed.
func (e *Engine) setLostRecords(records []LostRecord) {
	var err error
	switch {
	case len(records) == len(e.lostRecords):
	case len(records) == 0:
		err = disk.Remove(e.opts.FS, e.lostRecordsPath())
	default:
		err = disk.WriteTwice(e.opts.FS, e.lostRecordsPath(), records)
	}
	if err != nil {
		e.opts.Logger.Warn("cannot save the sums of damaged keys; after a restart, a node that has long been away cannot supply them", "error", err)
	}
	e.lostRecords = records
}
