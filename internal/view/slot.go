package view

import "bytes"

// SlotCount is Redis Cluster's number of hash slots.
const SlotCount = 16384

// Slot is a Redis Cluster hash slot.
type Slot uint16

// SlotOf returns the slot of a key. Only a {hash tag} counts, if the key has one.
func SlotOf(key []byte) Slot {
	if tag := TagOf(key); tag != nil {
		key = tag
	}
	var crc uint16
	for _, b := range key {
		crc = crc<<8 ^ crc16[byte(crc>>8)^b]
	}
	return Slot(crc % SlotCount)
}

// TagOf returns what is between the braces of a key's {hash tag}, or nil if it has none.
func TagOf(key []byte) []byte {
	if start := bytes.IndexByte(key, '{') + 1; start > 0 {
		if length := bytes.IndexByte(key[start:], '}'); length > 0 {
			return key[start : start+length]
		}
	}
	return nil
}

// crc16 is the table for CRC-16/XMODEM.
var crc16 = func() (table [256]uint16) {
	for i := range table {
		crc := uint16(i) << 8
		for range 8 {
			crc = crc<<1 ^ 0x1021*(crc>>15)
		}
		table[i] = crc
	}
	return table
}()
