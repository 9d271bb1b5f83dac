package store

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"github.com/tallow-arcade/picket/internal/model/record"
	"github.com/tallow-arcade/picket/internal/model/view"
)

const (
	// A page is read with about pageBytes of rows, and is split once write-backs have doubled it.
	pageBytes = 4 << 10
	// pageOverhead is roughly what a page takes besides its rows and bounds.
	pageOverhead = 256
)

// page is all the rows of a large key that lie between two bounds. Its rows are never altered, so a reading may keep them.
type page struct {
	rows     record.Indexed // a whole record
	from, to []byte         // to is nil at the key's end
	// since is the version of largeKeys from which on the tables have had these rows.
	since uint64
	used  atomic.Bool

	key   *pagedKey
	place int // in largeKeys.pages
}

func (p *page) endsAfter(field []byte) bool { return p.to == nil || bytes.Compare(field, p.to) < 0 }

func (p *page) bytes() int64 {
	return int64(pageOverhead + cap(p.rows.Record) + len(p.from) + len(p.to) + len(p.key.name.key))
}

// largeKeys caches pages of the keys that are stored as rows: a ledger's end, say, or a leaderboard's branches.
//
// It mirrors the tables and not the newest state, so Apply has nothing to do here. A reading notes the version
// when it fixes a key, and uses no page that is newer. A page that a write-back has yet to change does no harm,
// since the reading has that write-back's changes too.
type largeKeys struct {
	capacity int64
	version  atomic.Uint64 // raised before any page is put or changed
	bytes    atomic.Int64

	mu    sync.RWMutex
	keys  map[largeKey]*pagedKey
	pages []*page // of all keys, in no order
}

type largeKey struct {
	chain view.ChainID
	key   string
}

// pagedKey has a key's pages in order. They do not overlap.
type pagedKey struct {
	name  largeKey
	pages []*page
	// starts has the start of each page's from, so that a search need not wait for memory at each step.
	starts []uint64
}

func startOf(field []byte) uint64 {
	var start [8]byte
	copy(start[:], field)
	return binary.BigEndian.Uint64(start[:])
}

// after returns the place of the first page that begins above the field.
func (k *pagedKey) after(field []byte) int {
	start := startOf(field)
	return sort.Search(len(k.starts), func(i int) bool {
		return k.starts[i] > start || k.starts[i] == start && bytes.Compare(k.pages[i].from, field) > 0
	})
}

// pageWith returns the page whose bounds hold the field, or nil.
func (k *pagedKey) pageWith(field []byte) *page {
	if k == nil {
		return nil
	}
	if at := k.after(field); at > 0 && k.pages[at-1].endsAfter(field) {
		return k.pages[at-1]
	}
	return nil
}

func newLargeKeys(capacity int64) *largeKeys {
	return &largeKeys{capacity: capacity, keys: map[largeKey]*pagedKey{}}
}

// hasRoom reports whether another page would evict none.
func (l *largeKeys) hasRoom() bool { return l.bytes.Load()+4*pageBytes <= l.capacity }

func (l *largeKeys) find(chain view.ChainID, key, field []byte) *page {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return l.keys[largeKey{chain, string(key)}].pageWith(field)
}

// get returns the page that would have the field, as it was at a version, or nil.
func (l *largeKeys) get(chain view.ChainID, key, field []byte, version uint64) *page {
	p := l.find(chain, key, field)
	if p == nil || p.since > version {
		return nil
	}
	if !p.used.Load() {
		p.used.Store(true)
	}
	return p
}

// put caches as much of a page as comes before the next. Its rows must be those of the tables, with no write-back of the key under way.
// It sets the page's version, since a reading that is already open may belong to other rows.
func (l *largeKeys) put(chain view.ChainID, key []byte, p *page) {
	p.since = l.version.Add(1)
	l.mu.Lock()
	defer l.mu.Unlock()
	k := l.keys[largeKey{chain, string(key)}]
	if k.pageWith(p.from) != nil {
		return
	} else if k == nil {
		k = &pagedKey{name: largeKey{chain, string(key)}}
	}
	if at := k.after(p.from); at < len(k.pages) && p.endsAfter(k.pages[at].from) {
		to := k.pages[at].from
		p = newPage(p.rows.Between(nil, to), p.from, to, p.since)
	}
	l.insert(k, p)
	l.evict()
}

