package store

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/record"
	"github.com/tallow-arcade/picket/internal/store/blob"
	"github.com/tallow-arcade/picket/internal/store/engine"
)

const (
	// A reading keeps a copy of each record that it meets, up to maxCopiedBytes.
	// It reads any others from the tables each time.
	maxCopiedBytes = 4 << 20
	// maxPooledBytes keeps one large read from pinning its buffer in a pool.
	maxPooledBytes = 128 << 10
	// Up to fewLookups, among a reading's keys or in one key, a search is quicker than making an index.
	fewLookups = 8
	// maxKeysUnderLock take about a millisecond to look up. More are read together from the tables, after a write-back.
	maxKeysUnderLock = 1024
	// To pass over deletedPerUnit deleted fields takes about as long as a unit of kv.Budget.
	deletedPerUnit = 16
)

// Reading is a kv.Reading. It fixes a source for each key when it first meets it, and so shows it as of one instant.
type Reading struct {
	chain   *Chain
	sources []source
	byKey   map[string]int // indexes sources, if they are more than a few
	copies  []byte
	pin     blob.Pin
	stripe  int    // of its pins. A pooled reading stays with one core, and so then does the stripe.
	values  []byte // the first that were read from blobs

	tables []*engine.Reader // the last was opened in epoch
	epoch  uint64

	budget  *kv.Budget // see kv.ChargeTo
	deleted int        // the deletions in deltas that its listings have passed over

	fetched     fetched // by its last miss
	fetchedFrom *engine.Reader

	onlyTables      bool // see maxKeysUnderLock and Keys
	fixedBefore     int  // the sources that it had when onlyTables was set
	sweeping        bool
	peeking, missed bool
	badValue        error
	asked           bool // for Err
}

// source is one key at one instant: a delta over a base.
type source struct {
	key   []byte
	delta record.Indexed
	// frozen, if any, lies between the two.
	frozen *frozenDelta
	// base is a whole record, or a stub if the fields are rows in tables, or nil until tables have been asked.
	base   record.Indexed
	tables *engine.Reader
	epoch  uint64 // in which tables were opened

	lookups int
	emptied *engine.Emptied // once a listing has passed over many deletions in the delta

	pagesVersion uint64 // of largeKeys, when the key was fixed
	pagesLoaded  int64
	paging       paging
}

var readings = sync.Pool{New: func() any { return &Reading{stripe: rand.Int()} }}

// Read returns the committed state, with the given keys as of one instant. It shows at least every
// Apply that has returned, and all of any entry that an earlier Read has shown in a given key.
func (c *Chain) Read(together ...[]byte) *Reading { return c.read(false, together) }

// Peek is Read for a caller that must not wait, for the disk or for an entry to be applied. Wherever
// it would have to, the caller must see from Missed that what it shows is wrong.
func (c *Chain) Peek(together ...[]byte) *Reading { return c.read(true, together) }

func (c *Chain) read(peeking bool, together [][]byte) *Reading {
	r := readings.Get().(*Reading)
	r.chain, r.pin, r.peeking, r.onlyTables = c, c.store.blobs.Pin(r.stripe), peeking, len(together) > maxKeysUnderLock
	switch {
	case len(together) == 0, r.onlyTables:
	case len(together) == 1:
		// An entry's keys change one by one. If this one may have, the caller's next read must find that the rest have too.
		if r.source(together[0]); c.midEntry.Load() && c.hasChanged(together[0]) && r.mayWait() {
			c.applying.Lock()
			defer c.applying.Unlock()
		}
	case !c.midEntry.Load() || r.mayWait():
		r.MeetTogether(together)
	}
	return r
}

// MeetTogether is for kv.MeetTogether. It waits for an entry that is being applied.
func (r *Reading) MeetTogether(keys [][]byte) {
	c := r.chain
	c.applying.Lock()
	defer c.applying.Unlock()
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, key := range keys {
		if r.find(key) == nil {
			r.fix(r.add(key))
		}
	}
}

// hasChanged reports whether the key has changed since the last write-back began. None begins amid an entry.
func (c *Chain) hasChanged(key []byte) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.active.has(key) || c.active.forgets(key)
}

// maxPeekBytes is how much a Peek copies from the page cache. More would take long enough to count as waiting.
const maxPeekBytes = 64 << 10

