package script

import (
	"math"

	lua "github.com/yuin/gopher-lua"

	"github.com/tallow-arcade/picket/internal/command/script/precise"
)

// openOperators installs the helpers that lowered scripts call, and the metamethods through which
// the interpreter hands over all indexing, and all arithmetic on anything but numbers.
func (m *machine) openOperators() {
	for name, run := range map[string]builtin{
		"(count)":   (*machine).count,
		"(closure)": (*machine).closure,
		"(bound)":   (*machine).bound,
		"(ipairs)":  (*machine).nextItem,
		"(table)":   func(m *machine) int { return m.fill(m.newTable(0), 0) },
		"(gather)":  func(m *machine) int { return m.gather(nil) },
		"(..)":      (*machine).concat,
		"(%)":       arithmetic("__mod", func(a, b float64) float64 { return a - float64(math.Floor(a/b)*b) }),
		"(^)":       costly(arithmetic("__pow", precise.Pow)),
		"(==)":      func(m *machine) int { return m.pushBool(m.equal(m.arg(1), m.arg(2))) },
		"(~=)":      func(m *machine) int { return m.pushBool(!m.equal(m.arg(1), m.arg(2))) },
		"(<)":       func(m *machine) int { return m.pushBool(m.less(m.arg(1), m.arg(2))) },
		"(>)":       func(m *machine) int { return m.pushBool(m.less(m.arg(2), m.arg(1))) },
		"(<=)":      func(m *machine) int { return m.pushBool(m.atMost(m.arg(1), m.arg(2))) },
		"(>=)":      func(m *machine) int { return m.pushBool(m.atMost(m.arg(2), m.arg(1))) },
	} {
		m.env.RawSetString(name, m.function(name, run))
	}
	m.env.RawSetString("(true)", lua.LTrue)
	m.env.RawSetString("(false)", lua.LFalse)

	events := m.state.NewTable()
	for name, run := range map[string]builtin{
		"__index":    func(m *machine) int { return m.push(m.index(m.arg(1), m.arg(2))) },
		"__newindex": (*machine).assign,
		"__len":      (*machine).length,
		"__call":     (*machine).callObject,
		"__unm":      (*machine).negate,
		"__add":      arithmetic("__add", func(a, b float64) float64 { return a + b }),
		"__sub":      arithmetic("__sub", func(a, b float64) float64 { return a - b }),
		"__mul":      arithmetic("__mul", func(a, b float64) float64 { return a * b }),
		"__div":      arithmetic("__div", func(a, b float64) float64 { return a / b }),
		"__pow":      arithmetic("__pow", math.Pow), // see isSquareOrRoot
	} {
		events.RawSetString(name, m.function(name, run))
	}
	m.null = m.state.NewUserData()
	for _, sample := range []value{lua.LNil, lua.LTrue, lua.LNumber(0), lua.LString(""), m.guard, new(table), m.null} {
		m.state.SetMetatable(sample, events)
	}
}

// count returns its arguments, and charges for them.
func (m *machine) count() int {
	m.step(m.top() / 2)
	return m.top()
}

// closure charges for a function that has just been made.
//
// Each return goes through all the variables of its thread that closures refer to. If those can be many, instructions weigh more.
func (m *machine) closure() int {
	const closureSize, upvalueSize, upvaluesPerStep = 96, 64, 32
	upvalues := len(m.arg(1).(*lua.LFunction).Upvalues)
	m.allocate(closureSize + upvalues*upvalueSize)
	if m.upvalues += upvalues; upvalues > 0 && m.upvalues > upvaluesPerStep {
		depth := m.depth()
		m.weight = max(m.weight, min(m.upvalues, depth*m.program.captured)/(4*upvaluesPerStep))
		m.step(depth/8 + 4*upvalues*m.weight)
	}
	return 1
}

func (m *machine) bound() int {
	n, ok := m.toNumber(m.arg(1))
	if !ok {
		m.fail("'for' %s must be a number", m.arg(2))
	}
	return m.pushNumber(n)
}

// The letters of a constructor's shape.
const (
	shapeKeyed  = 'k' // a key and a value
	shapeListed = 'v' // the next item. So are all the arguments that the shape leaves over
	shapeMore   = '+' // another call follows
)

// fill adds some of a constructor's fields to its table, which has so many items listed. It returns that, or the function that takes the next.
func (m *machine) fill(t *table, listed int) int {
	shape, next := m.arg(1).(lua.LString), 2
	m.step(m.top())
	list := func() {
		if listed++; listed <= len(t.array) {
			t.array[listed-1] = m.arg(next)
		} else {
			t.add(m, m.arg(next))
		}
		next++
	}
	for i := range len(shape) {
		switch shape[i] {
		case shapeKeyed:
			t.set(m, m.arg(next), m.arg(next+1))
			next += 2
		case shapeListed:
			list()
		case shapeMore:
			m.step(8)
			sofar := listed
			return m.push(m.function("", func(m *machine) int { return m.fill(t, sofar) }))
		}
	}
	for next <= m.top() {
		list()
	}
	return m.push(t)
}

// handler returns a value's metamethod, or nil.
func handler(v value, event lua.LString) value {
	if t, is := v.(*table); is {
		return t.meta.peek(event)
	}
	return lua.LNil
}

func eitherHandler(a, b value, event lua.LString) value {
	if h := handler(a, event); h != lua.LNil {
		return h
	}
	return handler(b, event)
}

// maxDelegations is how many __index or __newindex tables may follow each other, as in Lua.
const maxDelegations = 100

