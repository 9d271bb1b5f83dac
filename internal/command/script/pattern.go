package script

import (
	"strings"

	lua "github.com/yuin/gopher-lua"
)

const (
	maxCaptures     = 32
	maxPatternDepth = 200
	noMatch         = -1
)

// matcher matches one of Lua's patterns by backtracking, and charges for each try.
type matcher struct {
	m                *machine
	subject, pattern string
	anchored         bool
	captures         []capture
	depth            int
}

type capture struct{ start, end int }

// These stand for a capture's end.
const (
	stillOpen    = -1
	positionOnly = -2
)

func (m *machine) newMatcher(mayAnchor bool) *matcher {
	r := &matcher{m: m, subject: m.checkString(1), pattern: m.checkString(2)}
	m.scan(len(r.pattern))
	r.pattern, _, _ = strings.Cut(r.pattern, "\x00") // In Lua 5.1 a zero ends a pattern.
	if mayAnchor {
		r.pattern, r.anchored = strings.CutPrefix(r.pattern, "^")
	}
	return r
}

// matchAt returns the end of a match that starts at the offset, or noMatch.
func (r *matcher) matchAt(offset int) int {
	r.captures, r.depth = r.captures[:0], 0
	return r.match(offset, r.pattern)
}

func (r *matcher) match(at int, pattern string) int {
	if r.depth++; r.depth > maxPatternDepth {
		r.m.overflow("pattern too complex")
	}
	end := r.matchItems(at, pattern)
	r.depth--
	return end
}

func (r *matcher) matchItems(at int, pattern string) int {
	for at != noMatch && pattern != "" {
		r.m.step(1)
		switch {
		case strings.HasPrefix(pattern, "()"):
			return r.open(capture{at, positionOnly}, pattern[2:])
		case pattern[0] == '(':
			return r.open(capture{at, stillOpen}, pattern[1:])
		case pattern[0] == ')':
			return r.close(at, pattern[1:])
		case pattern == "$" && at == len(r.subject):
			return at
		case pattern == "$":
			return noMatch
		case strings.HasPrefix(pattern, "%b"):
			at, pattern = r.balanced(at, pattern[2:])
		case strings.HasPrefix(pattern, "%f"):
			at, pattern = r.frontier(at, pattern[2:])
		case len(pattern) > 1 && pattern[0] == '%' && isDigit(pattern[1]):
			at, pattern = r.again(at, int(pattern[1])-'1'), pattern[2:]
		default:
			class, rest := r.cutClass(pattern)
			if rest != "" && strings.IndexByte("?*+-", rest[0]) >= 0 {
				return r.repeated(at, class, rest[0], rest[1:])
			} else if !r.holds(at, class) {
				return noMatch
			}
			at, pattern = at+1, rest
		}
	}
	return at
}

func (r *matcher) repeated(at int, class string, how byte, rest string) int {
	if how == '-' {
		for ; ; at++ {
			if end := r.match(at, rest); end != noMatch || !r.holds(at, class) {
				return end
			}
		}
	}
	fewest, most := 0, 0
	if how == '+' {
		fewest = 1
	}
	for (how != '?' || most == 0) && r.holds(at+most, class) {
		most++
	}
	for count := most; count >= fewest; count-- {
		if end := r.match(at+count, rest); end != noMatch {
			return end
		}
	}
	return noMatch
}

func (r *matcher) open(c capture, rest string) int {
	if len(r.captures) == maxCaptures {
		r.m.overflow("too many captures")
	}
	r.captures = append(r.captures, c)
	end := r.match(c.start, rest)
	if end == noMatch {
		r.captures = r.captures[:len(r.captures)-1]
	}
	return end
}

func (r *matcher) close(at int, rest string) int {
	i := len(r.captures) - 1
	for i >= 0 && r.captures[i].end != stillOpen {
		i--
	}
	if i < 0 {
		r.m.fail("invalid pattern capture")
	}
	r.captures[i].end = at
	end := r.match(at, rest)
	if end == noMatch {
		r.captures[i].end = stillOpen
	}
	return end
}

// again matches the text of an earlier capture.
func (r *matcher) again(at, i int) int {
	if i < 0 || i >= len(r.captures) || r.captures[i].end == stillOpen {
		r.m.fail("invalid capture index")
	}
	if c := r.captures[i]; c.end != positionOnly {
		if r.m.scan(c.end - c.start); strings.HasPrefix(r.subject[at:], r.subject[c.start:c.end]) {
			return at + c.end - c.start
		}
	}
	return noMatch
}

