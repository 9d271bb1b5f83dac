package command

import (
	"encoding/binary"

	"github.com/tallow-arcade/picket/internal/model/record"
)

// packedReader is a state that can hand a small key over in one piece. Listing a key through
// kv.Reader takes five calls for each field, and whole inventories are most of the bytes that a game reads.
type packedReader interface {
	// Packed returns the fields that Fields would yield, if they lie together.
	Packed(key, from []byte) (record.Packed, bool)
}

// appendPacked is parts.append for all the members of a type, which must come first among the fields.
func (p parts) appendPacked(out []byte, fields record.Packed, of keyType) []byte {
	for len(fields) > 0 {
		if p.names && !p.scores {
			if out, fields = appendTiny(out, fields, of, p.values); len(fields) == 0 {
				break
			}
		}
		field, value, rest := fields.Cut()
		if keyType(field[0]) != of {
			break
		}
		out, fields = p.append(out, field, value), rest
	}
	return out
}

const (
	// A string of up to tiny bytes is copied in one move, with whatever follows it.
	tiny = 16
	// tinyRoom is what putTiny may overwrite.
	tinyRoom = 64
)

// appendTiny appends members for as long as they are tiny, and out has room. It makes no call, so all stays in registers.
func appendTiny(out []byte, fields record.Packed, of keyType, values bool) ([]byte, record.Packed) {
	at, room := len(out), out[:cap(out)]
	for len(fields) > 1 && fields.IsShort() && len(room)-at >= 2*tinyRoom {
		field, value, rest := fields.CutShort()
		if keyType(field[0]) != of || len(field) > memberPrefixLen+tiny || len(value) > tiny || cap(value) < tiny {
			break
		}
		at += putTiny((*[tinyRoom]byte)(room[at:]), field[memberPrefixLen:])
		if values {
			at += putTiny((*[tinyRoom]byte)(room[at:]), value)
		}
		fields = rest
	}
	return room[:at], fields
}

// tinyHeads has the line that starts a bulk string of each length, and that line's size in the top byte.
var tinyHeads = func() (heads [tiny + 1]uint64) {
	for n := range heads {
		var head [8]byte
		head[7] = byte(len(appendNumber(head[:0], '$', int64(n))))
		heads[n] = binary.LittleEndian.Uint64(head[:])
	}
	return heads
}()

// putTiny writes a bulk string, and returns its size. The string must have a capacity of tiny bytes.
func putTiny(to *[tinyRoom]byte, s []byte) int {
	head := tinyHeads[len(s)]
	at := int(head >> 56 & 7)
	binary.LittleEndian.PutUint64(to[:], head)
	text := [tiny]byte(s[:tiny])
	*(*[tiny]byte)(to[at:]) = text
	at += len(s)
	binary.LittleEndian.PutUint16(to[at:], '\r'|'\n'<<8)
	return at + 2
}