// Err implements kv.Reading.
func (r *Reading) Err() error {
	r.asked = true
	for _, tables := range r.tables {
		if err := tables.Err(); err != nil {
			return fmt.Errorf("%w: %w", ErrDamaged, err)
		}
	}
	return r.badValue
}

// Lost is for kv.IsLost. It does no I/O.
func (r *Reading) Lost(key []byte) bool { return r.chain.store.engine.Holes(r.chain.id).Has(key) }

// ChargeTo is for kv.ChargeTo.
func (r *Reading) ChargeTo(budget *kv.Budget) { r.budget = budget }

// Missed reports whether a Peek would have had to wait.
func (r *Reading) Missed() bool { return r.missed }

// mayWait comes before any use of the tables, and any other wait.
func (r *Reading) mayWait() bool {
	r.missed = r.peeking
	return !r.peeking
}

func (r *Reading) find(key []byte) *source {
	if r.byKey != nil {
		if i, ok := r.byKey[string(key)]; ok {
			return &r.sources[i]
		}
		return nil
	}
	for i := range r.sources {
		if bytes.Equal(r.sources[i].key, key) {
			return &r.sources[i]
		}
	}
	return nil
}

func (r *Reading) add(key []byte) *source {
	if r.onlyTables && len(r.sources) == r.fixedBefore+maxKeysUnderLock { // The tables would show those keys the same again.
		r.sources, r.byKey = slices.Clone(r.sources[:r.fixedBefore]), nil
	}
	r.sources = append(r.sources, source{key: r.copy(key)})
	if len(r.sources) > fewLookups {
		if r.byKey == nil {
			r.byKey = map[string]int{}
		}
		for i := len(r.byKey); i < len(r.sources); i++ {
			r.byKey[string(r.sources[i].key)] = i
		}
	}
	return &r.sources[len(r.sources)-1]
}

func (r *Reading) copy(b []byte) []byte {
	if len(r.copies) >= maxCopiedBytes {
		return bytes.Clone(b)
	}
	if len(r.copies) > maxPooledBytes && len(r.copies)+len(b) > cap(r.copies) { // Sources keep each outgrown buffer alive.
		r.copies = slices.Grow(r.copies, min(3*len(r.copies), maxCopiedBytes-len(r.copies))+len(b))
	}
	r.copies = append(r.copies, b...)
	return r.copies[len(r.copies)-len(b) : len(r.copies) : len(r.copies)]
}

func (r *Reading) source(key []byte) *source {
	s := r.find(key)
	if s == nil {
		if s = r.add(key); r.onlyTables {
			r.fixInTables(s)
		} else if !r.fromCache(s).IsWhole() { // Most reads end here, without the chain's lock.
			r.chain.mu.Lock()
			r.fix(s)
			r.chain.mu.Unlock()
		}
	}
	if s.lookups++; s.lookups == fewLookups {
		if !s.delta.HasIndex() {
			s.delta = record.Index(s.delta.Record)
		}
		if !s.base.HasIndex() {
			s.base = record.Index(s.base.Record)
		}
	}
	return s
}

// fromCache sets the source's base to what the cache has, if anything.
func (r *Reading) fromCache(s *source) record.Record {
	if s.base.Record = nil; engine.HasRecord(s.key) && len(r.copies) < maxCopiedBytes {
		if cached, _ := r.chain.cached(&r.copies, s.key); len(cached) > 0 {
			s.base.Record = cached
		}
	}
	return s.base.Record
}

// fix makes the source show the key as it is now. The caller holds the chain's lock.
func (r *Reading) fix(s *source) {
	c := r.chain
	if r.fromCache(s).IsWhole() {
		return
	}
	if s.delta = c.activeDeltaOf(s.key); !s.delta.IsWhole() {
		s.frozen = c.frozen.deltaOf(s.key)
	}
	switch {
	case s.delta.IsWhole(), s.frozen != nil && s.frozen.whole, c.frozen.forgets(s.key), s.key[0] == kv.SpaceTimed && bytes.Compare(s.key, c.lastTimed) > 0,
		s.key[0] == kv.SpaceReceipt && !c.store.engine.MayHaveUntimed(c.id, s.key):
		s.base.Record = record.Empty
		return
	case !engine.HasRecord(s.key):
		s.base.Record = record.Stub
	}
	s.pagesVersion = c.store.large.version.Load()
	if r.peeking { // It never reads the tables.
		return
	}
	if len(r.tables) == 0 || r.epoch != c.epoch {
		r.tables, r.epoch = append(r.tables, c.store.engine.Read(c.id)), c.epoch
	}
	s.tables, s.epoch = r.tables[len(r.tables)-1], r.epoch
}