// newPage copies the rows, and keeps the bounds.
func newPage(rows record.Record, from, to []byte, since uint64) *page {
	return &page{rows: record.Index(bytes.Clone(rows)), from: from, to: to, since: since}
}

func (l *largeKeys) insert(k *pagedKey, p *page) {
	at := k.after(p.from)
	k.pages, k.starts = slices.Insert(k.pages, at, p), slices.Insert(k.starts, at, startOf(p.from))
	p.key, p.place = k, len(l.pages)
	l.keys[k.name], l.pages = k, append(l.pages, p)
	l.bytes.Add(p.bytes())
}

// replace puts a page in the place of one that has the same from.
func (l *largeKeys) replace(old, p *page) {
	p.key, p.place = old.key, old.place
	p.key.pages[p.key.after(p.from)-1], l.pages[p.place] = p, p
	l.bytes.Add(p.bytes() - old.bytes())
}

func (l *largeKeys) remove(p *page) {
	k, at, last := p.key, p.key.after(p.from)-1, len(l.pages)-1
	k.pages, k.starts = slices.Delete(k.pages, at, at+1), slices.Delete(k.starts, at, at+1)
	if len(k.pages) == 0 {
		delete(l.keys, k.name)
	}
	l.pages[p.place] = l.pages[last]
	l.pages[p.place].place = p.place
	l.pages = slices.Delete(l.pages, last, last+1)
	l.bytes.Add(-p.bytes())
}

// evict is CLOCK, with a hand that jumps at random.
func (l *largeKeys) evict() {
	for l.bytes.Load() > l.capacity {
		if p := l.pages[rand.N(len(l.pages))]; !p.used.Swap(false) {
			l.remove(p)
		}
	}
}

func (l *largeKeys) removeKey(k *pagedKey) {
	for len(k.pages) > 0 {
		l.remove(k.pages[len(k.pages)-1])
	}
}

// change comes before a write-back of the key commits, which may or may not leave it as rows.
func (l *largeKeys) change(chain view.ChainID, key []byte, delta record.Record, stillRows bool) {
	version := l.version.Add(1)
	if !l.keepsPages(largeKey{chain, string(key)}, stillRows && !delta.IsWhole()) {
		return
	}
	changes := record.Index(delta)
	for c := delta.Fields(); c.Next(); {
		old := l.find(chain, key, c.Name)
		if old == nil {
			continue
		}
		l.rewrite(old, split(record.Merged(old.rows.Record, changes.Between(c.Name, old.to)), old.from, old.to, version))
		if old.to == nil {
			return
		}
		c = changes.From(old.to)
	}
}

// keepsPages drops a key's pages unless they may be kept, and reports whether it has any left.
func (l *largeKeys) keepsPages(name largeKey, keep bool) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	k, found := l.keys[name]
	if found && !keep {
		l.removeKey(k)
	}
	return found && keep
}

// split makes one page or more of the rows between two bounds.
func split(rows record.Record, from, to []byte, since uint64) (pages []*page) {
	if len(rows) <= 2*pageBytes {
		return []*page{{rows: record.Index(rows), from: from, to: to, since: since}}
	}
	part := record.NewWhole(nil)
	for field, value := range rows.Fields().Rest() {
		if len(part) >= pageBytes {
			bound := bytes.Clone(field)
			pages, from, part = append(pages, newPage(part, from, bound, since)), bound, record.NewWhole(part)
		}
		part = part.Add(field, value)
	}
	return append(pages, newPage(part, from, to, since))
}

// rewrite puts pages in the place of one, unless that has been evicted meanwhile.
func (l *largeKeys) rewrite(old *page, pages []*page) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if old.key.pageWith(old.from) != old {
		return
	}
	l.replace(old, pages[0])
	for _, p := range pages[1:] {
		l.insert(old.key, p)
	}
	pages[len(pages)-1].used.Store(old.used.Load()) // A ledger is read at its end.
	l.evict()
}

func (l *largeKeys) deleteChain(chain view.ChainID) {
	l.version.Add(1)
	l.mu.Lock()
	defer l.mu.Unlock()
	for name, k := range l.keys {
		if name.chain == chain {
			l.removeKey(k)
		}
	}
}
