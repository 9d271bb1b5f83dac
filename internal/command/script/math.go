package script

import (
	"fmt"
	"math"
	"math/bits"
	"math/rand/v2"

	lua "github.com/yuin/gopher-lua"

	"github.com/tallow-arcade/picket/internal/command/script/precise"
)

var mathConstants = map[string]value{"pi": lua.LNumber(math.Pi), "huge": lua.LNumber(math.Inf(1))}

var mathLibrary = map[string]builtin{
	"abs": unary(math.Abs), "ceil": unary(math.Ceil), "floor": unary(math.Floor), "sqrt": unary(math.Sqrt),
	"acos": costly(unary(precise.Acos)), "asin": costly(unary(precise.Asin)),
	"atan": costly(unary(precise.Atan)), "atan2": costly(dyadic(precise.Atan2)),
	"cos": costly(unary(precise.Cos)), "sin": costly(unary(precise.Sin)), "tan": costly(unary(precise.Tan)),
	"cosh": unary(math.Cosh), "sinh": unary(math.Sinh), "tanh": unary(math.Tanh),
	"exp": costly(unary(precise.Exp)), "log": costly(unary(precise.Log)),
	"log10": costly(unary(precise.Log10)), "pow": costly(dyadic(precise.Pow)),
	"deg":   unary(func(x float64) float64 { return x / (math.Pi / 180) }),
	"rad":   unary(func(x float64) float64 { return x * (math.Pi / 180) }),
	"ldexp": func(m *machine) int { return m.pushNumber(math.Ldexp(m.checkNumber(1), int(m.checkCInt(2)))) },
	"fmod":  (*machine).remainder, "mod": (*machine).remainder,
	"max": extreme(func(a, b float64) bool { return a > b }),
	"min": extreme(func(a, b float64) bool { return a < b }),
	"frexp": func(m *machine) int {
		fraction, exponent := math.Frexp(m.checkNumber(1))
		return m.pushNumber(fraction) + m.pushInt(exponent)
	},
	"modf": func(m *machine) int {
		whole, fraction := math.Modf(m.checkNumber(1))
		if math.IsInf(whole, 0) {
			fraction = math.Copysign(0, whole)
		}
		return m.pushNumber(whole) + m.pushNumber(fraction)
	},
	"random": (*machine).draw,
	"randomseed": func(m *machine) int {
		m.random = generator{seeded: true, state: uint64(uint32(m.checkCInt(1)))<<16 | 0x330e}
		return 0
	},
}

func unary(f func(float64) float64) builtin {
	return func(m *machine) int { return m.pushNumber(f(m.checkNumber(1))) }
}

func dyadic(f func(a, b float64) float64) builtin {
	return func(m *machine) int { return m.pushNumber(f(m.checkNumber(1), m.checkNumber(2))) }
}

// costly charges for a function of package precise.
func costly(run builtin) builtin {
	return func(m *machine) int {
		m.step(8)
		return run(m)
	}
}

func extreme(beats func(a, b float64) bool) builtin {
	return func(m *machine) int {
		best := m.checkNumber(1)
		for i, last := 2, m.count(); i <= last; i++ {
			if n := m.checkNumber(i); beats(n, best) {
				best = n
			}
		}
		return m.pushNumber(best)
	}
}

func (m *machine) remainder() int {
	a, b := m.checkNumber(1), m.checkNumber(2)
	_, high := math.Frexp(a)
	_, low := math.Frexp(b)
	m.step(max(high-low, 0)) // It takes a round for each bit between them.
	return m.pushNumber(math.Mod(a, b))
}

// generator goes by the Invocation's seed until a script gives its own. It is then POSIX's lrand48, and gives the numbers that Redis would.
type generator struct {
	unseeded rand.PCG
	seeded   bool
	state    uint64
}

func (g *generator) fraction() float64 {
	if !g.seeded {
		return rand.New(&g.unseeded).Float64()
	}
	g.state = (g.state*0x5deece66d + 0xb) & (1<<48 - 1)
	return float64(g.state>>17%math.MaxInt32) / math.MaxInt32
}

func (m *machine) draw() int {
	fraction, low := m.random.fraction(), 1
	switch m.top() {
	case 0:
		return m.pushNumber(fraction)
	case 1:
	case 2:
		low = m.checkInt(1)
	default:
		m.fail("wrong number of arguments")
	}
	high := m.checkInt(m.top())
	if low > high {
		m.badArgument(m.top(), "interval is empty")
	}
	return m.pushNumber(math.Floor(fraction*float64(high-low+1)) + float64(low))
}

var bitLibrary = map[string]builtin{
	"tobit":   func(m *machine) int { return m.pushBits(m.checkBits(1)) },
	"bnot":    func(m *machine) int { return m.pushBits(^m.checkBits(1)) },
	"bswap":   func(m *machine) int { return m.pushBits(bits.ReverseBytes32(m.checkBits(1))) },
	"band":    fold(func(a, b uint32) uint32 { return a & b }),
	"bor":     fold(func(a, b uint32) uint32 { return a | b }),
	"bxor":    fold(func(a, b uint32) uint32 { return a ^ b }),
	"lshift":  shift(func(a uint32, by int) uint32 { return a << by }),
	"rshift":  shift(func(a uint32, by int) uint32 { return a >> by }),
	"arshift": shift(func(a uint32, by int) uint32 { return uint32(int32(a) >> by) }),
	"rol":     shift(bits.RotateLeft32),
	"ror":     shift(func(a uint32, by int) uint32 { return bits.RotateLeft32(a, -by) }),
	"tohex":   (*machine).toHex,
}

// checkBits rounds a number, and takes its lowest 32 bits. The sum puts them at the end of the mantissa.
func (m *machine) checkBits(i int) uint32 {
	return uint32(math.Float64bits(m.checkNumber(i) + (1<<52 + 1<<51)))
}

func (m *machine) pushBits(b uint32) int { return m.pushInt(int(int32(b))) }

func fold(combine func(a, b uint32) uint32) builtin {
	return func(m *machine) int {
		result := m.checkBits(1)
		for i, last := 2, m.count(); i <= last; i++ {
			result = combine(result, m.checkBits(i))
		}
		return m.pushBits(result)
	}
}

func shift(move func(a uint32, by int) uint32) builtin {
	return func(m *machine) int { return m.pushBits(move(m.checkBits(1), int(m.checkBits(2)&31))) }
}

func (m *machine) toHex() int {
	format, digits := "%08x", 8
	if m.top() > 1 {
		digits = int(int32(m.checkBits(2)))
	}
	if digits < 0 {
		format, digits = "%08X", -digits
	}
	m.step(4)
	return m.pushString(fmt.Sprintf(format, m.checkBits(1))[8-min(digits, 8):])
}