func (r *matcher) balanced(at int, pattern string) (end int, rest string) {
	if len(pattern) < 2 {
		r.m.fail("unbalanced pattern")
	}
	if at == len(r.subject) || r.subject[at] != pattern[0] {
		return noMatch, ""
	}
	depth := 1
	for end = at + 1; end < len(r.subject) && depth > 0; end++ {
		if r.subject[end] == pattern[1] {
			depth--
		} else if r.subject[end] == pattern[0] {
			depth++
		}
	}
	if r.m.crawl(end - at); depth > 0 {
		return noMatch, ""
	}
	return end, pattern[2:]
}

func (r *matcher) frontier(at int, pattern string) (end int, rest string) {
	if !strings.HasPrefix(pattern, "[") {
		r.m.fail("missing '[' after '%%f' in pattern")
	}
	set, rest := r.cutClass(pattern)
	var before, after byte
	if at > 0 {
		before = r.subject[at-1]
	}
	if at < len(r.subject) {
		after = r.subject[at]
	}
	if inSet(before, set) || !inSet(after, set) {
		return noMatch, ""
	}
	return at, rest
}

// cutClass takes what matches one character off the front.
func (r *matcher) cutClass(pattern string) (class, rest string) {
	size := 1
	switch pattern[0] {
	case '%':
		if size = 2; len(pattern) < 2 {
			r.m.fail("malformed pattern (ends with '%%')")
		}
	case '[':
		if strings.HasPrefix(pattern, "[^") {
			size++
		}
		for first := true; first || size >= len(pattern) || pattern[size] != ']'; first = false {
			if size >= len(pattern) {
				r.m.crawl(size)
				r.m.fail("malformed pattern (missing ']')")
			} else if pattern[size] == '%' {
				size++
			}
			size++
		}
		size++
		r.m.crawl(size)
	}
	return pattern[:size], pattern[size:]
}

// holds reports whether the subject has a character of the class at the offset.
func (r *matcher) holds(at int, class string) bool {
	if r.m.step(1 + len(class)/8); at >= len(r.subject) {
		return false
	}
	switch c := r.subject[at]; class[0] {
	case '.':
		return true
	case '%':
		return inClass(c, class[1])
	case '[':
		return inSet(c, class)
	default:
		return c == class[0]
	}
}

func inSet(c byte, set string) bool {
	items, negated := strings.CutPrefix(set[1:len(set)-1], "^")
	for found := false; items != ""; {
		switch {
		case items[0] == '%' && len(items) > 1:
			found, items = inClass(c, items[1]), items[2:]
		case len(items) > 2 && items[1] == '-':
			found, items = items[0] <= c && c <= items[2], items[3:]
		default:
			found, items = c == items[0], items[1:]
		}
		if found {
			return !negated
		}
	}
	return negated
}

func isDigit(c byte) bool  { return '0' <= c && c <= '9' }
func isLetter(c byte) bool { return 'a' <= c|0x20 && c|0x20 <= 'z' }

func inClass(c, letter byte) bool {
	if !isLetter(letter) {
		return c == letter
	}
	var in bool
	switch letter | 0x20 {
	case 'a':
		in = isLetter(c)
	case 'c':
		in = c < ' ' || c == 0x7f
	case 'd':
		in = isDigit(c)
	case 'l':
		in = 'a' <= c && c <= 'z'
	case 'p':
		in = ' ' < c && c < 0x7f && !isLetter(c) && !isDigit(c)
	case 's':
		in = c == ' ' || '\t' <= c && c <= '\r'
	case 'u':
		in = 'A' <= c && c <= 'Z'
	case 'w':
		in = isLetter(c) || isDigit(c)
	case 'x':
		in = isDigit(c) || 'a' <= c|0x20 && c|0x20 <= 'f'
	case 'z':
		in = c == 0
	default:
		return c == letter
	}
	return in == (letter >= 'a')
}

// captured returns a capture of a match. If the pattern has none, the whole match is its first.
func (r *matcher) captured(i int, whole capture) value {
	c := whole
	if i < len(r.captures) {
		c = r.captures[i]
	} else if i > 0 {
		r.m.fail("invalid capture index")
	}
	switch c.end {
	case stillOpen:
		r.m.fail("unfinished capture")
	case positionOnly:
		return lua.LNumber(c.start + 1)
	}
	r.m.allocate(stringOverhead)
	return lua.LString(r.subject[c.start:c.end])
}

