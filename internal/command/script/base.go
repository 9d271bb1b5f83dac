package script

import (
	"fmt"
	"strconv"
	"strings"

	lua "github.com/yuin/gopher-lua"
)

func baseLibrary() map[string]builtin {
	return map[string]builtin{
		"assert":         (*machine).assert,
		"collectgarbage": func(m *machine) int { return m.pushInt(0) },
		"error":          (*machine).raise,
		"getmetatable":   (*machine).getMetatable,
		"ipairs":         func(m *machine) int { return m.push(m.env.RawGetString("(ipairs)"), m.checkTable(1), lua.LNumber(0)) },
		"next":           func(m *machine) int { return m.pushPair(m.checkTable(1).after(m, m.arg(2))) },
		"pairs":          func(m *machine) int { return m.push(m.env.RawGetString("next"), m.checkTable(1), lua.LNil) },
		"pcall":          (*machine).pcall,
		"rawequal":       func(m *machine) int { return m.pushBool(m.rawEqual(m.checkAny(1), m.checkAny(2))) },
		"rawget":         func(m *machine) int { return m.push(m.checkTable(1).get(m, m.checkAny(2))) },
		"rawset":         (*machine).rawSet,
		"select":         (*machine).selectArguments,
		"setmetatable":   (*machine).setMetatable,
		"tonumber":       (*machine).tonumber,
		"tostring":       (*machine).tostring,
		"type":           func(m *machine) int { return m.pushString(m.checkAny(1).Type().String()) },
		"unpack":         (*machine).unpack,
		"xpcall":         (*machine).xpcall,
	}
}

func (m *machine) pushPair(key, v value) int {
	if key == lua.LNil {
		return m.push(lua.LNil)
	}
	return m.push(key, v)
}

// nextItem is the iterator of ipairs.
func (m *machine) nextItem() int {
	i := m.checkInt(2) + 1
	if v := m.checkTable(1).item(m, i); v != lua.LNil {
		return m.push(lua.LNumber(i), v)
	}
	return 0
}

func (m *machine) assert() int {
	if lua.LVAsBool(m.checkAny(1)) {
		return m.count()
	} else if m.arg(2) == lua.LNil {
		m.fail("assertion failed!")
	}
	m.throwText(m.checkString(2), 1)
	return 0
}

func (m *machine) raise() int {
	if level := m.optionalInt(2, 1); level > 0 && isText(m.arg(1)) {
		m.throwText(m.checkString(1), level)
	}
	m.throw(m.arg(1))
	return 0
}

func (m *machine) throwText(text string, level int) {
	m.allocate(2*stringOverhead + len(text))
	m.throw(lua.LString(m.position(level-1) + " " + text))
}

func (m *machine) pcall() int {
	m.checkAny(1)
	thrown, failed := m.protect(1)
	if !failed {
		m.state.Insert(lua.LTrue, 1)
		return m.top()
	}
	// Scripts from before Redis 7 expect a command's error as a string.
	if t, is := thrown.(*table); is && isText(t.peek("err")) {
		thrown = t.peek("err")
	}
	return m.push(lua.LFalse, thrown)
}

func (m *machine) xpcall() int {
	function, onError := m.arg(1), m.checkAny(2)
	m.state.SetTop(0)
	m.push(lua.LTrue, function)
	thrown, failed := m.protect(2)
	if !failed {
		return m.top()
	}
	m.state.SetTop(0)
	m.push(lua.LFalse, onError, thrown)
	if _, failed := m.protect(2); failed {
		m.pushString("error in error handling")
	}
	m.state.SetTop(2)
	return 2
}

func (m *machine) getMetatable() int {
	if m.checkAny(1).Type() == lua.LTString {
		return m.push(m.stringMeta)
	}
	t, is := m.arg(1).(*table)
	if !is || t.meta == nil {
		return m.push(lua.LNil)
	} else if shown := t.meta.peek("__metatable"); shown != lua.LNil {
		return m.push(shown)
	}
	return m.push(t.meta)
}

func (m *machine) setMetatable() int {
	t := m.checkTable(1)
	meta, isTable := m.arg(2).(*table)
	if m.top() < 2 || !isTable && m.arg(2) != lua.LNil {
		m.badArgument(2, "nil or table expected")
	} else if t.meta.peek("__metatable") != lua.LNil {
		m.fail("cannot change a protected metatable")
	} else if t.frozen {
		m.fail("Attempt to modify a readonly table")
	}
	t.meta = meta
	return m.push(t)
}

func (m *machine) rawSet() int {
	m.checkTable(1).set(m, m.checkAny(2), m.checkAny(3))
	return m.push(m.arg(1))
}

func (m *machine) selectArguments() int {
	top := m.count()
	if s, is := m.arg(1).(lua.LString); is && strings.HasPrefix(string(s), "#") {
		return m.pushInt(top - 1)
	}
	i := m.checkInt(1)
	if i < 0 {
		i += top
	}
	if i < 1 {
		m.badArgument(1, "index out of range")
	}
	return max(top-i, 0)
}

func (m *machine) tonumber() int {
	base := m.optionalInt(2, 10)
	if base == 10 {
		if n, ok := m.toNumber(m.checkAny(1)); ok {
			return m.pushNumber(n)
		}
		return m.push(lua.LNil)
	}
	digits := m.checkString(1)
	if base < 2 || base > 36 {
		m.badArgument(2, "base out of range")
	}
	m.crawl(len(digits))
	digits, negative := strings.CutPrefix(strings.Trim(digits, spaces), "-")
	if !negative {
		digits = strings.TrimPrefix(digits, "+")
	}
	if base == 16 && len(digits) > 2 && strings.EqualFold(digits[:2], "0x") {
		digits = digits[2:]
	}
	n, err := strconv.ParseUint(digits, base, 64)
	if err != nil && n == 0 { // As in C, one that is too large becomes the largest.
		return m.push(lua.LNil)
	} else if negative && err == nil {
		n = -n
	}
	return m.pushNumber(float64(n))
}

func (m *machine) tostring() int {
	v := m.checkAny(1)
	if h := handler(v, "__tostring"); h != lua.LNil {
		return m.push(m.call(h, v))
	} else if text, ok := m.toText(v); ok {
		return m.pushString(text)
	} else if v == lua.LNil || v.Type() == lua.LTBool {
		return m.pushString(v.String())
	} else if v == m.null {
		return m.pushString("userdata: (nil)")
	}
	// A number of this run stands in for the address, which is none of a script's business.
	if m.shown == nil {
		m.shown = m.newTable(0)
	}
	if m.shown.get(m, v) == lua.LNil {
		m.shown.put(m, v, lua.LNumber(len(m.shown.entries)+1))
	}
	m.step(8)
	return m.pushString(fmt.Sprintf("%s: 0x%08x", v.Type(), int(m.shown.get(m, v).(lua.LNumber))))
}

func (m *machine) unpack() int {
	t := m.checkTable(1)
	first, last := m.optionalInt(2, 1), m.optionalInt(3, t.length())
	count := max(last-first+1, 0)
	m.checkResults(count, "too many results to unpack")
	for i := first; i <= last; i++ {
		m.push(t.item(m, i))
	}
	return count
}
