package view

import (
	"bytes"
	"encoding/binary"
)

// SlotCount is Redis Cluster's number of hash slots.
const SlotCount = 16384

// Slot is a Redis Cluster hash slot.
type Slot uint16

// SlotOf returns the slot of a key. Only a {hash tag} counts, if the key has one.
func SlotOf(key []byte) Slot {
	slot, _ := SlotAndTagOf(key)
	return slot
}

// SlotAndTagOf is SlotOf and TagOf in one.
func SlotAndTagOf(key []byte) (Slot, []byte) {
	tag := TagOf(key)
	if tag != nil {
		key = tag
	}
	return SlotOfTag(key), tag
}

// SlotOfTag returns the slot of the keys that have a hash tag, given what is between its braces.
func SlotOfTag(tag []byte) Slot { return Slot(crc16(tag) % SlotCount) }

// TagOf returns what is between the braces of a key's {hash tag}, or nil if it has none.
func TagOf(key []byte) []byte {
	if start := bytes.IndexByte(key, '{') + 1; start > 0 {
		if length := bytes.IndexByte(key[start:], '}'); length > 0 {
			return key[start : start+length]
		}
	}
	return nil
}

// crc16 is CRC-16/XMODEM, taken eight bytes at a time. Zeros in front change nothing, so the odd bytes go first.
func crc16(data []byte) uint16 {
	odd := len(data) % 8
	var first uint64
	if len(data) >= 8 {
		first = binary.BigEndian.Uint64(data) >> (64 - 8*odd)
	} else {
		for _, b := range data {
			first = first<<8 | uint64(b)
		}
	}
	crc := remainder(first)
	for data = data[odd:]; len(data) >= 8; data = data[8:] {
		crc = remainder(binary.BigEndian.Uint64(data) ^ uint64(crc)<<48)
	}
	return crc
}

// remainder divides the bits, times x¹⁶, by x¹⁶+x¹²+x⁵+1. With u for shifts by 4, 11 and 16 added together,
// the quotient is the bits over 1+u, which in 64 bits is the same as times (1+u)(1+u²)(1+u⁴)(1+u⁸).
func remainder(q uint64) uint16 {
	q ^= q>>4 ^ q>>11 ^ q>>16
	q ^= q>>8 ^ q>>22 ^ q>>32
	q ^= q>>16 ^ q>>44
	q ^= q >> 32
	return uint16(q ^ q<<5 ^ q<<12)
}
