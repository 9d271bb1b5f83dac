package engine

import (
	"bytes"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/record"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// A bundle is one row of Pebble's that has the empty fields of many keys of kv.SpaceTimed. Pebble's costs go by
// the row, and nearly every write brings a request ID. Before format 9 each ID was a row.
//
//	key:    'i' chain, and then as a row's key: 0xff, its last ID, its first ID
//	value:  a whole record, with a field for each ID, whose name leaves out the period; or where that lies (idfiles.go)
//
// So a chain's bundles lie above all of its rows, and a bundle's key alone says which IDs are lost with it.
//
// Invariants: the ranges of a chain's bundles do not overlap, and each lies within one period. An ID that comes
// late is a row, and may lie in a bundle's range. Outside of holes, no field is both in a bundle and a row.
// A bundle that loses IDs keeps its key, even when it is empty, until all of its range is forgotten.
const (
	spaceBundles = 0xff
	// idLen is that of the keys that are bundled: the space, a UUIDv7 and a slot.
	idLen = 1 + 16 + 2
	// periodLen is how much of their start the IDs of about a minute share.
	periodLen = 1 + 4

	// maxBundleBytes fills one block of a table.
	maxBundleBytes  = 3700
	maxBundledValue = 256
)

func isID(key []byte) bool { return len(key) == idLen && key[0] == kv.SpaceTimed }

// bundlesFrom returns a bound between the bundles that end below a key, and the others.
func bundlesFrom(chain view.ChainID, key []byte) []byte {
	if len(key) > idLen {
		key = append(key[:idLen:idLen], 0xff)
	}
	return appendRow(nil, chain, append([]byte{spaceBundles}, key...), nil)
}

// bundlesAbove returns a bound above every bundle that starts at the key or below.
func bundlesAbove(chain view.ChainID, key []byte) []byte {
	return bundlesFrom(chain, slices.Concat(key[:min(periodLen, len(key))], bytes.Repeat([]byte{0xff}, idLen)))
}

// bundleRange returns the IDs that a bundle stands for, given its key in Pebble.
func bundleRange(row []byte) Span {
	key, _ := splitRow(nil, row)
	return Span{key[1+idLen:], after(key[1 : 1+idLen])}
}

var timedKeys = Span{[]byte{kv.SpaceTimed}, AboveTimed}

// idsIn returns the IDs that may be in the bundles within a span of Pebble's keys.
func idsIn(chain view.ChainID, part Span) Span {
	part = part.within(Span{bundlesFrom(chain, timedKeys.From), bundlesFrom(chain, timedKeys.To)})
	if part.IsEmpty() {
		return Span{}
	}
	from, to := keyOfBound(part.From[prefixLen+1:]), keyOfBound(part.To[prefixLen+1:])
	if len(from) == 2*idLen {
		from = from[idLen:]
	} else {
		from = from[:min(periodLen, len(from))]
	}
	return Span{from, after(to[:min(idLen, len(to))])}.within(timedKeys)
}

// bundled returns an ID's empty field, if a bundle has it. The caller has looked for holes.
func (r *Reader) bundled(id []byte) ([]byte, bool) {
	if r.it.SetBounds(bundlesFrom(r.chain, id), bundlesAbove(r.chain, id)); !r.it.First() {
		r.ok(r.it.Error())
		return nil, false
	}
	if !bundleRange(r.it.Key()).Has(id) {
		return nil, false
	}
	value, ok := r.bundleAt(r.it, &r.bundles)
	if !ok {
		return nil, false
	}
	ids := record.Indexed{Record: value}
	field, found := ids.Find(id[periodLen:])
	return field.Value, found
}

// bundleAt returns the IDs of the bundle on which an iterator stands, unless it meets damage.
func (r *Reader) bundleAt(it *pebble.Iterator, files *bundleReader) (record.Record, bool) {
	value, err := it.ValueAndErr()
	if !r.ok(err) {
		return nil, false
	}
	ids, err := files.read(r.engine, it.Key(), value)
	if r.err == nil {
		r.err = err
	}
	return ids, err == nil
}

// lastBundled returns the end of the last bundle's range, or nil.
func (r *Reader) lastBundled() []byte {
	if r.it.SetBounds(bundlesFrom(r.chain, timedKeys.From), bundlesFrom(r.chain, timedKeys.To)); !r.it.Last() {
		r.ok(r.it.Error())
		return nil
	}
	return bundleRange(r.it.Key()).To[:idLen]
}

// unbundler goes through the bundled IDs of a span, beside its Reader's walk through the rows.
type unbundler struct {
	reader *Reader
	left   Span
	it     *pebble.Iterator // nil until the walk has come to the IDs
	files  bundleReader
	fields record.Cursor
	id     []byte // on which fields stands
	held   bool   // That ID has yet to be yielded.
}

func (r *Reader) unbundle(keys Span) *unbundler {
	return &unbundler{reader: r, left: keys.within(timedKeys)}
}

// upTo yields the IDs as far as this key, and reports whether neither yield nor damage has stopped it.
func (u *unbundler) upTo(key []byte, yield func(id, value []byte) bool) bool {
	for !u.left.IsEmpty() && bytes.Compare(u.left.From, key) <= 0 {
		switch {
		case !u.held:
			if u.held = u.next(); !u.held {
				u.left = Span{}
			}
		case bytes.Compare(u.id, key) > 0:
			return true
		default:
			if u.held = false; u.left.Has(u.id) && !yield(u.id, u.fields.Value) {
				return false
			}
		}
	}
	return u.it == nil || u.reader.err == nil
}

func (u *unbundler) next() bool {
	for r := u.reader; !u.fields.Next(); {
		if u.it == nil {
			var err error
			u.it, err = r.it.Clone(pebble.CloneOptions{})
			r.engine.check(err)
			u.it.SetBounds(bundlesFrom(r.chain, u.left.From), bundlesAbove(r.chain, u.left.To))
			u.it.First()
		} else {
			u.it.Next()
		}
		if !r.ok(u.it.Error()) || !u.it.Valid() {
			return false
		}
		if u.id = bundleRange(u.it.Key()).From; bytes.Compare(u.id, u.left.To) >= 0 {
			return false
		}
		ids, ok := r.bundleAt(u.it, &u.files)
		if !ok {
			return false
		}
		u.fields = ids.Fields()
	}
	u.id = append(u.id[:periodLen], u.fields.Name...)
	return true
}

func (u *unbundler) close() {
	u.files.close()
	if u.it != nil {
		u.reader.engine.isDamage(u.it.Close())
	}
}
