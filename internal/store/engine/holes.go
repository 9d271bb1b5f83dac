package engine

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"sort"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/store/disk"
)

// Span is the keys from one up to, and not including, another.
type Span struct{ From, To []byte }

// Has reports whether the key is in the span.
func (s Span) Has(key []byte) bool {
	return bytes.Compare(s.From, key) <= 0 && bytes.Compare(key, s.To) < 0
}

// SpanOf returns the span of one key.
func SpanOf(key []byte) Span { return Span{key, after(key)} }

// IsOneKey reports whether the span has room for just one key.
func (s Span) IsOneKey() bool {
	return len(s.To) == len(s.From)+1 && s.To[len(s.From)] == 0 && bytes.HasPrefix(s.To, s.From)
}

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

// Spans are in order, and do not overlap.
type Spans []Span

// From leaves out the spans that end before the key.
func (s Spans) From(key []byte) Spans {
	return s[sort.Search(len(s), func(i int) bool { return bytes.Compare(s[i].To, key) > 0 }):]
}

// Has reports whether the key is in any of the spans.
func (s Spans) Has(key []byte) bool {
	s = s.From(key)
	return len(s) > 0 && s[0].Has(key)
}

// Covers reports whether one of the spans has all of the other.
func (s Spans) Covers(other Span) bool {
	s = s.From(other.From)
	return len(s) > 0 && s[0].Has(other.From) && bytes.Compare(other.To, s[0].To) <= 0
}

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

// Loss is all that a chain's tables lacked at one moment.
type Loss struct {
	chain      view.ChainID
	keys, rows Spans
}

// Covers reports whether all that is lost with the hole is part of the loss.
func (l Loss) Covers(hole Hole) bool {
	return l.keys.Covers(hole.Span) || hole.Gap != nil && l.rows.Covers(hole.Gap.rows(l.chain))
}

// holes has each chain's holes in order, with none touching the next. It is never altered.
type holes map[view.ChainID]Spans

// chains counts those that have a hole or a Gap.
func (h holes) chains() int {
	all := map[view.ChainID]bool{}
	for chain := range h {
		all[gapsID(chain)] = true
	}
	return len(all)
}

// firstIn returns the first hole that has any of the span.
func firstIn(holes Spans, span Span) (Hole, bool) {
	if holes = holes.From(span.From); len(holes) == 0 || holes[0].within(span).IsEmpty() {
		return Hole{}, false
	}
	return Hole{Span: holes[0]}, true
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

// Without returns the parts that are in none of the others.
func (s Spans) Without(others Spans) Spans {
	left := make(Spans, 0, len(s))
	for _, span := range s {
		for _, other := range others.From(span.From) {
			if bytes.Compare(other.From, span.To) >= 0 {
				break
			} else if before := span.Before(other.From); !before.IsEmpty() {
				left = append(left, before)
			}
			span.From = other.To
		}
		if !span.IsEmpty() {
			left = append(left, span)
		}
	}
	return left
}

// without returns what is left once some spans of a chain have been filled.
func (h holes) without(chain view.ChainID, filled Spans) holes {
	left := h[chain].Without(filled)
	all := maps.Clone(h)
	if all[chain] = left; len(left) == 0 {
		delete(all, chain)
	}
	return all
}

// Holes returns a chain's holes.
func (e *Engine) Holes(chain view.ChainID) Spans { return (*e.holes.Load())[chain] }

// HolesAndGaps returns all that a chain's tables have lost.
func (e *Engine) HolesAndGaps(chain view.ChainID) Loss {
	now := *e.holes.Load()
	return Loss{chain, now[chain], now[gapsID(chain)]}
}

// withHoles calls open, again if the holes change meanwhile, and returns them as of that moment.
// A hole is noted before its keys go and after they are back, so there is never one too few.
func (e *Engine) withHoles(open, undo func()) holes {
	for {
		before := e.holes.Load()
		if open(); e.holes.Load() == before {
			return *before
		}
		undo()
	}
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

// removeHoles follows a change that has filled some spans of keys, but for what it leaves. The caller holds cutting, at least to read.
func (e *Engine) removeHoles(chain view.ChainID, keys Spans, leaves holes) {
	rows := make(Spans, len(keys))
	for i, s := range keys {
		rows[i] = Span{rowIn(sectionRows, chain, s.From), rowIn(sectionRows, chain, s.To)}
	}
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
	e.forgetFilledRecords()
}

// Fill starts to replace some spans with what the rest of the Batch writes there. They are no holes once that is committed.
func (b *Batch) Fill(spans Spans) {
	remove := b.deleteRange
	if len(spans) > 1 { // Thousands of deletions of ranges would slow every read of the memtable.
		remove = b.deleteRows
	}
	for _, span := range spans {
		if s := span.within(RecordKeys); !s.IsEmpty() {
			remove(appendRecordKey(nil, b.chain, s.From), appendRecordKey(nil, b.chain, s.To))
			remove(rowIn(sectionRows, b.chain, s.From), rowIn(sectionRows, b.chain, s.To))
		}
		if s := span.within(Span{RecordKeys.To, AllKeys.To}); !s.IsEmpty() {
			remove(rowIn(sectionIDs, b.chain, s.From), rowIn(sectionIDs, b.chain, s.To))
			b.strike(s)
		}
	}
	b.fills, b.places = spans, append(b.places, wholeChain(b.chain))
}

// rowIn is appendRow for a bound, which may lie just outside its section's keys.
func rowIn(section byte, chain view.ChainID, key []byte) []byte {
	row := appendRow(nil, chain, key, nil)
	row[0] = section
	return row
}
