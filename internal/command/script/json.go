package script

import (
	"math"
	"strconv"
	"strings"
	"unicode/utf16"
	"unicode/utf8"

	lua "github.com/yuin/gopher-lua"
)

// encoding/json will not do here. cjson keeps bytes that are not UTF-8, reads numbers as C does, and must charge as it goes.
var jsonLibrary = map[string]builtin{"encode": (*machine).encodeJSON, "decode": (*machine).decodeJSON}

const (
	maxJSONDepth = 1000
	// Each of escaped is written as a backslash and the letter at the same place.
	escaped, escapeLetters = "\"\\/\b\f\n\r\t", `"\/bfnrt`
)

func (m *machine) encodeJSON() int {
	if m.top() != 1 {
		m.badArgument(1, "expected 1 argument")
	}
	b := buffer{m: m}
	m.addJSON(&b, m.arg(1), 1)
	return m.pushString(b.String())
}

func (m *machine) addJSON(b *buffer, v value, depth int) {
	m.step(2)
	switch v := v.(type) {
	case lua.LString:
		addJSONString(b, string(v))
	case lua.LNumber:
		if nameOf(float64(v)) != "" {
			m.fail("Cannot serialise number: must not be NaN or Inf")
		}
		text, _ := m.toText(v)
		b.add(text)
	case lua.LBool:
		b.add(v.String())
	case *table:
		if depth > maxJSONDepth {
			m.overflow("Cannot serialise, excessive nesting (%d)", depth)
		}
		m.addJSONTable(b, v, depth)
	case *lua.LFunction:
		m.fail("Cannot serialise function: type not supported")
	default:
		b.add("null")
	}
}

// census returns how many keys a table has, and the largest if all are positive integers, or else -1.
func (m *machine) census(t *table) (keys, largest int) {
	for key := range t.all(m) {
		if keys++; arrayPlace(key) < 0 || largest < 0 {
			largest = -1
		} else {
			largest = max(largest, arrayPlace(key)+1)
		}
	}
	return keys, largest
}

func (m *machine) addJSONTable(b *buffer, t *table, depth int) {
	keys, largest := m.census(t)
	if largest > 2*keys && largest > 10 {
		m.overflow("Cannot serialise table: excessively sparse array")
	} else if largest > 0 {
		for i, before := 1, byte('['); i <= largest; i, before = i+1, ',' {
			b.addByte(before)
			m.addJSON(b, t.item(m, i), depth+1)
		}
		b.addByte(']')
		return
	}
	b.addByte('{')
	for key, v := range t.all(m) {
		name, ok := m.toText(key)
		if !ok {
			m.fail("Cannot serialise %s: table key must be a number or string", key.Type())
		}
		addJSONString(b, name)
		b.addByte(':')
		m.addJSON(b, v, depth+1)
		if keys--; keys > 0 {
			b.addByte(',')
		}
	}
	b.addByte('}')
}

func addJSONString(b *buffer, s string) {
	const hex = "0123456789abcdef"
	b.m.crawl(len(s))
	b.reserve(len(s) + 2)
	b.addByte('"')
	for i := range len(s) {
		if c := s[i]; c >= ' ' && c != '"' && c != '\\' && c != '/' && c != 0x7f {
			b.addByte(c)
		} else if place := strings.IndexByte(escaped, c); place >= 0 {
			b.addByte('\\')
			b.addByte(escapeLetters[place])
		} else {
			b.add(`\u00`)
			b.addByte(hex[c>>4])
			b.addByte(hex[c&15])
		}
	}
	b.addByte('"')
}

type jsonReader struct {
	m          *machine
	text, rest string
}

func (m *machine) decodeJSON() int {
	if m.top() != 1 {
		m.badArgument(1, "expected 1 argument")
	}
	text := m.checkString(1)
	m.crawl(len(text))
	r := jsonReader{m, text, text}
	v := r.value(1)
	if r.take(""); r.rest != "" {
		r.expected("the end")
	}
	return m.push(v)
}

