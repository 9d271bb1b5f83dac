package script

import (
	"strconv"

	lua "github.com/yuin/gopher-lua"
)

var (
	errReplyTooLarge = Limit("ERR script's reply exceeds maximum allowed size (8 MiB, and 1 MiB for a string)")
	errReplyTooDeep  = Limit("ERR script's reply has tables more than 32 deep")
)

// reply converts what the script has returned, as Redis does.
func (m *machine) reply(v value) {
	if t, is := v.(*table); is {
		if text, is := t.peek("err").(lua.LString); is {
			m.returned = m.failure(m.ownWords(string(text[:min(len(text), maxErrorText)])))
			return
		}
	}
	m.replyEnds = len(m.out) + maxReply
	m.addReply(v, 0)
}

func (m *machine) addHeader(kind byte, n int64) {
	m.out = append(strconv.AppendInt(append(m.out, kind), n, 10), "\r\n"...)
}

func (m *machine) checkReply(size int) {
	if m.scan(size); size > maxReplyString || len(m.out)+size > m.replyEnds {
		m.halt(errReplyTooLarge)
	}
}

func (m *machine) addBlob(kind byte, text string) {
	m.checkReply(len(text))
	m.addHeader(kind, int64(len(text)))
	m.out = append(append(m.out, text...), "\r\n"...)
}

// addLine blanks line breaks, which would end the reply early.
func (m *machine) addLine(kind byte, text string) {
	text = text[:min(len(text), maxErrorText)]
	m.checkReply(len(text))
	m.out = append(m.out, kind)
	for _, c := range []byte(text) {
		if c == '\r' || c == '\n' {
			c = ' '
		}
		m.out = append(m.out, c)
	}
	m.out = append(m.out, "\r\n"...)
}

func (m *machine) addReply(v value, depth int) {
	m.step(2)
	m.checkReply(0)
	switch v := v.(type) {
	case lua.LString:
		m.addBlob('$', string(v))
	case lua.LNumber:
		m.addHeader(':', truncate(float64(v)))
	case lua.LBool:
		if m.resp3 {
			m.addLine('#', v.String()[:1])
		} else if v {
			m.addHeader(':', 1)
		} else {
			m.addLine('_', "")
		}
	case *table:
		if depth == maxReplyDepth {
			m.halt(errReplyTooDeep)
		}
		if len(v.entries) == 0 || !m.addTagged(v, depth) {
			m.addList(v, depth)
		}
	default:
		m.addLine('_', "")
	}
}

// addList stops at the first nil.
func (m *machine) addList(t *table, depth int) {
	count := 0
	for count < len(t.array) && t.array[count] != lua.LNil {
		count++
	}
	m.addHeader('*', int64(count))
	for _, item := range t.array[:count] {
		m.addReply(item, depth+1)
	}
}

// addTagged reports whether the table stands for a reply other than an array.
func (m *machine) addTagged(t *table, depth int) bool {
	m.step(8)
	verbatim, _ := t.peek("verbatim_string").(*table)
	if text, is := t.peek("err").(lua.LString); is {
		m.addLine('-', string(text))
	} else if text, is := t.peek("ok").(lua.LString); is {
		m.addLine('+', string(text))
	} else if n, is := t.peek("double").(lua.LNumber); is {
		m.addLine(',', formatExactly(float64(n)))
	} else if digits, is := t.peek("big_number").(lua.LString); is {
		m.addLine('(', string(digits))
	} else if format, text := verbatim.peek("format"), verbatim.peek("string"); format.Type() == lua.LTString && text.Type() == lua.LTString {
		m.checkReply(len(text.String()))
		m.addBlob('=', (slice(format.String(), 1, 3) + "   ")[:3]+":"+text.String())
	} else if pairs, is := t.peek("map").(*table); is {
		m.addPairs('%', pairs, depth)
	} else if members, is := t.peek("set").(*table); is {
		m.addPairs('~', members, depth)
	} else {
		return false
	}
	return true
}

func (m *machine) addPairs(kind byte, t *table, depth int) {
	keys, _ := m.census(t)
	m.addHeader(kind, int64(keys))
	for key, v := range t.all(m) {
		if m.addReply(key, depth+1); kind == '%' {
			m.addReply(v, depth+1)
		}
	}
}
