package store

import (
	"bytes"
	"context"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/store/engine"
)

// spoiltRows says what damage has hit in one store's tables. It goes by their bytes, and not by the store's own word.
// Each span is of keys, with their chain's two bytes before them.
type spoiltRows []engine.Span

func openTable(data []byte) (*sstable.Reader, error) {
	comparer := *pebble.DefaultComparer
	comparer.Name = "picket.sections"
	comparer.Split = func(row []byte) int {
		if i := bytes.Index(row[min(3, len(row)):], []byte{0, 1}); i >= 0 && row[0] != 'p' {
			return 3 + i + 2
		}
		return len(row)
	}
	options := &pebble.Options{Comparer: &comparer, Merger: &pebble.Merger{Name: "picket.records"}}
	options.EnsureDefaults()
	return sstable.NewMemReader(data, options.MakeReaderOptions())
}

// keyOfRow returns the chain and the key.
func keyOfRow(row []byte) []byte {
	if row[0] == 'p' || len(row) <= 3 {
		return bytes.Clone(row[1:])
	}
	key, _, _ := bytes.Cut(row[3:], []byte{0, 1})
	return slices.Concat(row[1:3], bytes.ReplaceAll(key, []byte{0, 0xff}, []byte{0}))
}

// keysOfRow returns the row's key, or for a bundle the IDs from its first to its last.
func keysOfRow(row []byte) engine.Span {
	key, idLen := keyOfRow(row), len(requestID(0))
	if row[0] != 'i' || len(key) != 3+2*idLen || key[2] != 0xff {
		return engine.SpanOf(key)
	}
	return engine.Span{From: slices.Concat(key[:2], key[3+idLen:]), To: slices.Concat(key[:2], key[3:3+idLen], []byte{0})}
}

// add notes the keys of a table that cannot be read, or lie next to one that cannot: a read looks a row ahead.
// If the table cannot be opened, that is all its keys. If it deletes ranges or has the rows of large keys, it is then all within its bounds.
func (s *spoiltRows) add(sound, damaged []byte) {
	before, err := openTable(sound)
	if err != nil {
		return // A crash has cut it short, and it is not in use.
	}
	defer before.Close()
	var rows [][]byte
	it, _ := before.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles)
	for row := it.First(); row != nil; row = it.Next() {
		rows = append(rows, bytes.Clone(row.K.UserKey))
	}
	it.Close()

	after, err := openTable(damaged)
	if err == nil {
		defer after.Close()
		deletions, failed := after.NewRawRangeDelIter(context.Background(), sstable.NoFragmentTransforms, sstable.NoReadEnv)
		if err = failed; deletions != nil {
			deletions.Close()
		}
	}
	if err != nil {
		s.addAll(before, rows)
		return
	}
	_, badIndex := after.Layout() // The ends of the blocks are then unknown.
	for i, row := range rows {
		if badIndex != nil || !canRead(after, row) {
			for _, near := range rows[max(i-1, 0):min(i+2, len(rows))] {
				*s = append(*s, keysOfRow(near))
			}
		}
	}
}

func (s *spoiltRows) addAll(table *sstable.Reader, rows [][]byte) {
	deletions, _ := table.NewRawRangeDelIter(context.Background(), sstable.NoFragmentTransforms, sstable.NoReadEnv)
	if deletions != nil {
		defer deletions.Close()
		for span, _ := deletions.First(); span != nil; span, _ = deletions.Next() {
			rows = append(rows, bytes.Clone(span.Start), bytes.Clone(span.End))
		}
	}
	slices.SortFunc(rows, bytes.Compare)
	if deletions != nil || rows[0][0] == 'r' {
		*s = append(*s, engine.Span{From: keyOfRow(rows[0]), To: engine.SpanOf(keyOfRow(rows[len(rows)-1])).To})
	}
	for _, row := range rows {
		*s = append(*s, keysOfRow(row))
	}
}

func canRead(table *sstable.Reader, row []byte) bool {
	it, err := table.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles)
	if err != nil {
		return false
	}
	defer it.Close()
	return it.SeekGE(row, 0) != nil
}

func (s spoiltRows) expectNoOtherLoss(store *testStore, logs [][]kv.Entry) {
	for id, log := range logs {
		holes := store.engine.Holes(view.ChainID(id))
		for op := range stateAfter(log).Dump().Ops() {
			key := append([]byte{0, byte(id)}, op.Key...)
			lost := slices.ContainsFunc(holes, func(hole engine.Span) bool { return hole.Has(op.Key) })
			if lost && !slices.ContainsFunc(s, func(hit engine.Span) bool { return hit.Has(key) }) {
				store.t.Fatalf("chain %d has given up %q, though none of its bytes was damaged", id, op.Key)
			}
		}
	}
}
