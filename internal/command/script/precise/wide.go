package precise

import "math"

// wide is a number of about 106 bits: the sum of two floats, of which high is the nearest to it.
//
// Every product is converted or goes through math.FMA, since Go may otherwise fuse it with a sum on some machines only.
type wide struct{ high, low float64 }

func of(x float64) wide { return wide{high: x} }

// sum is exact.
func sum(a, b float64) wide {
	high := a + b
	fromB := high - a
	return wide{high, (a - (high - fromB)) + (b - fromB)}
}

// product is exact, unless it overflows or underflows.
func product(a, b float64) wide {
	high := float64(a * b)
	return wide{high, math.FMA(a, b, -high)}
}

func (a wide) negated() wide { return wide{-a.high, -a.low} }

func (a wide) plus(b wide) wide {
	highs, lows := sum(a.high, b.high), sum(a.low, b.low)
	most := sum(highs.high, highs.low+lows.high)
	return sum(most.high, most.low+lows.low)
}

func (a wide) minus(b wide) wide { return a.plus(b.negated()) }

func (a wide) times(b wide) wide {
	most := product(a.high, b.high)
	return sum(most.high, math.FMA(a.high, b.low, math.FMA(a.low, b.high, most.low)))
}

func (a wide) over(b wide) wide {
	most := a.high / b.high
	return sum(most, a.minus(b.times(of(most))).high/b.high)
}

// inverseFactorials has 1/n! at n.
var inverseFactorials = func() (table [24]wide) {
	table[0] = of(1)
	for n := 1; n < len(table); n++ {
		table[n] = table[n-1].over(of(float64(n)))
	}
	return table
}()

// series returns 1/first! + x/(first+stride)! + x²/(first+2·stride)! and so on, up to the term with last!.
func series(x wide, first, last, stride int) wide {
	total := inverseFactorials[last]
	for n := last - stride; n >= first; n -= stride {
		total = total.times(x).plus(inverseFactorials[n])
	}
	return total
}
