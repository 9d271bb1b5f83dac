package command

import (
	"unsafe"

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
	// For one member, appendTiny reads up to tinyReach bytes, and writes up to tinyRoom.
	tinyReach = 2 + memberPrefixLen + 2*tiny
	tinyRoom  = 2 * (len("$16\r\n\r\n") + tiny)
)

// appendTiny appends members for as long as they are tiny, and out has room. It checks its bounds once for each member,
// and makes no call, so all stays in registers. A member's field has a byte for each length, its name, and its value.
func appendTiny(out []byte, fields record.Packed, of keyType, values bool) ([]byte, record.Packed) {
	from, to := unsafe.Pointer(unsafe.SliceData(fields)), unsafe.Pointer(unsafe.SliceData(out))
	read, written := 0, len(out)
	lastRead, lastWritten := min(len(fields)-1, cap(fields)-tinyReach-1), cap(out)-tinyRoom
	for read <= lastRead && written <= lastWritten {
		start := (*[3]byte)(unsafe.Add(from, read))
		name, value := uint(start[0])-memberPrefixLen, uint(start[1])-1
		if name > tiny || value > tiny || keyType(start[2]) != of {
			break
		}
		text := unsafe.Add(unsafe.Pointer(start), 2+memberPrefixLen)
		written += putTiny(unsafe.Add(to, written), text, name)
		if values {
			written += putTiny(unsafe.Add(to, written), unsafe.Add(text, name), value)
		}
		read += 2 + memberPrefixLen + int(name+value)
	}
	return out[:written], fields[read:]
}

// tinyHeads has the line that starts a bulk string of each length, and that line's size in the last byte.
var tinyHeads = func() (heads [tiny + 1][8]byte) {
	for n := range heads {
		heads[n][7] = byte(len(appendNumber(heads[n][:0], '$', int64(n))))
	}
	return heads
}()

// putTiny writes a bulk string of so many bytes, and returns its size.
func putTiny(to, from unsafe.Pointer, size uint) int {
	head, text := &tinyHeads[size], *(*[tiny]byte)(from)
	at := uint(head[7])
	*(*[8]byte)(to) = *head
	*(*[tiny]byte)(unsafe.Add(to, at)) = text
	*(*[2]byte)(unsafe.Add(to, at+size)) = [2]byte{'\r', '\n'}
	return int(at + size + 2)
}
