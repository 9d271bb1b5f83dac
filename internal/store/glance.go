package store

import (
	"bytes"
	"math/rand/v2"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/record"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/store/blob"
	"github.com/tallow-arcade/picket/internal/store/cache"
	"github.com/tallow-arcade/picket/internal/sys/prefetch"
)

// Glance is a kv.Reader of one user's key, where that lies in the cache. It copies nothing, and takes no lock of the chain's.
// Whatever else it is asked for it misses, and its caller then starts again with a Peek.
type Glance struct {
	chain *Chain
	key   []byte
	probe cache.Probe

	item cache.Item
	// indexed is made after many lookups in long parts, which a stream has.
	indexed  record.Indexed
	walks    int
	missed   bool
	uncached bool // as of the last Open
	spare    []byte

	// These are for a value in a blob, which Close copies once it has let go of the cache.
	ref    blob.Ref
	first  [1]byte
	copyTo []byte
	skip   int
}

// Aim points a glance at a chain's key, which it keeps, and asks for the first of the memory that Open will read.
func (s *Store) Aim(g *Glance, id view.ChainID, key []byte) {
	g.chain, g.key = nil, key
	s.small.Aim(&g.probe, id, key)
}

// Attach gives the glance that chain, which Open needs.
func (g *Glance) Attach(c *Chain) {
	g.chain = c
	prefetch.Line(c)
}

// Fetch asks for the key's record, or else only for what tells its type and finds its fields.
func (g *Glance) Fetch(whole bool) {
	if whole {
		g.probe.Fetch()
	} else {
		g.probe.FetchHead()
	}
}

// FetchField follows that, and asks for one field.
func (g *Glance) FetchField(field []byte) { g.probe.FetchNear(field) }

// Open reports whether the cache has the whole key. If so, Close must follow soon, since writes wait for it.
func (g *Glance) Open() bool {
	if g.chain.id != g.probe.Chain() {
		g.uncached = false
		return false
	}
	complete := g.chain.complete.Load()
	g.spare = g.spare[:0]
	result := g.probe.View(&g.item, &g.spare)
	if result == cache.Absent && complete {
		g.item, result = cache.EmptyItem, cache.Found
	}
	g.uncached = result != cache.Found
	// An entry's keys change one by one. A reader who saw this one changed could find next that another has not.
	if result != cache.Found || !g.item.IsRecord() || g.chain.midEntry.Load() {
		g.probe.Done()
		return false
	}
	g.walks, g.missed, g.indexed.Record = 0, false, nil
	return true
}

// IsCold follows an Open that failed, and reports whether the key may exist though the cache has nothing of it.
func (g *Glance) IsCold() bool { return g.uncached && !g.chain.isAbsent(&g.spare, g.key) }

// Close reports whether the glance had all that it was asked for. If not, what it showed is wrong.
func (g *Glance) Close() (sufficed bool) { return g.close(false) }

// CloseFromDisk is Close for a caller that may wait for a value in a blob. It only misses one that is damaged, and notes nothing.
func (g *Glance) CloseFromDisk() (sufficed bool) { return g.close(true) }

func (g *Glance) close(mayWait bool) (sufficed bool) {
	if g.copyTo == nil {
		g.probe.Done()
		return !g.missed
	}
	blobs, to := g.chain.store.blobs, g.copyTo
	pin := blobs.Pin(rand.Int()) // For as long as the cache has the reference, its file is not retired.
	defer pin.Release()
	g.spare = append(g.spare, g.ref...)
	g.spare = append(g.spare, to[:g.skip]...)
	g.probe.Done()
	saved := g.spare[len(g.spare)-len(g.ref)-g.skip:]
	var read bool
	if mayWait {
		read = g.chain.store.readBlob(to, saved[:len(g.ref)]) == nil
	} else {
		read = blobs.TryRead(to, saved[:len(g.ref)])
	}
	copy(to, saved[len(g.ref):])
	g.copyTo = nil
	return read && !g.missed
}

// Value implements command.Stored.
func (g *Glance) Value(field []byte) (start []byte, size int) {
	switch stored, found := g.find(field); {
	case !found:
		return nil, -1
	case blob.IsRef(stored):
		g.ref = stored
		g.first[0] = g.ref.FirstByte()
		return g.first[:], g.ref.Size()
	default:
		return stored, len(stored)
	}
}

// CopyLater implements command.Stored.
func (g *Glance) CopyLater(to []byte, skip int) { g.copyTo, g.skip = to, skip }

// owns reports whether a lookup is in the glance's own key, and may go on.
func (g *Glance) owns(key []byte) bool {
	g.missed = g.missed || !bytes.Equal(key, g.key)
	return !g.missed
}

func (g *Glance) stored(key, field []byte) ([]byte, bool) {
	if !g.owns(key) {
		return nil, false
	}
	return g.find(field)
}

func (g *Glance) find(field []byte) ([]byte, bool) {
	const longWalk = 2 << 10
	if len(field) == 0 {
		return g.item.Own()
	}
	fields, sound := g.item.Near(field)
	if sound && len(fields) > longWalk {
		if g.walks++; g.walks >= fewLookups {
			fields, sound = g.from(field)
		}
	}
	if !sound {
		g.missed = true
		return nil, false
	}
	return fields.Value(field)
}

// from returns the fields whose names are at least this one.
func (g *Glance) from(field []byte) (fields record.Packed, sound bool) {
	if g.walks < fewLookups {
		fields, sound = g.item.From(field)
	} else if whole, ok := g.item.Whole(); ok {
		if g.indexed.Record == nil {
			g.indexed = record.Index(whole)
		}
		fields, sound = g.indexed.From(field).Packed(), true
	}
	g.missed = g.missed || !sound
	return fields, sound
}

// Get implements kv.Reader.
func (g *Glance) Get(key, field []byte) ([]byte, bool) {
	stored, found := g.stored(key, field)
	if blob.IsRef(stored) {
		g.missed = true
		return nil, false
	}
	return stored, found
}

// FirstByte implements kv.Reader.
func (g *Glance) FirstByte(key, field []byte) (byte, bool) {
	stored, found := g.stored(key, field)
	if blob.IsRef(stored) {
		return blob.Ref(stored).FirstByte(), found
	}
	return kv.First(stored, found)
}

// Fields implements kv.Reader.
func (g *Glance) Fields(key, from []byte, yield func(field, value []byte) bool) {
	if !g.owns(key) {
		return
	}
	g.walks++
	fields, _ := g.from(from)
	for field, stored := range fields.All {
		if blob.IsRef(stored) {
			g.missed = true
			return
		} else if !yield(field, stored) {
			return
		}
	}
}

// Packed returns the fields that Fields would yield, unless some value may lie in a blob.
func (g *Glance) Packed(key, from []byte) (record.Packed, bool) {
	fields, _ := g.from(from)
	return fields, g.owns(key) && !blob.MayHaveRef(fields)
}

// Keys implements kv.Reader.
func (g *Glance) Keys([]byte, func([]byte) bool) { g.missed = true }
