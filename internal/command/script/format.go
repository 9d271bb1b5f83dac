package script

import (
	"fmt"
	"math"
	"strconv"
	"strings"
)

// conversion is one of string.format's, as in C's printf.
type conversion struct {
	flags     string
	width     int
	precision int // or -1
	verb      byte
}

func (m *machine) format() int {
	rest, b := m.checkString(1), buffer{m: m}
	for arg := 1; ; {
		literal, after, found := strings.Cut(rest, "%")
		b.add(literal)
		if m.step(4); !found {
			return m.pushString(b.String())
		} else if strings.HasPrefix(after, "%") {
			b.addByte('%')
			rest = after[1:]
			continue
		}
		if arg++; arg > m.top() {
			m.badArgument(arg, "no value")
		}
		var c conversion
		c, rest = m.cutConversion(after)
		m.convert(&b, c, arg)
	}
}

func (m *machine) cutConversion(text string) (c conversion, rest string) {
	rest = strings.TrimLeft(text[:min(len(text), 6)], "-+ #0")
	c.flags = text[:min(len(text), 6)-len(rest)]
	if rest = text[len(c.flags):]; len(c.flags) > 5 {
		m.fail("invalid format (repeated flags)")
	}
	number := func() (n int) {
		for digits := 0; rest != "" && isDigit(rest[0]); digits++ {
			if digits == 2 {
				m.fail("invalid format (width or precision too long)")
			}
			n, rest = 10*n+int(rest[0]-'0'), rest[1:]
		}
		return n
	}
	c.width, c.precision = number(), -1
	if strings.HasPrefix(rest, ".") {
		rest = rest[1:]
		c.precision = number()
	}
	if rest == "" {
		m.fail("invalid option '%%' to 'format'")
	}
	c.verb = rest[0]
	return c, rest[1:]
}

func (c conversion) has(flag string) bool { return strings.Contains(c.flags, flag) }

func (c conversion) sign(negative bool) string {
	switch {
	case negative:
		return "-"
	case c.has("+"):
		return "+"
	case c.has(" "):
		return " "
	}
	return ""
}

func (m *machine) convert(b *buffer, c conversion, arg int) {
	switch c.verb {
	case 'c':
		c.pad(b, "", string([]byte{byte(m.checkInt(arg))}), false)
	case 'd', 'i':
		n := truncate(m.checkNumber(arg))
		c.addInteger(b, c.sign(n < 0), strings.TrimPrefix(strconv.FormatInt(n, 10), "-"))
	case 'o', 'u', 'x', 'X':
		c.addUnsigned(b, truncateUnsigned(m.checkNumber(arg)))
	case 'e', 'E', 'f', 'g', 'G':
		c.addFloat(b, m.checkNumber(arg))
	case 'q':
		quote(b, m.checkString(arg))
	case 's':
		s := m.checkString(arg)
		if c.precision >= 0 {
			s = s[:min(len(s), c.precision)]
		}
		if len(s) < 100 { // Lua hands those to C, where a zero ends them.
			s, _, _ = strings.Cut(s, "\x00")
		}
		c.pad(b, "", s, false)
	default:
		m.fail("invalid option '%%%c' to 'format'", c.verb)
	}
}

func (c conversion) pad(b *buffer, prefix, body string, mayUseZeros bool) {
	switch room := max(c.width-len(prefix)-len(body), 0); {
	case c.has("-"):
		b.add(prefix)
		b.add(body)
		b.add(strings.Repeat(" ", room))
	case c.has("0") && mayUseZeros:
		b.add(prefix + strings.Repeat("0", room))
		b.add(body)
	default:
		b.add(strings.Repeat(" ", room) + prefix)
		b.add(body)
	}
}

func (c conversion) addInteger(b *buffer, prefix, digits string) {
	if c.precision == 0 && digits == "0" {
		digits = ""
	}
	c.pad(b, prefix, strings.Repeat("0", max(c.precision-len(digits), 0))+digits, c.precision < 0)
}

func (c conversion) addUnsigned(b *buffer, n uint64) {
	prefix, digits := "", strconv.FormatUint(n, 10)
	if c.verb != 'u' {
		digits = fmt.Sprintf("%"+string(c.verb), n)
	}
	if c.has("#") && n != 0 && c.verb == 'o' {
		digits = "0" + digits
	} else if c.has("#") && n != 0 && c.verb != 'u' {
		prefix = "0" + string(c.verb)
	}
	c.addInteger(b, prefix, digits)
}

func (c conversion) addFloat(b *buffer, n float64) {
	sign, precision := c.sign(math.Signbit(n)), c.precision
	if name := nameOf(math.Abs(n)); name != "" {
		if c.verb < 'a' {
			name = strings.ToUpper(name)
		}
		c.pad(b, sign, name, false)
		return
	}
	if precision < 0 {
		precision = 6
	}
	_, exponent := math.Frexp(n)
	b.m.step(8 + precision + max(exponent, -exponent)) // The digits of a very large or small number are slow to work out.
	format := "%.*"
	if c.has("#") {
		format = "%#.*"
	}
	c.pad(b, sign, fmt.Sprintf(format+string(c.verb), precision, math.Abs(n)), true)
}

func quote(b *buffer, s string) {
	b.m.crawl(len(s))
	b.addByte('"')
	for i := range len(s) {
		switch c := s[i]; c {
		case '"', '\\', '\n':
			b.addByte('\\')
			b.addByte(c)
		case '\r':
			b.add(`\r`)
		case 0:
			b.add(`\000`)
		default:
			b.addByte(c)
		}
	}
	b.addByte('"')
}
