package precise

import "math"

// quarterTurn is π/2, as the sum of three floats.
var quarterTurn = [...]float64{math.Pi / 2, 6.123233995736766036e-17, -1.497384904859169833e-33}

// isReducible reports whether quarterTurn has enough bits for an angle.
func isReducible(angle float64) bool { return angle != 0 && math.Abs(angle) < 1<<45 }

func sincos(angle float64) (sin, cos wide) {
	quarters, rest := math.Round(angle/quarterTurn[0]), of(angle)
	for _, part := range quarterTurn {
		rest = rest.minus(product(quarters, part))
	}
	square := rest.times(rest).negated()
	sin, cos = rest.times(series(square, 1, 23, 2)), series(square, 0, 22, 2)
	for range int64(quarters) & 3 {
		sin, cos = cos, sin.negated()
	}
	return sin, cos
}

// Sin is math.Sin.
func Sin(x float64) float64 {
	if !isReducible(x) {
		return math.Sin(x)
	}
	sin, _ := sincos(x)
	return sin.high
}

// Cos is math.Cos.
func Cos(x float64) float64 {
	if !isReducible(x) {
		return math.Cos(x)
	}
	_, cos := sincos(x)
	return cos.high
}

// Tan is math.Tan.
func Tan(x float64) float64 {
	if !isReducible(x) {
		return math.Tan(x)
	}
	sin, cos := sincos(x)
	return sin.over(cos).high
}

// angleOf improves math.Atan2 by the small angle that is left once the point has been turned back by it.
func angleOf(y, x wide) float64 {
	guess := math.Atan2(y.high, x.high)
	if !isOrdinary(y.high) || !isOrdinary(x.high) || math.Abs(guess) < 0x1p-60 { // So small an angle is the quotient.
		return guess
	}
	_, size := math.Frexp(max(math.Abs(x.high), math.Abs(y.high)))
	shrunk := func(a wide) wide { return wide{math.Ldexp(a.high, -size), math.Ldexp(a.low, -size)} }
	x, y = shrunk(x), shrunk(y)
	sin, cos := sincos(guess)
	return guess + y.times(cos).minus(x.times(sin)).high/x.times(cos).plus(y.times(sin)).high
}

// otherSide returns √(1 - x²).
func otherSide(x float64) wide {
	square := of(1).minus(product(x, x))
	root := math.Sqrt(square.high)
	if !isOrdinary(root) {
		return of(root)
	}
	return sum(root, square.minus(product(root, root)).high/(2*root))
}

// Atan2 is math.Atan2.
func Atan2(y, x float64) float64 { return angleOf(of(y), of(x)) }

// Atan is math.Atan.
func Atan(x float64) float64 { return Atan2(x, 1) }

// Asin is math.Asin.
func Asin(x float64) float64 { return angleOf(of(x), otherSide(x)) }

// Acos is math.Acos.
func Acos(x float64) float64 { return angleOf(otherSide(x), of(x)) }
