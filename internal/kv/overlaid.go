package kv

import "sort"

// overlaid is an Overlay together with its base.
type overlaid struct {
	overlay *Overlay
	base    Reader
}

// pending returns what the overlay says of a field, if it hides the base there.
func (v *overlaid) pending(key, field []byte) (value []byte, ok, hides bool) {
	pending := v.overlay.keys[string(key)]
	if pending == nil {
		return nil, false, false
	}
	f, changed := pending.fields[string(field)]
	return f.value, changed && !f.deleted, changed || pending.cleared != 0
}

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
	pending := v.overlay.keys[string(key)]
	if pending == nil {
		v.base.Fields(key, from, yield)
		return
	}
	if pending.sorted == nil {
		for _, name := range sortedFrom(pending.fields, nil) {
			f := pending.fields[name]
			pending.sorted = append(pending.sorted, change{name, f.value, f.deleted})
		}
		v.overlay.effort += len(pending.sorted)
	}
	first := sort.Search(len(pending.sorted), func(i int) bool { return pending.sorted[i].name >= string(from) })
	v.overlay.effort += merge(pending.sorted[first:], yield, func(yield func(field, value []byte) bool) {
		if pending.cleared == 0 {
			v.base.Fields(key, from, yield)
		}
	})
}

func (v *overlaid) Keys(from []byte, yield func(key []byte) bool) {
	// Whether a pending key exists may depend on the base, which cannot be
	// asked while it yields. So that is settled first.
	var changes []change
	for _, name := range sortedFrom(v.overlay.keys, from) {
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
