package script

import (
	"math"

	lua "github.com/yuin/gopher-lua"
)

var msgpackLibrary = map[string]builtin{
	"pack":         (*machine).packMessage,
	"unpack":       func(m *machine) int { return m.unpackMessages(math.MaxInt, 0, false) },
	"unpack_one":   func(m *machine) int { return m.unpackMessages(1, m.optionalInt(2, 0), true) },
	"unpack_limit": func(m *machine) int { return m.unpackMessages(m.checkInt(2), m.optionalInt(3, 0), true) },
}

const (
	maxPackedDepth   = 16 // A table that is deeper is packed as nil, as in Redis.
	maxUnpackedDepth = 1000
)

// MessagePack's first bytes. A type that comes in several widths has the code of its narrowest, and the next ones follow.
const (
	packedFixMap    = 0x80
	packedFixArray  = 0x90
	packedFixString = 0xa0
	packedNil       = 0xc0
	packedFalse     = 0xc2
	packedTrue      = 0xc3
	packedFloat32   = 0xca
	packedFloat64   = 0xcb
	packedUint8     = 0xcc
	packedInt8      = 0xd0
	packedString8   = 0xd9
	packedArray16   = 0xdc
	packedMap16     = 0xde
	packedNegative  = 0xe0
)

func (m *machine) packMessage() int {
	if m.top() == 0 {
		m.badArgument(0, "MessagePack pack needs input.")
	}
	b := buffer{m: m}
	for i := range m.top() {
		m.addPacked(&b, m.arg(i+1), 0)
	}
	return m.pushString(b.String())
}

func (b *buffer) addBigEndian(code byte, n uint64, width int) {
	b.addByte(code)
	for i := width - 1; i >= 0; i-- {
		b.addByte(byte(n >> (8 * i)))
	}
}

// addNarrowest starts at the given code and width, and doubles that until magnitude fits.
func (b *buffer) addNarrowest(code byte, width int, n, magnitude uint64) {
	for width < 8 && magnitude>>(8*width) != 0 {
		code, width = code+1, 2*width
	}
	b.addBigEndian(code, n, width)
}

func (b *buffer) addSize(size, fixed int, fixedCode, code byte, width int) {
	if size < fixed {
		b.addByte(fixedCode | byte(size))
	} else {
		b.addNarrowest(code, width, uint64(size), uint64(size))
	}
}

func (b *buffer) addPackedNumber(n float64) {
	switch whole := truncate(n); {
	case float64(whole) != n && float64(float32(n)) == n:
		b.addBigEndian(packedFloat32, uint64(math.Float32bits(float32(n))), 4)
	case float64(whole) != n:
		b.addBigEndian(packedFloat64, math.Float64bits(n), 8)
	case -32 <= whole && whole < 128:
		b.addByte(byte(whole))
	case whole > 0:
		b.addNarrowest(packedUint8, 1, uint64(whole), uint64(whole))
	default:
		b.addNarrowest(packedInt8, 1, uint64(whole), uint64(^whole)<<1)
	}
}

func (m *machine) addPacked(b *buffer, v value, depth int) {
	m.step(2)
	if t, is := v.(*table); is && depth < maxPackedDepth {
		m.addPackedTable(b, t, depth)
	} else if s, is := v.(lua.LString); is {
		b.addSize(len(s), 32, packedFixString, packedString8, 1)
		b.add(string(s))
	} else if n, is := v.(lua.LNumber); is {
		b.addPackedNumber(float64(n))
	} else if v == lua.LTrue {
		b.addByte(packedTrue)
	} else if v == lua.LFalse {
		b.addByte(packedFalse)
	} else {
		b.addByte(packedNil)
	}
}

