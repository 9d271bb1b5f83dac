package script

import (
	lua "github.com/yuin/gopher-lua"
)

// These are how a builtin takes its arguments, which count from 1, and gives its results.

func (m *machine) top() int        { return m.state.GetTop() }
func (m *machine) arg(i int) value { return m.state.Get(i) }

func (m *machine) push(results ...value) int {
	for _, v := range results {
		m.state.Push(v)
	}
	return len(results)
}

func (m *machine) pushBool(b bool) int      { return m.push(lua.LBool(b)) }
func (m *machine) pushNumber(n float64) int { return m.push(lua.LNumber(n)) }
func (m *machine) pushInt(n int) int        { return m.push(lua.LNumber(n)) }

// pushString is for a string whose bytes have been charged for, or are few.
func (m *machine) pushString(s string) int {
	m.allocate(stringOverhead)
	return m.push(lua.LString(s))
}

func (m *machine) badArgument(i int, why string) {
	m.fail("bad argument #%d to '%s' (%s)", i, m.callee, why)
}

func (m *machine) expected(i int, kind string) {
	got := m.arg(i).Type().String()
	if i > m.top() {
		got = "no value"
	}
	m.badArgument(i, kind+" expected, got "+got)
}

func (m *machine) checkAny(i int) value {
	if i > m.top() {
		m.badArgument(i, "value expected")
	}
	return m.arg(i)
}

func (m *machine) checkTable(i int) *table {
	t, is := m.arg(i).(*table)
	if !is {
		m.expected(i, "table")
	}
	return t
}

func (m *machine) checkFunction(i int) value {
	if m.arg(i).Type() != lua.LTFunction {
		m.expected(i, "function")
	}
	return m.arg(i)
}

func (m *machine) checkNumber(i int) float64 {
	n, ok := m.toNumber(m.arg(i))
	if !ok {
		m.expected(i, "number")
	}
	return n
}

// checkInt clamps its result, so that sums of a few cannot overflow.
func (m *machine) checkInt(i int) int {
	const most = 1 << 53
	return int(max(-most, min(most, truncate(m.checkNumber(i)))))
}

// checkCInt takes the lowest 32 bits, as Lua does for a function of C.
func (m *machine) checkCInt(i int) int32 { return int32(truncate(m.checkNumber(i))) }

func (m *machine) optionalInt(i, otherwise int) int {
	if m.arg(i) == lua.LNil {
		return otherwise
	}
	return m.checkInt(i)
}

// toText converts a string or a number.
func (m *machine) toText(v value) (string, bool) {
	switch v := v.(type) {
	case lua.LString:
		return string(v), true
	case lua.LNumber:
		m.step(4)
		return formatNumber(float64(v)), true
	}
	return "", false
}

func (m *machine) checkString(i int) string {
	s, ok := m.toText(m.arg(i))
	if !ok {
		m.expected(i, "string")
	}
	return s
}

// checkResults comes before so many results are pushed.
func (m *machine) checkResults(count int, complaint string) {
	if count > maxValues-m.top() {
		m.overflow("%s", complaint)
	}
	m.step(count)
}