func (m *machine) index(object, key value) value {
	for range maxDelegations {
		m.step(2)
		t, isTable := object.(*table)
		if _, isString := object.(lua.LString); isString {
			t = m.stringLib
		} else if !isTable {
			m.fail("attempt to index a %s value", object.Type())
		}
		v := t.get(m, key)
		if v != lua.LNil || t.meta == nil {
			return v
		}
		if object = t.meta.peek("__index"); object == lua.LNil {
			return lua.LNil
		} else if object.Type() == lua.LTFunction {
			return m.call(object, t, key)
		}
	}
	m.overflow("loop in gettable")
	return nil
}

func (m *machine) assign() int {
	object, key, v := m.arg(1), m.arg(2), m.arg(3)
	for range maxDelegations {
		m.step(2)
		t, is := object.(*table)
		if !is {
			m.fail("attempt to index a %s value", object.Type())
		}
		if object = t.meta.peek("__newindex"); object == lua.LNil || t.get(m, key) != lua.LNil {
			t.set(m, key, v)
			return 0
		} else if object.Type() == lua.LTFunction {
			m.call(object, t, key, v)
			return 0
		}
	}
	m.overflow("loop in settable")
	return 0
}

func (m *machine) length() int {
	t, is := m.arg(1).(*table)
	if !is {
		m.fail("attempt to get length of a %s value", m.arg(1).Type())
	}
	m.step(2)
	return m.pushInt(t.length())
}

func (m *machine) callObject() int {
	h := handler(m.arg(1), "__call")
	if h.Type() != lua.LTFunction {
		m.fail("attempt to call a %s value", m.arg(1).Type())
	}
	m.step(m.top())
	m.state.Insert(h, 1)
	m.state.Call(m.top()-1, lua.MultRet)
	return m.count()
}

func arithmetic(event lua.LString, operate func(a, b float64) float64) builtin {
	return func(m *machine) int { return m.operate(event, m.arg(1), m.arg(2), operate) }
}

func (m *machine) negate() int {
	return m.operate("__unm", m.arg(1), m.arg(1), func(a, _ float64) float64 { return -a })
}

func (m *machine) operate(event lua.LString, a, b value, operate func(a, b float64) float64) int {
	x, firstIsNumber := m.toNumber(a)
	if y, ok := m.toNumber(b); ok && firstIsNumber {
		return m.pushNumber(operate(x, y))
	} else if h := eitherHandler(a, b, event); h != lua.LNil {
		return m.push(m.call(h, a, b))
	} else if firstIsNumber {
		a = b
	}
	m.fail("attempt to perform arithmetic on a %s value", a.Type())
	return 0
}

func isText(v value) bool { return v.Type() == lua.LTString || v.Type() == lua.LTNumber }

// concat goes from the right, as Lua does, and joins each run of strings and numbers at once.
func (m *machine) concat() int {
	for last := m.top(); last > 1; last = m.top() {
		first, a, b := last-1, m.arg(last-1), m.arg(last)
		var result value
		if isText(a) && isText(b) {
			for first > 1 && isText(m.arg(first-1)) {
				first--
			}
			result = m.join(first, last)
		} else if h := eitherHandler(a, b, "__concat"); h != lua.LNil {
			result = m.call(h, a, b)
		} else if isText(a) {
			m.fail("attempt to concatenate a %s value", b.Type())
		} else {
			m.fail("attempt to concatenate a %s value", a.Type())
		}
		m.state.SetTop(first - 1)
		m.push(result)
	}
	return 1
}

// join keeps the buffer of the last long result, and adds to it if that is the first part.
// So a loop of s = s .. x is charged for the string once, and not in each round.
func (m *machine) join(first, last int) value {
	const long = 256
	var few [8]string
	parts, size := few[:0], 0
	for i := first; i <= last; i++ {
		parts = append(parts, m.checkString(i))
		size += len(parts[i-first])
	}
	m.allocate(stringOverhead)
	b := &buffer{m: m}
	if size >= long && m.joined.is(parts[0]) {
		b, size, parts = &m.joined, size-len(parts[0]), parts[1:]
	} else if size >= long {
		m.joined = buffer{m: m}
		b = &m.joined
	}
	b.reserve(size)
	for _, part := range parts {
		b.add(part)
	}
	return lua.LString(b.String())
}

func (m *machine) rawEqual(a, b value) bool {
	if s, is := a.(lua.LString); is {
		if other, is := b.(lua.LString); is && len(s) == len(other) {
			m.scan(len(s))
		}
	}
	return a == b
}

func (m *machine) equal(a, b value) bool {
	if m.rawEqual(a, b) {
		return true
	}
	result, _ := m.compareBy("__eq", a, b)
	return result
}

// compareBy uses a metamethod if both values have the same.
func (m *machine) compareBy(event lua.LString, a, b value) (result, handled bool) {
	h := handler(a, event)
	if h == lua.LNil || !m.rawEqual(h, handler(b, event)) {
		return false, false
	}
	return lua.LVAsBool(m.call(h, a, b)), true
}

func (m *machine) less(a, b value) bool {
	switch x := a.(type) {
	case lua.LNumber:
		if y, is := b.(lua.LNumber); is {
			return x < y
		}
	case lua.LString:
		if y, is := b.(lua.LString); is {
			m.scan(min(len(x), len(y)))
			return x < y
		}
	}
	result, handled := m.compareBy("__lt", a, b)
	if !handled && a.Type() == b.Type() {
		m.fail("attempt to compare two %s values", a.Type())
	} else if !handled {
		m.fail("attempt to compare %s with %s", a.Type(), b.Type())
	}
	return result
}

func (m *machine) atMost(a, b value) bool {
	if a.Type() != b.Type() {
		return m.less(a, b) // It fails.
	} else if x, is := a.(lua.LNumber); is {
		return x <= b.(lua.LNumber)
	} else if result, handled := m.compareBy("__le", a, b); handled {
		return result
	}
	return !m.less(b, a)
}
