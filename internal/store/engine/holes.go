package engine

import (
	"bytes"
	"fmt"
	"maps"
	"slices"

	"github.com/tallow-arcade/picket/internal/kv"
	"github.com/tallow-arcade/picket/internal/store/disk"
	"github.com/tallow-arcade/picket/internal/view"
)

// Span is the keys from one up to, and not including, another.
type Span struct{ From, To []byte }

// Has reports whether the key is in the span.
func (s Span) Has(key []byte) bool {
	return bytes.Compare(s.From, key) <= 0 && bytes.Compare(key, s.To) < 0
}

// SpanOf returns the span of one key.
func SpanOf(key []byte) Span { return Span{key, after(key)} }

// Before returns the part of the span that is below the key.
func (s Span) Before(key []byte) Span { return s.within(Span{s.From, key}) }

// IsEmpty reports whether the span has no room for a key.
func (s Span) IsEmpty() bool { return bytes.Compare(s.From, s.To) >= 0 }

func (s Span) within(bounds Span) Span {
	return Span{slices.MaxFunc([][]byte{s.From, bounds.From}, bytes.Compare), slices.MinFunc([][]byte{s.To, bounds.To}, bytes.Compare)}
}

// and returns the least span that has both.
func (s Span) and(other Span) Span {
	return Span{slices.MinFunc([][]byte{s.From, other.From}, bytes.Compare), slices.MaxFunc([][]byte{s.To, other.To}, bytes.Compare)}
}

func (s Span) equal(other Span) bool {
	return bytes.Equal(s.From, other.From) && bytes.Equal(s.To, other.To)
}

func after(key []byte) []byte { return append(slices.Clip(key), 0) }

// The spans of all of a chain's keys, and of those for which HasRecord is true.
var (
	AllKeys    = Span{[]byte{0}, []byte{0xff}}
	RecordKeys = Span{AllKeys.From, []byte{kv.SpaceData + 1}}
)

// Hole is a span of a chain whose keys were lost with a damaged block of a table. Whatever the tables have there means
// nothing, and to read it is an error, until a Batch fills it with the keys of another replica (D3). It is that error too.
type Hole struct {
	Span
	// Gap is set if the span is one key, of which only those fields are lost.
	Gap *Gap
}

func (h Hole) Error() string { return fmt.Sprintf("the keys from %q to %q are lost", h.From, h.To) }
func (h Hole) Unwrap() error { return disk.ErrDamaged }

// Covers reports whether all that is lost with the other is lost with this one too.
func (h Hole) Covers(other Hole) bool {
	switch {
	case h.Gap == nil:
		return other.within(h.Span).equal(other.Span)
	case other.Gap == nil:
		return false
	}
	rows := other.Gap.rows(0)
	return rows.within(h.Gap.rows(0)).equal(rows)
}

// holes has each chain's holes in order, with none touching the next. It is never altered.
type holes map[view.ChainID][]Span

// chains counts those that have a hole or a Gap.
func (h holes) chains() int {
	all := map[view.ChainID]bool{}
	for chain := range h {
		all[gapsID(chain)] = true
	}
	return len(all)
}

// firstIn returns the first hole that has any of the span.
func firstIn(holes []Span, span Span) (Hole, bool) {
	i := slices.IndexFunc(holes, func(h Span) bool { return !h.within(span).IsEmpty() })
	if i < 0 {
		return Hole{}, false
	}
	return Hole{Span: holes[i]}, true
}

// with returns the holes of both.
func (h holes) with(more holes) holes {
	both := maps.Clone(h)
	for chain, spans := range more {
		spans = slices.Concat(h[chain], spans)
		slices.SortFunc(spans, func(a, b Span) int { return bytes.Compare(a.From, b.From) })
		merged := spans[:1]
		for _, s := range spans[1:] {
			if last := &merged[len(merged)-1]; bytes.Compare(s.From, last.To) > 0 {
				merged = append(merged, s)
			} else if bytes.Compare(s.To, last.To) > 0 {
				last.To = s.To
			}
		}
		both[chain] = merged
	}
	return both
}

