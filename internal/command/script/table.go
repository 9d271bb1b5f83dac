package script

import (
	"iter"
	"math"

	lua "github.com/yuin/gopher-lua"
)

// table stands in for the interpreter's own, in which t[5e7] = 1 takes 800 MB. It keeps its keys in the order that they came.
type table struct {
	array   []value       // for the keys from 1 on. Some may be nil
	entries []entry       // A key that is removed keeps its entry for a while, so that a traversal can go on from it.
	places  map[value]int // in entries, once those are too many to search
	removed int
	meta    *table
	frozen  bool
}

type entry struct{ key, value value }

// The bytes that are charged.
const (
	tableSize = 96
	slotSize  = 16
	placeSize = 64
)

const fewEntries = 8

func (t *table) Type() lua.LValueType { return lua.LTTable }
func (t *table) String() string       { return "table" }

func (m *machine) newTable(room int) *table {
	m.allocate(tableSize + room*slotSize)
	return &table{array: make([]value, 0, room)}
}

// arrayPlace returns the place of a key that is a positive integer, or else -1.
func arrayPlace(key value) int {
	if n, is := key.(lua.LNumber); is && n >= 1 && n <= math.MaxInt32 && n == lua.LNumber(int(n)) {
		return int(n) - 1
	}
	return -1
}

func (m *machine) chargeForKey(key value) {
	if s, is := key.(lua.LString); is && len(s) > bytesPerStep {
		m.scan(len(s))
	}
}

// place returns that of the key's entry, or -1.
func (t *table) place(key value) int {
	if t.places != nil {
		return t.places[key] - 1
	}
	for i := range t.entries {
		if t.entries[i].key == key {
			return i
		}
	}
	return -1
}

func (t *table) get(m *machine, key value) value {
	if i := arrayPlace(key); i >= 0 && i < len(t.array) {
		return t.array[i]
	}
	m.chargeForKey(key)
	if i := t.place(key); i >= 0 {
		return t.entries[i].value
	}
	return lua.LNil
}

func (t *table) item(m *machine, i int) value {
	if 1 <= i && i <= len(t.array) {
		return t.array[i-1]
	}
	return t.get(m, lua.LNumber(i))
}

// peek is get for a short name. The table may be nil.
func (t *table) peek(name lua.LString) value {
	if t != nil {
		if i := t.place(name); i >= 0 {
			return t.entries[i].value
		}
	}
	return lua.LNil
}

// set is put for a script.
func (t *table) set(m *machine, key, v value) {
	if n, isNumber := key.(lua.LNumber); t.frozen {
		m.fail("Attempt to modify a readonly table")
	} else if key == lua.LNil {
		m.fail("table index is nil")
	} else if isNumber && math.IsNaN(float64(n)) {
		m.fail("table index is NaN")
	}
	t.put(m, key, v)
}

func (t *table) setItem(m *machine, i int, v value) {
	if 1 <= i && i <= len(t.array) && !t.frozen {
		t.array[i-1] = v
	} else {
		t.set(m, lua.LNumber(i), v)
	}
}

func (t *table) put(m *machine, key, v value) {
	switch i := arrayPlace(key); {
	case i >= 0 && i < len(t.array):
		t.array[i] = v
	case i == len(t.array) && v != lua.LNil:
		t.add(m, v)
	default:
		t.putEntry(m, key, v)
	}
}

// add appends to the array, and moves there the keys that then follow on. So the next key is never among the entries.
func (t *table) add(m *machine, v value) {
	for {
		t.array = append(grown(m, t.array, slotSize), v)
		if len(t.entries) == t.removed {
			return
		}
		next := value(lua.LNumber(len(t.array) + 1))
		if v = t.get(m, next); v == lua.LNil {
			return
		}
		m.step(4)
		t.putEntry(m, next, lua.LNil)
	}
}

// grown makes room for one more item.
func grown[T any](m *machine, items []T, size int) []T {
	if len(items) < cap(items) {
		return items
	}
	room := max(4, 2*len(items))
	m.allocate(room * size)
	return append(make([]T, 0, room), items...)
}

func (t *table) putEntry(m *machine, key, v value) {
	m.chargeForKey(key)
	if i := t.place(key); i >= 0 {
		if t.entries[i].value == lua.LNil {
			t.removed--
		}
		if t.entries[i].value = v; v == lua.LNil {
			t.removed++
		}
		return
	} else if v == lua.LNil {
		return
	}
	if t.removed > len(t.entries)/2 {
		t.compact(m)
	}
	t.entries = append(grown(m, t.entries, 2*slotSize), entry{key, v})
	if len(t.entries) <= fewEntries {
		return
	} else if t.places == nil {
		t.places = map[value]int{}
	}
	for i := len(t.places); i < len(t.entries); i++ {
		m.allocate(placeSize)
		m.chargeForKey(t.entries[i].key)
		t.places[t.entries[i].key] = i + 1
	}
}

func (t *table) compact(m *machine) {
	m.step(len(t.entries))
	kept := t.entries[:0]
	for _, e := range t.entries {
		if e.value != lua.LNil {
			kept = append(kept, e)
		}
	}
	clear(t.entries[len(kept):])
	t.entries, t.places, t.removed = kept, nil, 0
}

// length returns an index whose value is not nil, while the next one's is.
func (t *table) length() int {
	low, high := 0, len(t.array)
	if high == 0 || t.array[high-1] != lua.LNil {
		return high
	}
	for high-low > 1 {
		if middle := (low + high) / 2; t.array[middle-1] == lua.LNil {
			high = middle
		} else {
			low = middle
		}
	}
	return low
}

// from returns the first pair at or after a position, which counts through the array and then the entries.
func (t *table) from(m *machine, position int) (key, v value, next int) {
	for ; position < len(t.array)+len(t.entries); position++ {
		m.step(1)
		if position >= len(t.array) {
			if e := t.entries[position-len(t.array)]; e.value != lua.LNil {
				return e.key, e.value, position + 1
			}
		} else if v := t.array[position]; v != lua.LNil {
			return lua.LNumber(position + 1), v, position + 1
		}
	}
	return lua.LNil, lua.LNil, position
}

// all yields the pairs.
func (t *table) all(m *machine) iter.Seq2[value, value] {
	return func(yield func(key, v value) bool) {
		for key, v, next := t.from(m, 0); key != lua.LNil && yield(key, v); {
			key, v, next = t.from(m, next)
		}
	}
}

// after returns the pair that follows a key, or nils.
func (t *table) after(m *machine, key value) (value, value) {
	m.chargeForKey(key)
	position := 0
	if i := arrayPlace(key); i >= 0 && i < len(t.array) {
		position = i + 1
	} else if i := t.place(key); i >= 0 {
		position = len(t.array) + i + 1
	} else if key != lua.LNil {
		m.fail("invalid key to 'next'")
	}
	key, v, _ := t.from(m, position)
	return key, v
}
