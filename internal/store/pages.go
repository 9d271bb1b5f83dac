package store

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"sort"
)

const (
	// A page is filled to pageBytes, and cut up again when it has grown to twice that.
	pageBytes = 8 << 10
	// One scan in so many goes on to cache its key. A key that is written all the
	// time loses each such race, and should not be read twice every time.
	scansPerLoad = 4
)

// pages are the fields of a huge key, in order, cut into blocks that are not empty.
// They never change either: a write copies one block and the list.
type pages []block

// pageFor returns the page that has the field, or would.
func (p pages) pageFor(field []byte) int {
	return sort.Search(len(p)-1, func(i int) bool {
		f := p[i+1].fields()
		first, _ := f.at(0)
		return bytes.Compare(first, field) > 0
	})
}

func (p pages) get(field []byte) ([]byte, bool) {
	f := p[p.pageFor(field)].fields()
	return f.get(field)
}

func (p pages) each(from []byte, yield func(field, value []byte) bool) {
	for _, page := range p[p.pageFor(from):] {
		if f := page.fields(); !f.each(from, yield) {
			return
		}
		from = nil
	}
}

// with is block.with. It returns none if no field is left, or the new one is too large.
func (p pages) with(field, value []byte, put bool) pages {
	i := p.pageFor(field)
	var changed pages
	switch page := p[i].with(field, value, put); {
	case page.huge():
		return nil
	case len(page) > 2*pageBytes:
		var cut pager
		f := page.fields()
		f.each(nil, cut.add)
		changed = cut.finish()
	case page.count() > 0:
		changed = pages{page}
	}
	return slices.Concat(p[:i], changed, p[i+1:])
}

func (p pages) cost() (bytes int) {
	for _, page := range p {
		bytes += cost(page)
	}
	return bytes
}

// pager makes pages of the fields that it is given in order.
type pager struct {
	done pages
	next fields
}

// add fails only if the field is too large for a page of its own.
func (p *pager) add(field, value []byte) (ok bool) {
	if len(p.next.ends)+len(p.next.data)+fieldBytes(field, value) > pageBytes {
		p.finish()
	}
	return p.next.add(field, value)
}

func (p *pager) finish() pages {
	if p.next.len() > 0 {
		p.done = append(p.done, newBlock(0, nil, &p.next))
		p.next.reset()
	}
	return p.done
}

// scanHuge is scan for a key that the cache marks as huge. Only a reader that has gone
// through about all of such a key pays for caching it, so that a read of one field stays quick.
func (r *reading) scanHuge(s *source, from []byte, yield func(field, value []byte) bool) {
	size := 0
	r.scan(s.it, s.key, from, func(field, value []byte) bool {
		size += fieldBytes(field, value)
		return yield(field, value)
	})
	if size > pageBytes && size+size/8 < r.chain.store.cache.maxPagesBytes && rand.N(scansPerLoad) == 0 {
		r.loadPages(s.key, 2*size)
	}
}

// loadPages caches a key as pages, unless its fields take more than maxBytes.
func (r *reading) loadPages(key []byte, maxBytes int) {
	c := r.chain
	hash := c.store.cache.hash(r.owner, key)
	spills, it := c.settle(key, hash), r.newIterator()
	var cut pager
	fits := true
	r.scan(it, key, nil, func(field, value []byte) bool {
		maxBytes -= fieldBytes(field, value)
		fits = maxBytes >= 0 && cut.add(field, value)
		return fits
	})
	c.store.check(it.Close())
	if fits {
		c.fill(hash, cached{hugeMark(r.owner, key), cut.finish()}, spills)
	}
}

// fieldBytes is what a field takes of a block.
func fieldBytes(field, value []byte) int { return 4 + len(field) + len(value) }