// fixInTables makes the source show the key as it was when the reading met its first.
func (r *Reading) fixInTables(s *source) {
	if !r.mayWait() {
		return
	}
	s.tables = r.pinTables()
	if s.epoch = r.epoch; !engine.HasRecord(s.key) {
		s.base.Record = record.Stub
	}
}

// pinTables returns the tables from which the reading takes all further keys.
func (r *Reading) pinTables() *engine.Reader {
	if !r.onlyTables || len(r.tables) == 0 {
		tables, epoch := r.chain.readApplied()
		r.tables, r.epoch, r.onlyTables = append(r.tables, tables), epoch, true
		r.fixedBefore = len(r.sources)
	}
	return r.tables[len(r.tables)-1]
}

// readApplied opens the tables once they have all that has been applied.
func (c *Chain) readApplied() (tables *engine.Reader, epoch uint64) {
	c.writing.Lock()
	defer c.writing.Unlock()
	c.writeBackLocked()
	return c.store.engine.Read(c.id), c.epoch
}

// base returns the source's base, and whether that stays valid until the reading is closed.
func (r *Reading) base(s *source) (base record.Indexed, lasts bool) {
	if s.base.IsWhole() {
		return s.base, true
	} else if s.base.IsStub() {
		return s.base, false
	} else if !r.mayWait() {
		return record.Indexed{Record: record.Empty}, true
	}
	stored := r.fetch(s)
	if s.tables.Err() != nil {
		return record.Indexed{Record: record.Empty}, true
	}
	if len(r.copies) >= maxCopiedBytes {
		return record.Indexed{Record: stored}, false
	}
	s.base.Record = r.copy(stored)
	return s.base, stored.IsWhole()
}

// ifStillStored calls cache under the chain's lock, unless the tables may have changed since the source read its key.
func (r *Reading) ifStillStored(s *source, cache func()) {
	c := r.chain
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.epoch == s.epoch && !c.isFrozen(s.key) {
		cache()
	}
}

// value returns the value that is stored, or that a stored reference leads to.
func (r *Reading) value(key, field, stored []byte) (value []byte, ok bool) {
	if !blob.IsRef(stored) {
		return stored, true
	}
	ref, start := blob.Ref(stored), len(r.values)
	if r.peeking && start+ref.Size() > maxPeekBytes {
		r.missed = true
		return nil, false
	}
	if start+ref.Size() > maxPooledBytes {
		// The reading keeps no hold on it, so a request that looks at many large values has only one at a time.
		value = make([]byte, ref.Size())
	} else {
		r.values = slices.Grow(r.values, ref.Size())[:start+ref.Size()]
		value = slices.Clip(r.values[start:])
	}
	if !r.peeking {
		if err := r.chain.readValue(value, key, field, ref); err != nil {
			r.badValue = err
			return nil, false
		}
	} else if r.missed || !r.chain.store.blobs.TryRead(value, ref) {
		r.missed = true
		return nil, false
	}
	return value, true
}

// Get implements kv.Reader.
func (r *Reading) Get(key, field []byte) ([]byte, bool) {
	stored, found := r.stored(key, field)
	if !found {
		return nil, false
	}
	return r.value(key, field, stored)
}

// FirstByte implements kv.Reader.
func (r *Reading) FirstByte(key, field []byte) (byte, bool) {
	stored, found := r.stored(key, field)
	if blob.IsRef(stored) {
		return blob.Ref(stored).FirstByte(), found
	}
	return kv.First(stored, found)
}

func (r *Reading) stored(key, field []byte) ([]byte, bool) {
	s := r.source(key)
	if c, changed := s.changed(field); changed {
		return c.Value, !c.Deleted
	}
	base, lasts := r.base(s)
	c, found := base.Find(field)
	if base.IsStub() {
		c.Value, found, lasts = r.row(s, field)
	}
	if !found {
		return nil, false
	} else if !lasts {
		return r.copy(c.Value), true
	}
	return c.Value, true
}

