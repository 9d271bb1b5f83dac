package cache

import (
	"sync/atomic"
	"unsafe"

	"github.com/tallow-arcade/picket/internal/model/record"
)

// An item is a header, its key, an index, and its value:
//
//	header    checksum(4)  key's length(2)  value's length(2)  hash(4)  count of the index's entries(1)
//	entry     a part's first prefix(4)  its start in the value(2)  its checksum(4)
//
// The cache is most of a node's memory, and no scrub looks at it, so a bit that flips there must show when it is read.
// A long record is cut into parts, so that reading or changing one field neither fetches nor checks a whole inventory.
// A part has all the fields from its entry's prefix up to the next one's. The first part has no entry. It is short, and is checked
// with the header, the key and the index, which together are the item's head. Any other value is all head.
const (
	headerBytes, entryBytes = 13, 10
	// These are places in the header.
	lengthsAt, hashAt, countAt = 4, 8, 12

	// A value shorter than minIndexed is as quick to read whole.
	minIndexed = 512
	// The first part has a key's own field, and its alarm.
	firstPartBytes = 15
	// With parts of this size the index adds 5%. A longer record has longer parts, so that its head stays short.
	minPartBytes, usualParts = 192, 32
)

// memhash is the hash of Go's maps. Package maphash reaches it only through layers that cost more than it does.
//
//go:linkname memhash runtime.memhash
//go:noescape
func memhash(start unsafe.Pointer, seed, bytes uintptr) uintptr

// hashOf differs from one process to the next, so nobody can choose keys that collide.
func hashOf(b []byte) uint64 {
	return uint64(memhash(unsafe.Pointer(unsafe.SliceData(b)), 0, uintptr(len(b))))
}

// checksum takes a short run of bytes several times as fast as a CRC does.
func checksum(b []byte) uint32 { return uint32(hashOf(b)) }

// appendIndex appends the index of a value, which is empty unless that is a long, whole record.
func appendIndex(index, value []byte) []byte {
	if len(value) < minIndexed || !record.Record(value).IsWhole() || !record.Record(value).IsSmall() {
		return index
	}
	for start, least := 1, firstPartBytes; ; least = max(minPartBytes, len(value)/usualParts) {
		size, prefix := record.Packed(value[start:]).CutAfter(least)
		end := start + size
		if size == 0 {
			end = len(value)
		}
		if start > 1 {
			index = le.AppendUint32(index, checksum(value[start:end]))
		}
		if size == 0 {
			return index
		}
		index, start = le.AppendUint16(le.AppendUint32(index, uint32(prefix)), uint16(end)), end
	}
}

// Item is a key's value where it lies, whose head has been checked. Each other part is checked when it is first read.
type Item struct {
	bytes        []byte // from its header to the end of its class's size
	index, value []byte
	checked      uint64 // a bit for each part
	// copied says that the item straddles pages, so that bytes is a copy. That gets each part as it is checked.
	copied bool
	shard  *shard
	slot   *slot
}

// parse takes bytes that may be damaged, and reports whether their lengths fit. It returns the key.
func (it *Item) parse(bytes []byte) (key []byte, ok bool) {
	keyEnd := headerBytes + int(le.Uint16(bytes[lengthsAt:]))
	start := keyEnd + entryBytes*int(bytes[countAt])
	end := start + int(le.Uint16(bytes[lengthsAt+2:]))
	if end > len(bytes) {
		return nil, false
	}
	it.bytes, it.index, it.value, it.checked = bytes, bytes[keyEnd:start], bytes[start:end], 1
	return bytes[headerBytes:keyEnd], true
}

// valueAt is where the value starts in the bytes.
func (it *Item) valueAt() int { return cap(it.bytes) - cap(it.value) }

func (it *Item) parts() int { return 1 + len(it.index)/entryBytes }

// entry takes any part but the first.
func (it *Item) entry(part int) []byte { return it.index[(part-1)*entryBytes:][:entryBytes] }

// end is where a part ends in the value.
func (it *Item) end(part int) int {
	if at := part * entryBytes; at < len(it.index) {
		return min(int(le.Uint16(it.index[at+4:])), len(it.value))
	}
	return len(it.value)
}

// start is where a part's first field would be.
func (it *Item) start(part int) int {
	if part == 0 {
		return 1
	}
	return it.end(part - 1)
}

// partOf returns the part that has a field, if any has. It counts with no branch that depends on the field.
func (it *Item) partOf(field []byte) (part int) {
	if len(it.index) == 0 {
		return 0
	}
	prefix := uint64(record.PrefixOf(field))
	for index := it.index; len(index) >= entryBytes; index = index[entryBytes:] {
		part += int((uint64(le.Uint32(index)) - prefix - 1) >> 63)
	}
	return part
}

func (it *Item) headEnd() int { return it.valueAt() + it.end(0) }

func (it *Item) headSum() uint32 { return checksum(it.bytes[lengthsAt:it.headEnd()]) }

// seal follows any change to the head.
func (it *Item) seal() { le.PutUint32(it.bytes, it.headSum()) }

// load and store move a range of the bytes between the pages and the copy, if there is one.
func (it *Item) load(from, to int) {
	if it.copied {
		it.shard.pool.read(it.bytes[from:from], it.pages(), int(it.slot.index)*len(it.bytes)+from, to-from)
	}
}

func (it *Item) store(from, to int) {
	if it.copied {
		it.shard.pool.write(it.pages(), int(it.slot.index)*len(it.bytes)+from, it.bytes[from:to])
	}
}

func (it *Item) pages() array { return it.shard.classes[it.slot.class()].items }

// check reports whether a part is sound. If not, no part is ever found again, since writes pass a damaged item by.
func (it *Item) check(part int) bool {
	if it.checked>>part&1 != 0 {
		return true
	}
	start, end := it.start(part), it.end(part)
	it.load(it.valueAt()+start, it.valueAt()+end)
	if checksum(it.value[start:end]) == le.Uint32(it.entry(part)[6:]) {
		it.checked |= 1 << part
		return true
	}
	it.shard.spoiled.Store(true)
	atomic.StoreUint32((*uint32)(unsafe.Pointer(&it.shard.inFirstPage(it.slot)[lengthsAt])), 1<<32-1)
	return false
}

func (it *Item) checkFrom(part int) bool {
	for ; part < it.parts(); part++ {
		if !it.check(part) {
			return false
		}
	}
	return true
}

// Whole returns the value, unless it is damaged.
func (it *Item) Whole() (value []byte, ok bool) {
	return it.value[:len(it.value):len(it.value)], it.checkFrom(1)
}

// IsRecord reports whether the value is a whole record. Only then may Own, Near and From be called.
func (it *Item) IsRecord() bool { return record.Record(it.value).IsWhole() }

// Own returns the value of the field that has no name.
func (it *Item) Own() (value []byte, found bool) { return record.Packed(it.value[1:]).Unnamed() }

// Near returns a run of fields that has this one, if the record has it, unless they are damaged.
func (it *Item) Near(field []byte) (fields record.Packed, ok bool) {
	part := it.partOf(field)
	return it.value[it.start(part):it.end(part)], it.check(part)
}

// From returns the fields whose names are at least this one, unless they are damaged.
func (it *Item) From(field []byte) (fields record.Packed, ok bool) {
	part := it.partOf(field)
	if !it.checkFrom(part) {
		return nil, false
	}
	return record.Packed(it.value[it.start(part):]).From(field), true
}

// EmptyItem stands for a key that does not exist.
var EmptyItem = Item{value: record.Empty, checked: 1}
