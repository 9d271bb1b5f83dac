package script

import (
	"slices"

	lua "github.com/yuin/gopher-lua"
)

var tableLibrary = map[string]builtin{
	"concat":   (*machine).concatItems,
	"foreach":  (*machine).forEach,
	"foreachi": (*machine).forEachItem,
	"getn":     func(m *machine) int { return m.pushInt(m.checkTable(1).length()) },
	"insert":   (*machine).insert,
	"maxn":     (*machine).largestKey,
	"remove":   (*machine).remove,
	"sort":     (*machine).sort,
}

func (m *machine) concatItems() int {
	t, separator := m.checkTable(1), ""
	if m.arg(2) != lua.LNil {
		separator = m.checkString(2)
	}
	b := buffer{m: m}
	for i, last := m.optionalInt(3, 1), m.optionalInt(4, t.length()); i <= last; i++ {
		m.step(1)
		text, ok := m.toText(t.item(m, i))
		if !ok {
			m.fail("invalid value (%s) at index %d in table for 'concat'", t.item(m, i).Type(), i)
		}
		if b.add(text); i < last {
			b.add(separator)
		}
	}
	return m.pushString(b.String())
}

func (m *machine) forEach() int {
	t, visit := m.checkTable(1), m.checkFunction(2)
	for key, v := range t.all(m) {
		if result := m.call(visit, key, v); result != lua.LNil {
			return m.push(result)
		}
	}
	return 0
}

func (m *machine) forEachItem() int {
	t, visit := m.checkTable(1), m.checkFunction(2)
	for i := range t.length() {
		if result := m.call(visit, lua.LNumber(i+1), t.item(m, i+1)); result != lua.LNil {
			return m.push(result)
		}
	}
	return 0
}

func (m *machine) insert() int {
	t := m.checkTable(1)
	end := t.length() + 1
	place := end
	if m.top() == 3 {
		place = m.checkInt(2)
	} else if m.top() != 2 {
		m.fail("wrong number of arguments to 'insert'")
	}
	if place < 1 { // Such keys are not in the array, and are slower to move.
		m.step(4 * (1 - place))
	}
	m.step(2 + max(end-place, 0)/4)
	for i := end; i > place; i-- {
		t.setItem(m, i, t.item(m, i-1))
	}
	t.setItem(m, place, m.arg(m.top()))
	return 0
}

func (m *machine) remove() int {
	t := m.checkTable(1)
	last := t.length()
	place := m.optionalInt(2, last)
	if place < 1 || place > last {
		return 0
	}
	removed := t.array[place-1]
	m.step(2 + (last-place)/8)
	copy(t.array[place-1:], t.array[place:last]) // No library has an array, so this one is not frozen.
	t.array[last-1] = lua.LNil
	return m.push(removed)
}

func (m *machine) largestKey() int {
	largest := lua.LNumber(0)
	for key := range m.checkTable(1).all(m) {
		if n, is := key.(lua.LNumber); is {
			largest = max(largest, n)
		}
	}
	return m.push(largest)
}

// sort works on a copy, since the order is a function that may change the table.
func (m *machine) sort() int {
	t, less := m.checkTable(1), m.less
	if m.arg(2) != lua.LNil {
		order := m.checkFunction(2)
		less = func(a, b value) bool { return lua.LVAsBool(m.call(order, a, b)) }
	}
	m.allocate(slotSize * t.length())
	items := slices.Clone(t.array[:t.length()])
	slices.SortFunc(items, func(a, b value) int {
		if m.step(1); less(a, b) {
			return -1
		}
		return 1
	})
	copy(t.array, items)
	return 0
}
