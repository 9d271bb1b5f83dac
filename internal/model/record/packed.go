package record

// Packed is the fields of a whole record from some field on, for a reader that has no time for a Cursor.
type Packed []byte

// Packed returns the fields that Next would come to.
func (c Cursor) Packed() Packed { return c.rest }

// IsShort reports whether CutShort may take the first field.
func (p Packed) IsShort() bool { return p[0]|p[1] < 0x80 }

// CutShort is Cut for a field whose lengths take a byte each. It is small enough to be inlined.
func (p Packed) CutShort() (name, value []byte, rest Packed) {
	start := 2 + int(p[0])
	end := start + int(p[1]) - 1
	return p[2:start], p[start:end], p[end:]
}

// Cut splits off the first field. The capacity of its name and value reaches into what follows them.
func (p Packed) Cut() (name, value []byte, rest Packed) {
	first, start, end, _ := split(p)
	return p[first:start], p[start:end], p[end:]
}