func (r *matcher) pushCaptures(atLeast int, whole capture) int {
	count := max(len(r.captures), atLeast)
	for i := range count {
		r.m.push(r.captured(i, whole))
	}
	return count
}

// next returns the first match at or after the offset.
func (r *matcher) next(offset int) (whole capture, found bool) {
	for ; offset <= len(r.subject); offset++ {
		if end := r.matchAt(offset); end != noMatch {
			return capture{offset, end}, true
		} else if r.anchored {
			break
		}
	}
	return whole, false
}

// search is string.find, which gives positions, or string.match.
func (m *machine) search(positions bool) int {
	r, pattern := m.newMatcher(true), m.checkString(2)
	offset := min(max(fromStart(m.optionalInt(3, 1), r.subject)-1, 0), len(r.subject))
	if positions && (lua.LVAsBool(m.arg(4)) || !r.anchored && !strings.ContainsAny(r.pattern, "^$*+?.([%-")) {
		return m.findPlain(r.subject, pattern, offset)
	}
	whole, found := r.next(offset)
	if !found {
		return m.push(lua.LNil)
	} else if positions {
		return m.pushInt(whole.start+1) + m.pushInt(whole.end) + r.pushCaptures(0, whole)
	}
	return r.pushCaptures(1, whole)
}

// findPlain charges for each place that starts like the text, since strings.Index can take the product of the lengths.
func (m *machine) findPlain(subject, text string, offset int) int {
	for ; len(subject)-offset >= len(text); offset++ {
		if m.scan(len(text)); strings.HasPrefix(subject[offset:], text) {
			return m.pushInt(offset+1) + m.pushInt(offset+len(text))
		}
		skipped := strings.IndexByte(subject[offset+1:], text[0])
		if skipped < 0 {
			skipped = len(subject) - offset
		}
		m.scan(skipped)
		offset += skipped
	}
	return m.push(lua.LNil)
}

func (m *machine) gmatch() int {
	const iteratorSize = 256
	m.allocate(iteratorSize + maxCaptures*slotSize)
	r, offset := m.newMatcher(false), 0
	return m.push(m.function("gmatch", func(*machine) int {
		whole, found := r.next(offset)
		if !found {
			return 0
		}
		offset = max(whole.end, whole.start+1)
		return r.pushCaptures(1, whole)
	}))
}

func (m *machine) gsub() int {
	r, replacement := m.newMatcher(true), m.arg(3)
	most := m.optionalInt(4, len(r.subject)+1)
	if kind := replacement.Type(); !isText(replacement) && kind != lua.LTTable && kind != lua.LTFunction {
		m.badArgument(3, "string/function/table expected")
	}
	b, count, copied := buffer{m: m}, 0, 0
	for offset := 0; count < most && (count == 0 || !r.anchored); count++ {
		whole, found := r.next(offset)
		if !found {
			break
		}
		b.add(r.subject[copied:whole.start])
		r.replace(&b, replacement, whole)
		offset, copied = max(whole.end, whole.start+1), whole.end
	}
	b.add(r.subject[copied:])
	return m.pushString(b.String()) + m.pushInt(count)
}

func (r *matcher) replace(b *buffer, replacement value, whole capture) {
	m := r.m
	m.step(2)
	if template, ok := m.toText(replacement); ok {
		r.expand(b, template, whole)
		return
	}
	var result value
	if replacement.Type() == lua.LTTable {
		result = m.index(replacement, r.captured(0, whole))
	} else {
		m.push(replacement)
		m.state.Call(r.pushCaptures(1, whole), 1)
		result = m.arg(-1)
		m.state.Pop(1)
	}
	text, ok := m.toText(result)
	if lua.LVIsFalse(result) {
		text = r.subject[whole.start:whole.end]
	} else if !ok {
		m.fail("invalid replacement value (a %s)", result.Type())
	}
	b.add(text)
}

func (r *matcher) expand(b *buffer, template string, whole capture) {
	r.m.crawl(len(template))
	for i := 0; i < len(template); i++ {
		if template[i] != '%' {
			b.addByte(template[i])
			continue
		}
		switch i++; {
		case i == len(template):
			b.addByte(0)
		case template[i] == '0':
			b.add(r.subject[whole.start:whole.end])
		case isDigit(template[i]):
			text, _ := r.m.toText(r.captured(int(template[i]-'1'), whole))
			b.add(text)
		default:
			b.addByte(template[i])
		}
	}
}