func (m *machine) addPackedTable(b *buffer, t *table, depth int) {
	keys, largest := m.census(t)
	if keys == largest {
		b.addSize(keys, 16, packedFixArray, packedArray16, 2)
		for i := range keys {
			m.addPacked(b, t.item(m, i+1), depth+1)
		}
		return
	}
	b.addSize(keys, 16, packedFixMap, packedMap16, 2)
	for key, v := range t.all(m) {
		m.addPacked(b, key, depth+1)
		m.addPacked(b, v, depth+1)
	}
}

type packedReader struct {
	m    *machine
	rest string
}

// unpackMessages may return, before the values, the offset at which to go on. That is -1 at the end.
func (m *machine) unpackMessages(most, offset int, withOffset bool) int {
	data := m.checkString(1)
	if offset < 0 || most < 0 {
		m.fail("Invalid request to unpack with offset of %d and limit of %d.", offset, most)
	} else if offset > len(data) {
		m.fail("Start offset %d greater than input length %d.", offset, len(data))
	} else if most == 0 && offset == 0 {
		most, withOffset = math.MaxInt, false
	}
	r := packedReader{m, data[offset:]}
	m.state.SetTop(0)
	for r.rest != "" && m.top() < most {
		m.checkResults(1, "stack overflow (too many return values at once; use unpack_one or unpack_limit instead.)")
		m.push(r.value(0))
	}
	if withOffset && r.rest == "" {
		m.state.Insert(lua.LNumber(-1), 1)
	} else if withOffset {
		m.state.Insert(lua.LNumber(len(data)-len(r.rest)), 1)
	}
	return m.top()
}

func (r *packedReader) take(size uint64) (taken string) {
	if size > uint64(len(r.rest)) {
		r.m.fail("Missing bytes in input.")
	}
	taken, r.rest = r.rest[:size], r.rest[size:]
	return taken
}

func (r *packedReader) unsigned(width uint64) (n uint64) {
	for _, c := range []byte(r.take(width)) {
		n = n<<8 | uint64(c)
	}
	return n
}

func (r *packedReader) value(depth int) value {
	if r.m.step(3); depth > maxUnpackedDepth {
		r.m.overflow("stack overflow (too many nested values)")
	}
	switch code := r.unsigned(1); {
	case code < packedFixMap || code >= packedNegative:
		return lua.LNumber(int8(code))
	case code < packedFixArray:
		return r.pairs(code-packedFixMap, depth)
	case code < packedFixString:
		return r.items(code-packedFixArray, depth)
	case code < packedNil:
		return r.text(code - packedFixString)
	case code == packedNil:
		return lua.LNil
	case code == packedFalse || code == packedTrue:
		return lua.LBool(code == packedTrue)
	case code == packedFloat32:
		return lua.LNumber(math.Float32frombits(uint32(r.unsigned(4))))
	case code == packedFloat64:
		return lua.LNumber(math.Float64frombits(r.unsigned(8)))
	case code >= packedMap16:
		return r.pairs(r.unsigned(2<<(code-packedMap16)), depth)
	case code >= packedArray16:
		return r.items(r.unsigned(2<<(code-packedArray16)), depth)
	case code >= packedString8:
		return r.text(r.unsigned(1 << (code - packedString8)))
	case packedInt8 <= code && code < packedInt8+4:
		width := uint64(1) << (code - packedInt8)
		return lua.LNumber(int64(r.unsigned(width)) << (64 - 8*width) >> (64 - 8*width))
	case packedUint8 <= code && code < packedUint8+4:
		return lua.LNumber(r.unsigned(1 << (code - packedUint8)))
	}
	r.m.fail("Bad data format in input.")
	return nil
}

func (r *packedReader) text(size uint64) value {
	r.m.allocate(stringOverhead)
	return lua.LString(r.take(size))
}

func (r *packedReader) items(count uint64, depth int) value {
	t := r.m.newTable(0)
	for range count {
		t.add(r.m, r.value(depth+1))
	}
	return t
}

func (r *packedReader) pairs(count uint64, depth int) value {
	t := r.m.newTable(0)
	for range count {
		t.set(r.m, r.value(depth+1), r.value(depth+1))
	}
	return t
}
