package script

import (
	"math"
	"strings"
)

var structLibrary = map[string]builtin{
	"pack":   (*machine).packStruct,
	"unpack": (*machine).unpackStruct,
	"size":   (*machine).structSize,
}

// layout reads one of the struct library's formats. Sizes and the default order are those of amd64.
type layout struct {
	m         *machine
	format    string
	bigEndian bool
	alignment int
}

// member is one item of a format.
type member struct {
	letter        byte
	size, padding int
}

func (m *machine) newLayout() *layout { return &layout{m: m, format: m.checkString(1), alignment: 1} }

func (l *layout) number(otherwise int) int {
	if l.format == "" || !isDigit(l.format[0]) {
		return otherwise
	}
	n := 0
	for ; l.format != "" && isDigit(l.format[0]); l.format = l.format[1:] {
		l.m.step(1)
		if n = 10*n + int(l.format[0]-'0'); n > math.MaxInt32 {
			l.m.overflow("integral size overflow")
		}
	}
	return n
}

// next returns the member that comes after so many bytes.
func (l *layout) next(offset int) (it member, found bool) {
	for l.format != "" {
		l.m.step(2)
		it.letter, l.format = l.format[0], l.format[1:]
		switch it.letter {
		case ' ':
			continue
		case '<', '>':
			l.bigEndian = it.letter == '>'
			continue
		case '!':
			if l.alignment = l.number(8); l.alignment == 0 || l.alignment&(l.alignment-1) != 0 {
				l.m.fail("alignment %d is not a power of 2", l.alignment)
			}
			continue
		case 's':
			return it, true
		case 'c':
			it.size = l.number(1)
			return it, true
		case 'b', 'B', 'x':
			it.size = 1
		case 'h', 'H':
			it.size = 2
		case 'f':
			it.size = 4
		case 'l', 'L', 'T', 'd':
			it.size = 8
		case 'i', 'I':
			if it.size = l.number(4); it.size > 32 {
				l.m.overflow("integral size %d is larger than limit of 32", it.size)
			}
		default:
			l.m.badArgument(1, "invalid format option '"+string(it.letter)+"'")
		}
		if unit := min(it.size, l.alignment); unit > 0 {
			it.padding = (unit - offset&(unit-1)) & (unit - 1)
		}
		return it, true
	}
	return it, false
}

// shiftOf returns how far up a member's i'th byte belongs.
func (l *layout) shiftOf(it member, i int) int {
	if l.bigEndian {
		i = it.size - 1 - i
	}
	return 8 * i
}

func (m *machine) packStruct() int {
	l, b, arg := m.newLayout(), buffer{m: m}, 1
	for it, found := l.next(0); found; it, found = l.next(len(b.bytes)) {
		for range it.padding {
			b.addByte(0)
		}
		if it.letter != 'x' {
			arg++
		}
		var bits uint64
		switch it.letter {
		case 'x':
		case 's', 'c':
			s := m.checkString(arg)
			if len(s) < it.size {
				m.badArgument(arg, "string too short")
			} else if it.size > 0 {
				s = s[:it.size]
			}
			if b.add(s); it.letter == 's' {
				b.addByte(0)
			}
			continue
		case 'f':
			bits = uint64(math.Float32bits(float32(m.checkNumber(arg))))
		case 'd':
			bits = math.Float64bits(m.checkNumber(arg))
		default:
			bits = truncateUnsigned(m.checkNumber(arg))
		}
		for i := range it.size {
			b.addByte(byte(bits >> l.shiftOf(it, i)))
		}
	}
	return m.pushString(b.String())
}

func (m *machine) unpackStruct() int {
	l, data, offset := m.newLayout(), m.checkString(2), m.optionalInt(3, 1)-1
	if offset < 0 {
		m.badArgument(3, "offset must be 1 or greater")
	}
	arguments := m.top()
	for it, found := l.next(offset); found; it, found = l.next(offset) {
		m.checkResults(2, "stack overflow (too many results)")
		if it.letter == 'c' && it.size == 0 { // The result before it is its size.
			size, ok := m.toNumber(m.arg(-1))
			if !ok || m.top() == arguments {
				m.fail("format 'c0' needs a previous size")
			}
			m.state.Pop(1)
			it.size = int(min(truncateUnsigned(size), math.MaxInt32))
		}
		if offset += it.padding; offset+it.size > len(data) {
			m.badArgument(2, "data string too short")
		}
		switch it.letter {
		case 'x':
		case 'c':
			m.pushString(data[offset:][:it.size])
		case 's':
			s, _, ended := strings.Cut(data[offset:], "\x00")
			if m.scan(len(s)); !ended {
				m.fail("unfinished string in data")
			}
			m.pushString(s)
			it.size = len(s) + 1
		default:
			m.pushNumber(l.numberIn(data[offset:], it))
		}
		offset += it.size
	}
	m.pushInt(offset + 1)
	return m.top() - arguments
}

func (l *layout) numberIn(data string, it member) float64 {
	var bits uint64
	for i := range it.size {
		bits |= uint64(data[i]) << l.shiftOf(it, i)
	}
	switch unused := max(64-8*it.size, 0); {
	case it.letter == 'f':
		return float64(math.Float32frombits(uint32(bits)))
	case it.letter == 'd':
		return math.Float64frombits(bits)
	case it.letter >= 'a': // signed
		return float64(int64(bits) << unused >> unused)
	}
	return float64(bits)
}

func (m *machine) structSize() int {
	l, size := m.newLayout(), 0
	for it, found := l.next(size); found; it, found = l.next(size) {
		if it.letter == 's' || it.letter == 'c' && it.size == 0 {
			m.badArgument(1, "options 'c0' - 's' have undefined sizes")
		}
		size += it.padding + it.size
	}
	return m.pushInt(size)
}
