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
	// A string of up to tiny bytes is copied in two moves, with whatever follows it.
	tiny = 16
	// For one member, appendTiny reads up to tinyReach bytes, and writes up to tinyRoom.
	tinyReach = 2 + memberPrefixLen + 2*tiny
	tinyRoom  = 2 * (len("$16\r\n\r\n") + tiny)
)

// appendTiny appends members for as long as they are tiny, and out has room. Out must end with a line break.
// It checks its bounds once for each member, and makes no call, so all stays in registers.
// Such a member's field has a byte for each length, its name, and its value.
func appendTiny(out []byte, fields record.Packed, of keyType, values bool) ([]byte, record.Packed) {
	lastRead, lastWritten := min(len(fields), cap(fields)-tinyReach)-1, cap(out)-tinyRoom-1
	if lastRead < 0 || lastWritten < len(out) {
		return out, fields
	}
	from, to := putTinies(unsafe.Pointer(&fields[0]), unsafe.Pointer(&out[len(out)-len("\r\n")]), lastRead, lastWritten-len(out), of, values)
	read, written := uintptr(from)-uintptr(unsafe.Pointer(&fields[0])), uintptr(to)-uintptr(unsafe.Pointer(&out[0]))
	return append(out[:written], "\r\n"...), fields[read:]
}

// putTinies begins no member after so many bytes have been read or written. It returns where it has stopped.
//
//go:noinline
func putTinies(from, to unsafe.Pointer, reads, writes int, of keyType, values bool) (_, _ unsafe.Pointer) {
	lastFrom, lastTo := uintptr(from)+uintptr(reads), uintptr(to)+uintptr(writes)
	for uintptr(from) <= lastFrom && uintptr(to) <= lastTo {
		start := (*[3]byte)(from)
		name, value := uintptr(start[0])-memberPrefixLen, uintptr(start[1])-1
		if name > tiny || value > tiny || keyType(start[2]) != of {
			break
		}
		from = unsafe.Add(from, 2+memberPrefixLen)
		to, from = putTiny(to, from, name), unsafe.Add(from, name)
		if values {
			to = putTiny(to, from, value)
		}
		from = unsafe.Add(from, value)
	}
	return from, to
}

// tinyHeads has a line break, the line that starts a bulk string of each length, and their size in the last byte.
var tinyHeads = func() (heads [tiny + 1][8]byte) {
	for n := range heads {
		heads[n][7] = byte(len(appendNumber(append(heads[n][:0], "\r\n"...), '$', int64(n))))
	}
	return heads
}()

// putTiny ends the line before it, and writes a bulk string of so many bytes without its own line break.
func putTiny(to, from unsafe.Pointer, size uintptr) (end unsafe.Pointer) {
	*(*[8]byte)(to) = tinyHeads[size]
	to = unsafe.Add(to, tinyHeads[size][7])
	*(*[8]byte)(to) = *(*[8]byte)(from)
	*(*[8]byte)(unsafe.Add(to, 8)) = *(*[8]byte)(unsafe.Add(from, 8))
	return unsafe.Add(to, size)
}