func (r *jsonReader) expected(what string) {
	found := "invalid token"
	if r.rest == "" {
		found = "T_END"
	}
	r.m.fail("Expected %s but found %s at character %d", what, found, len(r.text)-len(r.rest)+1)
}

// take skips spaces, and then the token if that comes next.
func (r *jsonReader) take(token string) (found bool) {
	for r.rest != "" && r.rest[0] <= ' ' && strings.IndexByte(" \t\n\r", r.rest[0]) >= 0 {
		r.rest = r.rest[1:]
	}
	r.rest, found = strings.CutPrefix(r.rest, token)
	return found
}

func (r *jsonReader) value(depth int) value {
	r.m.step(4)
	switch {
	case r.take(`"`):
		return r.quoted()
	case r.take("{"):
		return r.collection(depth, "}", "comma or object end", func(t *table) {
			if !r.take(`"`) {
				r.expected("object key string")
			}
			key := r.quoted()
			if !r.take(":") {
				r.expected("colon")
			}
			t.put(r.m, key, r.value(depth+1))
		})
	case r.take("["):
		return r.collection(depth, "]", "comma or array end", func(t *table) { t.add(r.m, r.value(depth+1)) })
	case r.take("true"):
		return lua.LTrue
	case r.take("false"):
		return lua.LFalse
	case r.take("null"):
		return r.m.null
	}
	size := 0
	for size < len(r.rest) && (isDigit(r.rest[size]) || isLetter(r.rest[size]) || strings.IndexByte("+-.", r.rest[size]) >= 0) {
		size++
	}
	n, ok := r.m.parse(r.rest[:size])
	if !ok || r.rest[0] == '.' {
		r.expected("value")
	}
	r.rest = r.rest[size:]
	return lua.LNumber(n)
}

func (r *jsonReader) collection(depth int, end, expected string, readItem func(*table)) value {
	if depth > maxJSONDepth {
		r.m.overflow("Found too many nested data structures (%d) at character %d", depth, len(r.text)-len(r.rest))
	}
	t := r.m.newTable(0)
	if r.take(end) {
		return t
	}
	for readItem(t); !r.take(end); readItem(t) {
		if !r.take(",") {
			r.expected(expected)
		}
	}
	return t
}

// quoted reads what follows a string's opening quote.
func (r *jsonReader) quoted() value {
	r.m.allocate(stringOverhead)
	b := buffer{m: r.m}
	for {
		end := strings.IndexAny(r.rest, "\"\\\x00")
		if end < 0 || r.rest[end] == 0 {
			r.expected("the string's end")
		}
		plain, ended := r.rest[:end], r.rest[end] == '"'
		if r.rest = r.rest[end+1:]; ended && b.bytes == nil {
			return lua.LString(plain)
		} else if b.add(plain); ended {
			return lua.LString(b.String())
		}
		r.m.step(2)
		r.unescape(&b)
	}
}

func (r *jsonReader) unescape(b *buffer) {
	if r.rest != "" {
		if place := strings.IndexByte(escapeLetters, r.rest[0]); place >= 0 {
			b.addByte(escaped[place])
			r.rest = r.rest[1:]
			return
		}
	}
	c := r.codeUnit("u")
	if utf16.IsSurrogate(c) {
		if c = utf16.DecodeRune(c, r.codeUnit(`\u`)); c <= math.MaxUint16 {
			r.expected("a valid unicode escape code")
		}
	}
	b.reserve(utf8.UTFMax)
	b.bytes = utf8.AppendRune(b.bytes, c)
}

func (r *jsonReader) codeUnit(prefix string) rune {
	digits, found := strings.CutPrefix(r.rest, prefix)
	unit, err := strconv.ParseUint(digits[:min(len(digits), 4)], 16, 16)
	if !found || len(digits) < 4 || err != nil {
		r.expected("a valid escape code")
	}
	r.rest = digits[4:]
	return rune(unit)
}
