package kv

import "encoding/binary"

// keyFilter is a set of a few keys that may take others for members too. The zero keyFilter is empty.
//
// It looks only at a key's ends, where users' keys have a hash and request IDs their random part.
// A client who makes keys collide on purpose gains only that they are looked up.
type keyFilter struct {
	bits  [4]uint64
	added int
}

func placeInFilter(key []byte) (word int, bit uint64) {
	ends := uint64(len(key))
	if len(key) >= 8 {
		ends += binary.LittleEndian.Uint64(key) + 31*binary.BigEndian.Uint64(key[len(key)-8:])
	} else if len(key) > 0 {
		ends += uint64(key[0])<<8 + uint64(key[len(key)-1])<<16
	}
	const golden = 0x9e3779b97f4a7c15
	place := ends * golden >> 56
	return int(place >> 6), 1 << (place & 63)
}

func (f *keyFilter) add(key []byte) {
	word, bit := placeInFilter(key)
	f.bits[word] |= bit
	f.added++
}

func (f *keyFilter) mayHave(key []byte) bool {
	if f.added == 0 {
		return false
	}
	word, bit := placeInFilter(key)
	return f.bits[word]&bit != 0
}
