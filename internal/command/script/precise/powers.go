// Package precise has the functions of package math that can be off there by a unit or more in the last place.
//
// Scripts round such results down to levels and prices, so 64^1.5 must be 512 and not just below it. C's library, and so Redis,
// nearly always gives the float that is nearest to the true value. These functions work with twice the bits, and round once.
package precise

import (
	"math"
	"math/bits"
)

var (
	ln2  = wide{math.Ln2, 2.319046813846299558e-17}
	ln10 = wide{math.Ln10, -2.170756223382249351e-16}
)

// isOrdinary reports whether x is finite and not zero. Package math is exact for all other numbers.
func isOrdinary(x float64) bool { return x != 0 && math.Abs(x) <= math.MaxFloat64 }

// expm1 returns e^x - 1, for x within ±ln 2 / 2.
func expm1(x wide) wide { return x.times(series(x, 1, 20, 1)) }

func exp(x wide) float64 {
	const beyondRange = 750
	if !(math.Abs(x.high) < beyondRange) {
		return math.Exp(x.high)
	}
	doublings := math.Round(x.high / math.Ln2)
	return math.Ldexp(expm1(x.minus(ln2.times(of(doublings)))).plus(of(1)).high, int(doublings))
}

// log is for an ordinary x above 0. It improves math.Log by a step of Newton's method.
func log(x float64) wide {
	fraction, doublings := math.Frexp(x)
	if fraction < math.Sqrt2/2 {
		fraction, doublings = 2*fraction, doublings-1
	}
	guess := math.Log(fraction)
	correction := of(fraction-1).minus(expm1(of(guess))).high / fraction
	return ln2.times(of(float64(doublings))).plus(sum(guess, correction))
}

// Exp is math.Exp.
func Exp(x float64) float64 { return exp(of(x)) }

// Log is math.Log.
func Log(x float64) float64 {
	if x < 0 || !isOrdinary(x) {
		return math.Log(x)
	}
	return log(x).high
}

// Log10 is math.Log10.
func Log10(x float64) float64 {
	if x < 0 || !isOrdinary(x) {
		return math.Log10(x)
	}
	return log(x).over(ln10).high
}

// Pow is math.Pow.
func Pow(x, y float64) float64 {
	switch rough := math.Abs(math.Pow(x, y)); {
	case y == math.Trunc(y) && 1 <= y && y <= 64 && 0x1p-900 < rough && rough < 0x1p900:
		return wholePower(x, int(y))
	case !isOrdinary(x) || !isOrdinary(y) || math.Abs(y) >= 1<<64 || x < 0 && y != math.Trunc(y):
		return math.Pow(x, y)
	case x < 0 && y/2 != math.Trunc(y/2):
		return -Pow(-x, y)
	}
	return exp(log(math.Abs(x)).times(of(y)))
}

// wholePower multiplies. Such a power is often halfway between two floats, and only an exact product can tell.
func wholePower(x float64, exponent int) float64 {
	power := of(x)
	for bit := bits.Len(uint(exponent)) - 2; bit >= 0; bit-- {
		power = power.times(power)
		if exponent>>bit&1 == 1 {
			power = power.times(of(x))
		}
	}
	return power.high
}
