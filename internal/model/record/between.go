package record

import "slices"

// Between returns a new record of the same kind, with the fields from one name up to another, or to the end if that is nil.
func (x *Indexed) Between(from, to []byte) Record {
	fields := x.From(from).rest
	if to != nil {
		fields = fields[:len(fields)-len(x.From(to).rest)]
	}
	return slices.Concat(x.Record[:1], fields)
}
