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

	record  record.Indexed
	lookups int
	missed  bool
	spare   []byte

	// These are for a value in a blob, which Close copies once it has let go of the cache.
	ref    blob.Ref
	first  [1]byte
	copyTo []byte
	skip   int
}

// Aim points a glance at a key, which it keeps, and asks for the first of the memory that Open will read.
// It is given the chain's ID so that it need not wait for the chain's own memory.
func (s *Store) Aim(g *Glance, c *Chain, id view.ChainID, key []byte) {
	g.chain, g.key = c, key
	prefetch.Line(c)
	s.small.Aim(&g.probe, id, key)
}

// Fetch asks for the rest of that memory.
func (g *Glance) Fetch() { g.probe.Fetch() }

// Open reports whether the cache has the whole key. If so, Close must follow soon, since writes wait for it.
func (g *Glance) Open() bool {
	complete := g.chain.complete.Load()
	g.spare = g.spare[:0]
	cached, result := g.probe.View(&g.spare)
	if result == cache.Absent && complete {
		cached = record.Empty
	}
	// An entry's keys change one by one. A reader who saw this one changed could find next that another has not.
	if !record.Record(cached).IsWhole() || g.chain.midEntry.Load() {
		g.probe.Done()
		return false
	}
	g.record, g.lookups, g.missed = record.Indexed{Record: cached}, 0, false
	return true
}

// Close reports whether the glance had all that it was asked for. If not, what it showed is wrong.
func (g *Glance) Close() (sufficed bool) {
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
	read := blobs.TryRead(to, saved[:len(g.ref)])
	copy(to, saved[len(g.ref):])
	g.copyTo = nil
	return read && !g.missed
}

// Value implements command.Stored.
func (g *Glance) Value(field []byte) (start []byte, size int) {
	switch stored, found := g.stored(g.key, field); {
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

// use comes before each lookup, and reports whether that is in the glance's own key.
func (g *Glance) use(key []byte) bool {
	if g.lookups++; g.lookups == fewLookups {
		g.record = record.Index(g.record.Record)
	}
	own := bytes.Equal(key, g.key)
	g.missed = g.missed || !own
	return own
}

func (g *Glance) stored(key, field []byte) ([]byte, bool) {
	if !g.use(key) {
		return nil, false
	}
	return g.record.Value(field)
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
	if !g.use(key) {
		return
	}
	for field, stored := range g.record.From(from).Rest() {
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
	fields := g.record.From(from).Packed()
	return fields, g.use(key) && !blob.MayHaveRef(fields)
}

// Keys implements kv.Reader.
func (g *Glance) Keys([]byte, func([]byte) bool) { g.missed = true }
