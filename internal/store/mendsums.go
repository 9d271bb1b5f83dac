package store

import (
	"slices"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/record"
	"github.com/tallow-arcade/picket/internal/store/blob"
	"github.com/tallow-arcade/picket/internal/store/engine"
)

// maxRecordsAsked fit in one supply.
const maxRecordsAsked = maxSupplyBytes / record.MaxSmallBytes

// mendBySums fills holes from peers that are further behind than any entries reach, where a sum shows that their copy is right (D3).
func (m *mending) mendBySums() {
	for lost := m.store.engine.LostRecords(m.id); len(lost) > 0 && !m.mustGiveWay(); {
		count := 1
		for count < min(len(lost), maxRecordsAsked) && follows(lost[count], lost[count-1]) {
			count++
		}
		m.mendRecords(lost[:count])
		lost = lost[count:]
	}
}

func follows(r, before engine.LostRecord) bool {
	return r.At == before.At && r.Generation == before.Generation && string(r.Key) > string(before.Key)
}

// mendRecords takes records of one position, in order.
func (m *mending) mendRecords(lost []engine.LostRecord) {
	var keys engine.Spans
	for _, r := range lost {
		keys = append(keys, engine.SpanOf(r.Key))
	}
	need, first := Need{Keys: engine.Span{From: keys[0].From, To: keys[len(keys)-1].To}, Only: keys, Split: true}, lost[0]
	m.askAround(need, func(supply Supply) bool {
		var proven engine.Spans
		theirs := supply.state()
		for _, r := range lost {
			if sumIn(theirs, r.Key) == r.Sum {
				proven = append(proven, engine.SpanOf(r.Key))
			}
		}
		if len(proven) == 0 {
			return false
		}
		m.withSupply(Supply{Keys: need.Keys, Puts: supply.Puts, At: first.At}, func(state *kv.Memory) {
			if m.checkpoint.Generation == first.Generation && m.fillHoles(proven, nil, state) {
				m.filled = true
				m.mended("some keys, by their sums")
				lost = slices.DeleteFunc(lost, func(r engine.LostRecord) bool { return proven.Has(r.Key) })
			}
		})
		return len(lost) == 0
	})
}

// sumIn returns 0 for a key with large values. Its record has references to those, which differ from node to node.
func sumIn(state kv.Reader, key []byte) uint64 {
	whole := record.NewWhole(nil)
	state.Fields(key, nil, func(field, value []byte) bool {
		if blob.Wanted(kv.Op{Key: key, Value: value}) {
			whole = nil
			return false
		}
		whole = whole.Add(field, value)
		return true
	})
	return engine.SumOf(whole)
}