// without returns what is left once a span of a chain has been filled.
func (h holes) without(chain view.ChainID, filled Span) holes {
	left := maps.Clone(h)
	delete(left, chain)
	for _, s := range h[chain] {
		for _, rest := range []Span{s.Before(filled.From), s.within(Span{filled.To, s.To})} {
			if !rest.IsEmpty() {
				left[chain] = append(left[chain], rest)
			}
		}
	}
	return left
}

// Holes returns a chain's holes, in order.
func (e *Engine) Holes(chain view.ChainID) []Span { return (*e.holes.Load())[chain] }

// HolesAndGaps returns all that a chain's tables have lost.
func (e *Engine) HolesAndGaps(chain view.ChainID) (all []Hole) {
	now := *e.holes.Load()
	for _, keys := range now[chain] {
		all = append(all, Hole{Span: keys})
	}
	for _, rows := range now[gapsID(chain)] {
		all = append(all, gapHole(rows))
	}
	return all
}

// withHoles calls open, and returns the holes as of that moment. A hole is
// noted before its keys go and after they are back, so there is never one too few.
func (e *Engine) withHoles(open func()) holes {
	before := e.holes.Load()
	open()
	if now := e.holes.Load(); now != before {
		return before.with(*now)
	}
	return *before
}

func (e *Engine) holesPath() string { return e.opts.Dir + ".holes" }

// addHoles makes the holes outlast a crash. The caller holds cutting.
func (e *Engine) addHoles(more holes) {
	e.savedHoles = e.savedHoles.with(more)
	e.check(disk.WriteTwice(e.opts.FS, e.holesPath(), e.savedHoles))
	e.holes.Store(new(e.holes.Load().with(more)))
}

// Lose makes a hole of some keys.
func (e *Engine) Lose(chain view.ChainID, keys Span) {
	e.cutting.Lock()
	defer e.cutting.Unlock()
	e.addHoles(holes{chain: {keys}})
}

// removeHoles follows a change that has filled a span of keys, but for what it leaves. The caller holds cutting, at least to read.
func (e *Engine) removeHoles(chain view.ChainID, keys Span, leaves holes) {
	rows := Span{rowIn(sectionRows, chain, keys.From), rowIn(sectionRows, chain, keys.To)}
	e.changeHoles(func(h holes) holes { return h.without(gapsID(chain), rows).without(chain, keys).with(leaves) })
}

func (e *Engine) changeHoles(change func(holes) holes) {
	for old := e.holes.Load(); !e.holes.CompareAndSwap(old, new(change(*old))); {
		old = e.holes.Load()
	}
}

func (e *Engine) hasSavedHoles(chain view.ChainID) bool {
	e.cutting.RLock()
	defer e.cutting.RUnlock()
	return len(e.savedHoles[chain]) > 0 || len(e.savedHoles[gapsID(chain)]) > 0
}

// SaveFills keeps a crash from bringing back the holes that have been filled.
func (e *Engine) SaveFills() {
	e.cutting.Lock()
	defer e.cutting.Unlock()
	e.Flush()
	e.savedHoles = *e.holes.Load()
	e.check(disk.WriteTwice(e.opts.FS, e.holesPath(), e.savedHoles))
}

// Fill starts to replace a span with what the rest of the Batch writes there. It is no hole once that is committed.
func (b *Batch) Fill(span Span) {
	if s := span.within(RecordKeys); !s.IsEmpty() {
		b.engine.check(b.pebble.DeleteRange(appendRecordKey(nil, b.chain, s.From), appendRecordKey(nil, b.chain, s.To), nil))
		b.engine.check(b.pebble.DeleteRange(rowIn(sectionRows, b.chain, s.From), rowIn(sectionRows, b.chain, s.To), nil))
	}
	if s := span.within(Span{RecordKeys.To, AllKeys.To}); !s.IsEmpty() {
		b.engine.check(b.pebble.DeleteRange(rowIn(sectionIDs, b.chain, s.From), rowIn(sectionIDs, b.chain, s.To), nil))
	}
	b.fills = &span
}

// rowIn is appendRow for a bound, which may lie just outside its section's keys.
func rowIn(section byte, chain view.ChainID, key []byte) []byte {
	row := appendRow(nil, chain, key, nil)
	row[0] = section
	return row
}
