package store

import (
	"bytes"
	"hash/maphash"
	"slices"
	"sync"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/record"
	"github.com/tallow-arcade/picket/internal/store/cache"
)

// A miss fetches its key's whole kv.Group, which is nearly always one player. Those keys lie in a block or two,
// and a login reads most of them. A group that is over these limits is fetched key by key.
const (
	maxGroupKeys  = 64
	maxGroupBytes = 2 * record.MaxSmallBytes
)

func hasGroup(key []byte) bool { return len(key) > len(kv.Group{}) && key[0] == kv.SpaceData }

// roster is a bloom filter of a group's keys. It lies in the cache as an item of its own.
//
// While the cache has a roster, that has every key of its group which exists. It says nothing of which keys are
// cached, so evictions cannot make it wrong. Only the making of a key can, and so Apply calls enrol first.
type roster [32]byte

var (
	rosterSeed = maphash.MakeSeed()
	// fullRoster is that of a group which could not be read whole. It knows of no absent key.
	fullRoster = roster(bytes.Repeat([]byte{0xff}, len(roster{})))
)

func rosterHash(key []byte) uint32 { return uint32(maphash.Bytes(rosterSeed, key)) }

func (r roster) with(key []byte) roster { return r.withHash(rosterHash(key)) }

func (r roster) withHash(hash uint32) roster {
	for _, bit := range [...]uint8{uint8(hash), uint8(hash >> 8), uint8(hash >> 16)} {
		r[bit/8] |= 1 << (bit % 8)
	}
	return r
}

func (r roster) mayHave(key []byte) bool { return r.with(key) == r }

// spaceRoster takes the place of kv.SpaceData in the name of a roster. No key that is cached starts with it.
const spaceRoster = 0xff

func rosterName(g kv.Group) kv.Group {
	g[0] = spaceRoster
	return g
}

func (c *Chain) roster(buffer *[]byte, g kv.Group) (_ roster, found bool) {
	name := rosterName(g)
	if value, result := c.store.small.Get(buffer, c.id, name[:]); result == cache.Found {
		return roster(value), true
	}
	return fullRoster, false
}

func (c *Chain) putRoster(g kv.Group, r roster) {
	name := rosterName(g)
	c.store.small.Put(c.id, name[:], r[:])
}

// isAbsent reports whether the key's roster shows that there is no such key. It appends to the buffer.
func (c *Chain) isAbsent(buffer *[]byte, key []byte) bool {
	if !hasGroup(key) {
		return false
	}
	r, found := c.roster(buffer, kv.GroupOf(key))
	return found && !r.mayHave(key)
}

// enrol comes before any change that may make a key. The caller holds mu.
// The changes note the key too, for a roster that is made before the tables have it.
func (c *Chain) enrol(key []byte) {
	if !hasGroup(key) {
		return
	}
	g := kv.GroupOf(key)
	c.active.enrolled.add(g, key)
	c.spare = c.spare[:0]
	if r, _ := c.roster(&c.spare, g); !r.mayHave(key) {
		c.putRoster(g, r.with(key))
	}
}

// enrolments are the keys that some changes may have made. They are a list until a miss asks for a group's.
type enrolments struct {
	recent  []enrolment
	byGroup map[kv.Group]roster
}

type enrolment struct {
	group kv.Group
	hash  uint32
}

// maxRecentEnrolments take a miss about 0.1 ms to sort into groups, under the chain's lock.
const maxRecentEnrolments = 2048

func (e *enrolments) add(g kv.Group, key []byte) {
	if e.recent = append(e.recent, enrolment{g, rosterHash(key)}); len(e.recent) == maxRecentEnrolments {
		e.fold()
	}
}

func (e *enrolments) of(g kv.Group) roster {
	e.fold()
	return e.byGroup[g]
}

func (e *enrolments) fold() {
	if e.byGroup == nil && len(e.recent) > 0 {
		e.byGroup = make(map[kv.Group]roster, len(e.recent))
	}
	for _, key := range e.recent {
		e.byGroup[key.group] = e.byGroup[key.group].withHash(key.hash)
	}
	e.recent = e.recent[:0]
}

// fetched is what the tables have of a group.
type fetched struct {
	group   kv.Group
	records kv.Batch // a Put of each
	keys    int
	whole   bool // If not, it was too large or met damage, and records are of no use.
}

// read takes the group from engine.Reader's Group or NextGroup.
func (f *fetched) read(g kv.Group, walk func(kv.Group, func([]byte, record.Record) bool) bool) {
	f.group, f.records, f.keys = g, f.records[:0], 0
	f.whole = walk(g, func(key []byte, stored record.Record) bool {
		f.records.Add(kv.Op{Kind: kv.Put, Key: key, Value: stored})
		f.keys++
		return f.keys <= maxGroupKeys && len(f.records) <= maxGroupBytes
	})
}

