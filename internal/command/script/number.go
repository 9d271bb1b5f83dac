package script

import (
	"errors"
	"math"
	"strconv"
	"strings"

	lua "github.com/yuin/gopher-lua"
)

const spaces = " \t\n\v\f\r"

// parseNumber reads what C's strtod does, with spaces around it.
func parseNumber(text string) (float64, bool) {
	text = strings.Trim(text, spaces)
	if text == "" || strings.Contains(text, "_") {
		return 0, false
	}
	digits := text
	if text[0] == '-' || text[0] == '+' {
		digits = text[1:]
	}
	if strings.EqualFold(digits, "nan") {
		return math.NaN(), true
	} else if len(digits) > 2 && digits[0] == '0' && digits[1]|0x20 == 'x' && !strings.ContainsAny(digits, "pP") {
		text += "p0"
	}
	n, err := strconv.ParseFloat(text, 64)
	return n, err == nil || errors.Is(err, strconv.ErrRange)
}

// parse is parseNumber, with its charge. Very long, large or small numbers may take arithmetic on hundreds of digits.
func (m *machine) parse(text string) (float64, bool) {
	const plainDigits, stepsForSlowPath = 18, 400
	m.step(2 + len(text)/2)
	n, ok := parseNumber(text)
	if size := math.Abs(n); ok && (size > 1e30 || size < 1e-30 && len(text) > 4) {
		m.step(stepsForSlowPath)
	} else if ok && len(text) > plainDigits {
		m.step(stepsForSlowPath / 10)
	}
	return n, ok
}

func (m *machine) toNumber(v value) (float64, bool) {
	switch v := v.(type) {
	case lua.LNumber:
		return float64(v), true
	case lua.LString:
		return m.parse(string(v))
	}
	return 0, false
}

// formatNumber is C's %.14g.
func formatNumber(n float64) string {
	if whole := int64(n); float64(whole) == n && whole != 0 && math.Abs(n) < 1e14 {
		return strconv.FormatInt(whole, 10)
	} else if name := nameOf(n); name != "" {
		return name
	}
	return strconv.FormatFloat(n, 'g', 14, 64)
}

// nameOf returns what C prints for a number that is not finite, or else "".
func nameOf(n float64) (name string) {
	if math.IsNaN(n) {
		name = "nan"
	} else if math.IsInf(n, 0) {
		name = "inf"
	}
	if name != "" && math.Signbit(n) {
		return "-" + name
	}
	return name
}

// formatExactly gives the fewest digits that read back as the same number, as Redis does for a command's argument or a reply.
func formatExactly(n float64) string {
	if math.IsNaN(n) {
		return "nan"
	} else if name := nameOf(n); name != "" {
		return name
	} else if n == math.Trunc(n) && math.Abs(n) <= 1<<62 {
		return strconv.FormatInt(int64(n), 10)
	}
	mantissa, power, _ := strings.Cut(strconv.FormatFloat(n, 'e', -1, 64), "e")
	exponent, _ := strconv.Atoi(power)
	digits := len(strings.TrimPrefix(strings.Replace(mantissa, ".", "", 1), "-"))
	last := exponent - digits + 1 // the power of ten of the last digit
	if 0 <= last && exponent < digits+7 || last < 0 && (last > -7 || max(exponent, -exponent) < 4) {
		return strconv.FormatFloat(n, 'f', -1, 64)
	}
	return mantissa + "e" + power[:1] + strings.TrimLeft(power[1:], "0")
}

// truncate is C's cast on amd64, so that every machine gives the same for a number out of range.
func truncate(n float64) int64 {
	if n >= -(1<<63) && n < 1<<63 {
		return int64(n)
	}
	return math.MinInt64
}

func truncateUnsigned(n float64) uint64 {
	if n >= 1<<63 {
		return uint64(truncate(n-(1<<63))) ^ 1<<63
	}
	return uint64(truncate(n))
}
