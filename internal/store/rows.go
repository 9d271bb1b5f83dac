package store

import (
	"bytes"
	"math/rand/v2"

	"github.com/tallow-arcade/picket/internal/model/record"
	"github.com/tallow-arcade/picket/internal/store/engine"
)

// Once largeKeys is full, admitOneIn of the readings bring in the pages that they miss. A page costs
// several times what one row does. So a popular one is soon there, while the many that are read once cost little.
const admitOneIn = 8

// paging is what a source does about pages that it misses.
type paging uint8

const (
	undecided paging = iota
	loadsPages
	readsRows
)

// row returns a field of a key whose base is a stub, and whether the value stays valid until the reading is closed.
func (r *Reading) row(s *source, field []byte) (value []byte, found, lasts bool) {
	if p := r.page(s, field); p != nil {
		c, found := p.rows.Find(field)
		return c.Value, found, true
	}
	if r.mayWait() {
		value, found = s.tables.Row(s.key, field)
	}
	return value, found, false
}

// rows yields such a key's fields that are at least from.
func (r *Reading) rows(s *source, from []byte, yield func(field, value []byte) bool) {
	for p := r.page(s, from); p != nil; p = r.page(s, from) {
		for field, value := range p.rows.From(from).Rest() {
			if !yield(field, value) {
				return
			}
		}
		if p.to == nil {
			return
		}
		from = p.to
	}
	if r.mayWait() {
		s.tables.Rows(s.key, from, yield)
	}
}

// page returns the page that would have the field, or nil if the caller must ask the tables.
func (r *Reading) page(s *source, field []byte) *page {
	if r.onlyTables || r.sweeping || !engine.HasRecord(s.key) {
		return nil
	}
	large := r.chain.store.large
	if p := large.get(r.chain.id, s.key, field, s.pagesVersion); p != nil || r.peeking {
		return p
	}
	if !large.hasRoom() && s.paging == undecided {
		s.paging = readsRows
		if rand.N(admitOneIn) == 0 {
			s.paging = loadsPages
		}
	}
	// One pass over a huge key must not push all others out.
	if s.paging == readsRows || s.pagesLoaded*pageBytes > large.capacity/4 {
		return nil
	}
	return r.loadPage(s, field)
}

// loadPage reads a page that starts at the field, and offers it to the cache. It returns nil if there is damage in it.
func (r *Reading) loadPage(s *source, from []byte) *page {
	rows := record.NewWhole(make([]byte, 0, 2*pageBytes))
	var to []byte
	sound := s.tables.Try(func() {
		s.tables.Rows(s.key, from, func(field, value []byte) bool {
			if len(rows) >= pageBytes {
				to = bytes.Clone(field)
				return false
			}
			rows = rows.Add(field, value)
			return true
		})
	})
	if !sound {
		s.paging = readsRows
		return nil
	}
	s.pagesLoaded++
	p := newPage(rows, bytes.Clone(from), to, s.pagesVersion)
	r.ifStillStored(s, func() {
		r.chain.store.large.put(r.chain.id, s.key, p)
		s.pagesVersion = p.since // The key's rows are still those that the source was fixed with.
	})
	return p
}
