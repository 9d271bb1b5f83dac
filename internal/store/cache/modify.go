package cache

import (
	"hash/crc32"
	"unsafe"

	"github.com/tallow-arcade/picket/internal/model/view"
)

// Modify changes a key's value with one lookup, and mostly with no copy.
//
// If the key is here, change gets its value where it lies, and must neither keep that nor use the cache. It may alter
// the value up to its capacity, and returns the new one, there or in other memory. Or it alters nothing, and returns nil.
// Modify appends to spare a value that cannot stay in its place.
func (c *Cache) Modify(spare *[]byte, chain view.ChainID, key []byte, change func(value []byte) []byte) {
	s, n := c.locate(chain, key)
	s.mu.Lock()
	defer s.mu.Unlock()
	at, value := s.find(spare, n)
	if at < 0 {
		return
	}
	slot, keyEnd := s.slot(at), headerBytes+len(key)
	item := s.inFirstPage(slot)
	var place *byte
	if len(item) == sizeOf(slot.class()) {
		value = item[keyEnd : keyEnd+len(value) : len(item)]
		place = unsafe.SliceData(value)
	}
	if value = change(value); value == nil {
		return
	}
	s.noteUse(slot)
	switch end := keyEnd + len(value); {
	case unsafe.SliceData(value) != place:
		s.putAt(at, n, value)
	case classOf(end) != slot.class():
		*spare = append(*spare, value...)
		s.putAt(at, n, (*spare)[len(*spare)-len(value):])
	default:
		le.PutUint16(item[2:], uint16(len(value)))
		le.PutUint32(item[8:], crc32.Checksum(item[headerBytes:end], castagnoli))
	}
}
