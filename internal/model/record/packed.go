package record

// Packed is the fields of a whole record from some field on, for a reader that has no time for a Cursor.
type Packed []byte

// Packed returns the fields that Next would come to.
func (c Cursor) Packed() Packed { return c.rest }

// Cut splits off the first field. The capacity of its name and value reaches into what follows them.
func (p Packed) Cut() (name, value []byte, rest Packed) {
	first, start, end, _ := split(p)
	return p[first:start], p[start:end], p[end:]
}
