package engine

import (
	"bytes"
	"slices"
)

const (
	// ManyDeleted are worth an Emptied, once a single listing has passed over them.
	ManyDeleted = 256
	// An Emptied notes runs of at least longRun, up to maxRuns of them.
	longRun = 16
	maxRuns = 4096
)

// Emptied remembers where the listings of something that never changes have found only deleted entries.
// Those stay until a write-back or a compaction, and a script may list a key any number of times.
type Emptied struct{ runs Spans }

// Stretch is a part of a listing that overlaps no known run. It may be empty.
type Stretch struct {
	Span
	of     *Emptied
	from   []byte // just past the last live entry
	passed int
}

// Next takes the first stretch off a span, along with the run that follows it.
// passed is the caller's count of the deleted entries that it has passed over.
func (e *Emptied) Next(span Span, passed int) (first Stretch, rest Span) {
	first = Stretch{Span: span, of: e, from: bytes.Clone(span.From), passed: passed}
	if run, found := firstIn(e.runs, span); found {
		first.Span, rest = span.Before(run.From), Span{run.To, span.To}
	}
	return first, rest
}

// Reach must be told of each live entry in order, and of the stretch's end if the listing gets there.
func (s *Stretch) Reach(name []byte, passed int) {
	if runs := s.of.runs; passed-s.passed >= longRun && len(runs) < maxRuns && bytes.Compare(s.from, name) < 0 {
		s.of.runs = slices.Insert(runs, len(runs)-len(runs.From(s.from)), Span{bytes.Clone(s.from), bytes.Clone(name)})
	}
	s.from, s.passed = append(append(s.from[:0], name...), 0), passed
}
