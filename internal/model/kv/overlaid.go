package kv

import (
	"slices"
	"sort"
	"strings"
	"unsafe"
)

// overlaid is an Overlay together with its base.
type overlaid struct {
	overlay *Overlay
	base    Reader
}

// pending returns what the overlay says of a field, if it hides the base there.
func (v *overlaid) pending(key, field []byte) (value []byte, ok, hides bool) {
	o := v.overlay
	last := o.find(key)
	if last == 0 {
		return nil, false, false
	}
	cleared := o.op(last).cleared
	if n := o.newestOfField(key, field, hashField(o.op(last).keyHash, field)); n > cleared {
		op := o.op(n).encoded.First()
		return op.Value, op.Kind == Put, true
	}
	return nil, false, cleared > o.removed
}

// Lost is for IsLost.
func (v *overlaid) Lost(key []byte) bool { return IsLost(v.base, key) }

// ChargeTo is for the function of that name.
func (v *overlaid) ChargeTo(budget *Budget) { ChargeTo(v.base, budget) }

func (v *overlaid) Get(key, field []byte) ([]byte, bool) {
	if value, ok, hides := v.pending(key, field); hides {
		return value, ok
	}
	return v.base.Get(key, field)
}

func (v *overlaid) FirstByte(key, field []byte) (byte, bool) {
	if value, ok, hides := v.pending(key, field); hides {
		return First(value, ok)
	}
	return v.base.FirstByte(key, field)
}

func (v *overlaid) Fields(key, from []byte, yield func(field, value []byte) bool) {
	o := v.overlay
	last := o.find(key)
	if last == 0 {
		v.base.Fields(key, from, yield)
		return
	}
	sorted := o.list(last)
	first := sort.Search(len(sorted), func(i int) bool { return sorted[i].name >= string(from) })
	o.effort += merge(sorted[first:], yield, func(yield func(field, value []byte) bool) {
		if o.op(last).cleared <= o.removed {
			v.base.Fields(key, from, yield)
		}
	})
}

// listing is the changes to a key's fields in order, as of one of its Ops.
type listing struct {
	upTo   number
	sorted []change
}

// list returns the changes to a key in order, given its last Op.
func (o *Overlay) list(last number) []change {
	key, hidden := borrow(o.op(last).encoded.First().Key), max(o.removed, o.op(last).cleared)
	known := o.listings[key]
	if known.upTo == last {
		return known.sorted
	} else if known.upTo < hidden {
		known = listing{upTo: hidden}
	}
	var added []change
	for n := last; n > known.upTo; n = o.op(n).sameKey {
		if op := o.op(n).encoded.First(); o.newestOfField(op.Key, op.Field, o.op(n).fieldHash) == n {
			added = append(added, change{borrow(op.Field), op.Value, op.Kind == Delete})
		}
	}
	slices.SortFunc(added, func(a, b change) int { return strings.Compare(a.name, b.name) })
	sorted, older := make([]change, 0, len(known.sorted)+len(added)), known.sorted
	for _, c := range added {
		for ; len(older) > 0 && older[0].name <= c.name; older = older[1:] {
			if older[0].name != c.name {
				sorted = append(sorted, older[0])
			}
		}
		sorted = append(sorted, c)
	}
	sorted = append(sorted, older...)
	if o.listings == nil {
		o.listings = map[string]listing{}
	}
	o.listings[key] = listing{last, sorted}
	o.effort += len(sorted)
	return sorted
}

// borrow makes a string of bytes that do not change, without copying them.
func borrow(b []byte) string { return unsafe.String(unsafe.SliceData(b), len(b)) }

func (v *overlaid) Keys(from []byte, yield func(key []byte) bool) {
	// Whether a pending key exists may depend on the base, which cannot be
	// asked while it yields. So that is settled first.
	var changes []change
	keys := map[string]bool{}
	v.overlay.updateIndex()
	for _, op := range v.overlay.ops[v.overlay.removed:] {
		keys[borrow(op.encoded.First().Key)] = true
	}
	for _, name := range sortedFrom(keys, from) {
		if name[0] != from[0] {
			break
		}
		gone := true
		v.Fields([]byte(name), nil, func(_, _ []byte) bool { gone = false; return false })
		changes = append(changes, change{name: name, deleted: gone})
	}
	merge(changes, func(key, _ []byte) bool { return yield(key) }, func(yield func(key, _ []byte) bool) {
		v.base.Keys(from, func(key []byte) bool { return yield(key, nil) })
	})
}

// change is what the overlay says of one key or field.
type change struct {
	name    string
	value   []byte
	deleted bool
}

// merge yields what base yields, with the sorted changes applied. It returns how many of those it came to.
func merge(changes []change, yield func(name, value []byte) bool, base func(func(name, value []byte) bool)) (used int) {
	more := true
	yieldChange := func() {
		c := changes[0]
		changes, used = changes[1:], used+1
		more = c.deleted || yield([]byte(c.name), c.value)
	}
	base(func(name, value []byte) bool {
		for more && len(changes) > 0 && changes[0].name < string(name) {
			yieldChange()
		}
		switch {
		case !more:
		case len(changes) > 0 && changes[0].name == string(name):
			yieldChange()
		default:
			more = yield(name, value)
		}
		return more
	})
	for more && len(changes) > 0 {
		yieldChange()
	}
	return used
}