// Fields implements kv.Reader.
func (r *Reading) Fields(key, from []byte, yield func(field, value []byte) bool) {
	s, deleted := r.source(key), r.deleted
	if s.emptied != nil {
		r.fieldsPastRuns(s, from, yield)
		return
	}
	r.fields(s, from, nil, yield)
	if r.deleted-deleted >= engine.ManyDeleted {
		s.emptied = new(engine.Emptied)
	}
}

// fieldsPastRuns leaps over the runs of deleted fields that it has met before.
// It puts a zero byte before each field's name, so that the span of all fields has an end.
func (r *Reading) fieldsPastRuns(s *source, from []byte, yield func(field, value []byte) bool) {
	rest, name, more := engine.Span{From: append([]byte{0}, from...), To: []byte{1}}, []byte{0}, true
	for !rest.IsEmpty() {
		var stretch engine.Stretch
		if stretch, rest = s.emptied.Next(rest, r.deleted); stretch.IsEmpty() {
			continue
		}
		var to []byte
		if stretch.To[0] == 0 {
			to = stretch.To[1:]
		}
		r.fields(s, stretch.From[1:], to, func(field, value []byte) bool {
			name = append(name[:1], field...)
			stretch.Reach(name, r.deleted)
			more = yield(field, value)
			return more
		})
		if !more || r.missed || r.badValue != nil {
			return
		}
		stretch.Reach(stretch.To, r.deleted)
	}
}

// fields yields those that are at least from, and below to unless that is nil.
func (r *Reading) fields(s *source, from, to []byte, yield func(field, value []byte) bool) {
	base, _ := r.base(s)
	changes := s.changesFrom(from)
	changed, more := changes.Next(), true
	yieldValue := func(field, stored []byte) bool {
		if !blob.IsRef(stored) {
			return yield(field, stored)
		}
		kept := len(r.values)
		value, ok := r.value(s.key, field, stored)
		r.values = r.values[:kept]
		return ok && yield(field, value)
	}
	if !changed && base.IsWhole() && to == nil { // as for every key in the cache: there is nothing to merge
		for field, stored := range base.From(from).Rest() {
			if blob.IsRef(stored) {
				more = yieldValue(field, stored)
			} else {
				more = yield(field, stored)
			}
			if !more {
				break
			}
		}
		return
	}
	deleted := 0
	within := func(field []byte) bool { return to == nil || bytes.Compare(field, to) < 0 }
	yieldChange := func() {
		if changes.Deleted {
			deleted++
			r.deleted++
		}
		more = within(changes.Name) && (changes.Deleted || yieldValue(changes.Name, changes.Value))
		changed = changes.Next()
	}
	yieldStored := func(field, value []byte) bool {
		for more && changed && bytes.Compare(changes.Name, field) < 0 {
			yieldChange()
		}
		if more && changed && bytes.Equal(changes.Name, field) {
			yieldChange()
		} else if more {
			more = within(field) && yieldValue(field, value)
		}
		return more
	}

	if base.IsStub() {
		r.rows(s, from, yieldStored)
		if r.budget != nil && s.tables != nil {
			deleted += s.tables.PassedOver()
		}
	}
	for c := base.From(from); c.Next() && yieldStored(c.Name, c.Value); {
	}
	for more && changed {
		yieldChange()
	}
	r.budget.Take(deleted / deletedPerUnit)
}

// Keys implements kv.Reader. It reads the tables, after a write-back. The keys that the reading
// meets from then on come from those same tables, so they and the list belong to one instant.
func (r *Reading) Keys(from []byte, yield func(key []byte) bool) {
	if r.mayWait() {
		r.pinTables().Keys(from, yield)
	}
}

// Close implements kv.Reading.
func (r *Reading) Close() {
	r.pin.Release()
	if !r.asked && r.Err() != nil { // Its caller may be about to act on what it showed.
		r.chain.store.check(fmt.Errorf("a reading was closed with no call of Err, which is a bug: %v", r.Err()))
	}
	for _, tables := range r.tables {
		tables.Close()
	}
	if cap(r.copies)+cap(r.values)+cap(r.fetched.records) <= maxPooledBytes && r.byKey == nil {
		clear(r.sources)
		clear(r.tables)
		*r = Reading{sources: r.sources[:0], copies: r.copies[:0], values: r.values[:0], tables: r.tables[:0], stripe: r.stripe,
			fetched: fetched{records: r.fetched.records}}
		readings.Put(r)
	}
}
