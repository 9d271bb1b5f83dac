package command

import (
	"math/big"
	"regexp"
	"strconv"
	"strings"
)

// Redis adds C's long doubles, so 0.1 + 0.2 gives 0.3 there, where a float64 gives 0.30000000000000004.
// These are that type's properties on x86. Picket gives the same digits on any machine.
const (
	floatPrecision = 64
	maxFloatExp    = 16384
	minFloatExp    = -16444
	maxFloatText   = 5<<10 - 1
	floatDecimals  = 17
)

// floatSyntax is what C's strtold takes, less infinities and NaN. The groups are the exponent.
var floatSyntax = regexp.MustCompile(`^[+-]?(?:(?:\d+\.?\d*|\.\d+)(?:e([+-]?\d+))?|0x(?:[\da-f]+\.?[\da-f]*|\.[\da-f]+)(?:p([+-]?\d+))?)$`)

func parseFloat(word []byte) (f *big.Float, ok bool) {
	if len(word) > maxFloatText {
		return nil, false
	}
	f, text := new(big.Float).SetPrec(floatPrecision), strings.ToLower(string(word))
	switch text {
	case "inf", "+inf", "-inf", "infinity", "+infinity", "-infinity":
		return f.SetInf(text[0] == '-'), true
	}
	groups := floatSyntax.FindStringSubmatch(text)
	if groups == nil {
		return nil, false
	}
	// No digits can bring a larger exponent back into range, and working it out could take any time.
	const farOut = 2 * maxFloatExp
	if exponent, _ := strconv.Atoi(groups[1] + groups[2]); exponent < -farOut || exponent > farOut {
		return nil, false
	}
	exact, ok := new(big.Rat).SetString(text)
	if !ok {
		return nil, false
	}
	exponent := f.SetRat(exact).MantExp(nil)
	return f, minFloatExp <= exponent && exponent <= maxFloatExp
}

// float parses an argument or a stored value, or else fails with err.
func (x *execution) float(text []byte, err error) *big.Float {
	if x.compute(min(len(text), maxFloatText) / 8); x.err == nil {
		f, ok := parseFloat(text)
		if f != nil { // A number of thousands of digits takes as long as hundreds of lookups, even if it is out of range.
			x.compute(1 + abs(f.MantExp(nil))/64)
		}
		if ok {
			return f
		}
	}
	x.fail(err)
	return new(big.Float)
}

func abs(n int) int { return max(n, -n) }

// sumOfFloats returns the sum's text.
func (x *execution) sumOfFloats(a, b *big.Float) []byte {
	sum := new(big.Float).SetPrec(floatPrecision)
	if a.IsInf() || b.IsInf() || sum.Add(a, b).MantExp(nil) > maxFloatExp {
		x.fail(errInfinite)
		return nil
	}
	if sum.MantExp(nil) < -4*floatDecimals { // It rounds to this. Working out its thousands of zeros would take milliseconds.
		return []byte("0")
	}
	text := strings.TrimSuffix(strings.TrimRight(sum.Text('f', floatDecimals), "0"), ".")
	if text == "-0" {
		text = "0"
	}
	return []byte(text)
}

func incrbyfloat(x *execution, c call) result {
	old, was := x.expect(c.key(), typeString), new(big.Float)
	if old.exists() {
		was = x.float(old.body, errNotFloat)
	}
	sum := x.sumOfFloats(was, x.float(c.args[1], errNotFloat))
	x.putString(c.key(), old, sum)
	return bulk(sum)
}

func hincrbyfloat(x *execution, c call) result {
	hash, was, amount := x.hash(c), new(big.Float), x.float(c.args[2], errNotFloat)
	if amount.IsInf() {
		x.fail(errInfiniteAmount)
	}
	if old, found := hash.probe(c.args[1]); found {
		was = x.float(old, errHashNotFloat)
	} else {
		hash.resize(1)
	}
	sum := x.sumOfFloats(was, amount)
	hash.put(c.args[1], sum)
	return bulk(sum)
}
