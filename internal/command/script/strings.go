package script

import (
	"slices"
	"strings"
)

var stringLibrary = map[string]builtin{
	"byte":    (*machine).bytesOf,
	"char":    (*machine).char,
	"find":    func(m *machine) int { return m.search(true) },
	"format":  (*machine).format,
	"gfind":   (*machine).gmatch,
	"gmatch":  (*machine).gmatch,
	"gsub":    (*machine).gsub,
	"len":     func(m *machine) int { return m.pushInt(len(m.checkString(1))) },
	"lower":   rewrite(func(text []byte) { flipCase(text, 'A', 'Z') }),
	"match":   func(m *machine) int { return m.search(false) },
	"rep":     (*machine).repeat,
	"reverse": rewrite(slices.Reverse),
	"sub": func(m *machine) int {
		return m.pushString(slice(m.checkString(1), m.checkInt(2), m.optionalInt(3, -1)))
	},
	"upper": rewrite(func(text []byte) { flipCase(text, 'a', 'z') }),
}

// fromStart turns a position that may count from the end into one that counts from 1.
func fromStart(position int, s string) int {
	if position < 0 {
		return max(position+len(s)+1, 0)
	}
	return position
}

func slice(s string, first, last int) string {
	first, last = max(fromStart(first, s), 1), min(fromStart(last, s), len(s))
	if first > last {
		return ""
	}
	return s[first-1 : last]
}

func (m *machine) bytesOf() int {
	s := m.checkString(1)
	first := fromStart(m.optionalInt(2, 1), s)
	s = slice(s, first, m.optionalInt(3, first))
	m.checkResults(len(s), "stack overflow (string slice too long)")
	for i := range len(s) {
		m.pushInt(int(s[i]))
	}
	return len(s)
}

func (m *machine) char() int {
	b := buffer{m: m}
	for i := range m.count() {
		code := m.checkInt(i + 1)
		if code < 0 || code > 255 {
			m.badArgument(i+1, "invalid value")
		}
		b.addByte(byte(code))
	}
	return m.pushString(b.String())
}

func rewrite(edit func([]byte)) builtin {
	return func(m *machine) int {
		b := buffer{m: m}
		b.add(m.checkString(1))
		edit(b.bytes)
		return m.pushString(b.String())
	}
}

func flipCase(text []byte, first, last byte) {
	for i, c := range text {
		if first <= c && c <= last {
			text[i] ^= 'a' - 'A'
		}
	}
}

func (m *machine) repeat() int {
	s, times := m.checkString(1), max(m.checkInt(2), 0)
	m.allocate(len(s) * min(times, MaxMemory+1))
	return m.pushString(strings.Repeat(s, times))
}
