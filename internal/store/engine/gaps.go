package engine

import (
	"bytes"

	"github.com/tallow-arcade/picket/internal/model/record"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// Gap is some fields of a stub, whose rows were in a damaged block. To read them is an error, until a Batch fills them with
// those of another replica. The key's other rows go on as ever: one of gigabytes may well have a bad block on every node.
type Gap struct {
	Key []byte
	// The fields are those from one up to another, or if To is empty, to the key's end.
	From, To []byte
}

// Has reports whether the field is in the gap.
func (g Gap) Has(field []byte) bool {
	return bytes.Compare(g.From, field) <= 0 && (len(g.To) == 0 || bytes.Compare(field, g.To) < 0)
}

func (g Gap) rows(chain view.ChainID) Span {
	rows := Span{appendRow(nil, chain, g.Key, g.From), appendRow(nil, chain, g.Key, g.To)}
	if len(g.To) == 0 {
		rows.To = appendRowsEnd(nil, chain, g.Key)
	}
	return rows
}

// gapOf undoes Gap.rows.
func gapOf(rows Span) (g Gap) {
	g.Key, g.From = splitRow(nil, rows.From)
	if to, sameKey := bytes.CutPrefix(rows.To, rows.From[:len(rows.From)-len(g.From)]); sameKey {
		g.To = to
	}
	return g
}

// gapHole returns the error for a read of these rows.
func gapHole(rows Span) Hole {
	gap := gapOf(rows)
	return Hole{SpanOf(gap.Key), &gap}
}

// gapsID is the number under which holes has a chain's gaps, as spans of Pebble's keys. No chain's own is that high.
func gapsID(chain view.ChainID) view.ChainID { return chain | 1<<15 }

// Gaps returns a chain's gaps, in order.
func (e *Engine) Gaps(chain view.ChainID) (gaps []Gap) {
	for _, rows := range e.Holes(gapsID(chain)) {
		gaps = append(gaps, gapOf(rows))
	}
	return gaps
}

// FillGap makes the fields all that the key has in the gap, which is gone once the Batch is committed.
// That needs none if the key is no longer a stub. It does nothing if damage hides which it is.
func (b *Batch) FillGap(gap Gap, fields record.Record) (ok bool) {
	stub := b.read().Record(gap.Key).IsStub()
	if b.reader.Err() != nil {
		return false
	}
	rows := gap.rows(b.chain)
	if b.filledRows = (Spans{rows}); stub {
		b.engine.check(b.pebble.DeleteRange(rows.From, rows.To, nil))
		b.putRows(gap.Key, fields)
	}
	return true
}

// FillAllBut follows Fill. It makes a stub with these fields of the gap's key, and leaves the gap to be filled later.
func (b *Batch) FillAllBut(gap Gap, fields record.Record) {
	b.engine.check(b.pebble.Set(appendRecordKey(nil, b.chain, gap.Key), record.Stub, nil))
	b.putRows(gap.Key, fields)
	b.leaves = holes{gapsID(b.chain): {gap.rows(b.chain)}}
}
