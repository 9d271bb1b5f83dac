package cache

import (
	"math"
	"unsafe"

	"github.com/tallow-arcade/picket/internal/model/record"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// Modify changes a key's value with one lookup, and mostly with no copy. The change has the effect of a delta.
//
// If the value is a long record, and the delta changes a few of its fields and hardly its size, Modify patches just those
// parts, and returns true. The record then stays small, and more than twice as long as the delta.
//
// Otherwise, if the key is here, change gets its value where it lies, and must neither keep that nor use the cache. It may alter
// the value up to its capacity, and returns the new one, there or in other memory. Or it alters nothing, and returns nil.
// Modify appends to spare a value that cannot stay in its place.
func (c *Cache) Modify(spare *[]byte, chain view.ChainID, key []byte, delta record.Record, change func(value []byte) []byte) (patched bool) {
	s, n := c.locate(chain, key)
	s.mu.Lock()
	defer s.mu.Unlock()
	var it Item
	at := s.find(&it, spare, n)
	if at < 0 {
		return false
	}
	if len(it.index) > 0 && it.patch(delta) {
		s.noteUse(it.slot)
		return true
	}
	if !it.checkFrom(1) {
		return false
	}
	value := change(it.value)
	if value == nil {
		return false
	}
	s.noteUse(it.slot)
	switch {
	case it.copied || unsafe.SliceData(value) != unsafe.SliceData(it.value):
		s.putAt(at, n, value)
	case classOf(it.valueAt()+len(value)) != it.slot.class() || len(it.index) > 0 || len(value) >= minIndexed:
		*spare = append(*spare, value...)
		s.putAt(at, n, (*spare)[len(*spare)-len(value):])
	default:
		it.resize(len(value))
		it.seal()
	}
	return false
}

func (it *Item) resize(valueBytes int) {
	it.value = it.value[:valueBytes]
	le.PutUint16(it.bytes[lengthsAt+2:], uint16(valueBytes))
}

// splice puts a field, or nothing, in the place of so many bytes of the value.
type splice struct {
	part, at, old int
	field         []byte
}

// patch applies a delta to the parts that it touches, or else changes nothing and returns false.
func (it *Item) patch(delta record.Record) bool {
	if len(delta) == 0 || delta.IsWhole() {
		return false
	}
	var splices [8]splice
	count, size, peak := 0, len(it.value), len(it.value)
	shifted := math.MaxInt // the first byte of the value that moves
	for changes := delta.Fields().Packed(); len(changes) > 0; count++ {
		name, field, rest := changes.CutChange()
		part := it.partOf(name)
		if count == len(splices) || !it.check(part) {
			return false
		}
		at, old := record.Packed(it.value[it.start(part):it.end(part)]).Place(name)
		splices[count] = splice{part, it.start(part) + at, old, field}
		if len(field) != old {
			shifted = min(shifted, it.start(part)+at)
		}
		changes, size, peak = rest, size+len(field)-old, peak+max(len(field)-old, 0)
	}
	if peak > min(cap(it.value), record.MaxSmallBytes) || size <= 2*len(delta) || classOf(it.valueAt()+size) != it.slot.class() {
		return false
	}
	if shifted != math.MaxInt {
		it.load(it.valueAt()+shifted, it.valueAt()+len(it.value))
	}
	for i := count - 1; i >= 0; i-- { // From the last, so that the others' places stay true.
		it.splice(&splices[i])
	}
	for _, s := range splices[:count] {
		if s.part > 0 {
			le.PutUint32(it.entry(s.part)[6:], checksum(it.value[it.start(s.part):it.end(s.part)]))
			it.store(it.valueAt()+it.start(s.part), it.valueAt()+it.end(s.part))
		}
	}
	it.seal()
	it.store(0, it.headEnd())
	if shifted != math.MaxInt {
		it.store(it.valueAt()+min(shifted, size), it.valueAt()+size)
	}
	return true
}

func (it *Item) splice(s *splice) {
	if growth := len(s.field) - s.old; growth != 0 {
		rest := it.value[s.at+s.old:]
		it.resize(len(it.value) + growth)
		copy(it.value[s.at+len(s.field):], rest) // The later parts keep their checksums.
		for part := s.part + 1; part < it.parts(); part++ {
			start := it.entry(part)[4:]
			le.PutUint16(start, le.Uint16(start)+uint16(growth))
		}
	}
	copy(it.value[s.at:], s.field)
}