func (f *fetched) record(key []byte) record.Record {
	for op := range f.records.Ops() {
		if bytes.Equal(op.Key, key) {
			return op.Value
		}
	}
	return record.Empty
}

// fillGroup caches a group and its roster. The caller holds mu, and has read the group in the present epoch.
func (c *Chain) fillGroup(f *fetched) {
	active := f.whole && c.hasProven(f) // An idle player's keys are not in the cache yet, which is quick to find.
	r := fullRoster
	if f.whole {
		r = c.active.enrolled.of(f.group)
		for i, bits := range c.frozen.enrolled.of(f.group) {
			r[i] |= bits
		}
		for op := range f.records.Ops() {
			r = r.with(op.Key)
			if !c.isFrozen(op.Key) {
				c.fill(op.Key, op.Value)
			}
		}
	}
	c.putRoster(f.group, r)
	c.spare = c.spare[:0]
	c.roster(&c.spare, f.group) // which marks the group as in use
	if active {
		for op := range f.records.Ops() {
			c.store.small.Prove(c.id, op.Key)
		}
	}
}

// hasProven reports whether the group is an active player's. All its keys are then worth keeping:
// those that are seldom read would never prove themselves, and each read of them would be a miss.
func (c *Chain) hasProven(f *fetched) bool {
	for op := range f.records.Ops() {
		if c.store.small.IsProven(c.id, op.Key) {
			return true
		}
	}
	return false
}

// isFrozen reports whether the key is being written back. The caller holds mu.
func (c *Chain) isFrozen(key []byte) bool { return c.frozen.has(key) }

// fetch returns the source's record in its tables, and offers it to the cache. The record is valid until the next fetch.
func (r *Reading) fetch(s *source) record.Record {
	c := r.chain
	if r.onlyTables || r.sweeping { // The keys of a scan or a sweep would only push out those that are in use.
		return s.tables.Record(s.key)
	}
	c.store.misses.note(c.id, s.key)
	defer c.maybeWriteBack() // A fill may add to the changes, and no Apply need follow.
	var stored record.Record
	if r.fetchGroup(s) {
		stored = r.fetched.record(s.key)
		if !stored.IsEmpty() || c.isAbsent(&r.copies, s.key) {
			return stored
		}
	} else {
		stored = s.tables.Record(s.key)
	}
	if s.tables.Err() == nil {
		r.ifStillStored(s, func() { c.fill(s.key, stored) })
	}
	return stored
}

// fetchGroup reports whether r.fetched has all of the source's group. It fetches a group again though that has
// a roster: a player's keys leave the cache one by one, and all of them cost the same read of the disk as one does.
func (r *Reading) fetchGroup(s *source) bool {
	if !hasGroup(s.key) {
		return false
	}
	c, g := r.chain, kv.GroupOf(s.key)
	if r.fetchedFrom == s.tables && r.fetched.group == g {
		return r.fetched.whole
	}
	if known, found := c.roster(&r.copies, g); found && known == fullRoster {
		return false
	}
	r.fetchedFrom = s.tables
	r.fetched.read(g, s.tables.Group)
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.epoch == s.epoch {
		c.fillGroup(&r.fetched)
	}
	return r.fetched.whole
}

var fetches = sync.Pool{New: func() any { return new(fetched) }}

// FetchAtOnce caches the group of the first key that the cache lacks, if the page cache has its blocks and the
// directory leads to them. It reports whether it did. It is for a caller that must not wait for the disk.
func (c *Chain) FetchAtOnce(keys [][]byte) bool {
	f := fetches.Get().(*fetched)
	defer fetches.Put(f)
	spare := (*[]byte)(&f.records)
	at := slices.IndexFunc(keys, func(key []byte) bool {
		*spare = (*spare)[:0]
		_, result := c.cached(spare, key)
		return result != cache.Found
	})
	if at < 0 || !hasGroup(keys[at]) {
		return false
	}
	g := kv.GroupOf(keys[at])
	if known, found := c.roster(spare, g); found && known == fullRoster {
		return false
	}
	c.mu.Lock()
	epoch, changed := c.epoch, c.active.has(keys[at]) || c.isFrozen(keys[at])
	c.mu.Unlock()
	if changed { // Its changes may be all of it, and then each read would fetch its group in vain.
		return false
	}
	f.read(g, func(g kv.Group, yield func([]byte, record.Record) bool) bool {
		return c.store.engine.GroupAtOnce(c.id, g, yield)
	})
	if !f.whole {
		return false
	}
	defer c.maybeWriteBack() // A fill may add to the changes, and no Apply need follow.
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.epoch != epoch {
		return false
	}
	c.store.misses.note(c.id, keys[at])
	c.fillGroup(f)
	return true
}
