package script_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"

	"github.com/tallow-arcade/picket/internal/command/script"
)

func TestLargeSeedsDrawAsInRedis(t *testing.T) {
	r, random := startRedis(t), rand.New(rand.NewPCG(1, 2))
	for range 200 {
		seed := int64(random.Uint64()) >> random.IntN(24)
		r.compare(t, fmt.Sprintf("math.randomseed(%d) return S(math.random(100), math.random(1000000))", seed))
	}
}

func TestLevelsAndPricesComeOutAsInRedis(t *testing.T) {
	r := startRedis(t)
	for _, formula := range []string{
		"math.floor(n ^ (1/3))", "math.floor(100 * n ^ 1.5)", "math.ceil(math.pow(n, 0.75))", "math.floor(15 * 1.15 ^ (n % 200))",
		"math.floor(100 * 64 ^ 1.5)", "math.floor(100 * tostring(n) ^ 1.25)", "(-n) ^ (n % 5)", "2 ^ -n",
		"math.floor(math.log(n) / math.log(2))", "math.floor(math.log(n) / math.log(3))",
		"math.floor(math.log10(10 ^ (n % 300)))", "math.floor(100 * math.sin(math.rad(n)))", "math.floor(100 * math.cos(math.rad(n)))",
		"math.floor(math.tan(math.rad(n)))", "math.floor(math.deg(math.acos(n / 1000)))", "math.floor(math.deg(math.asin(n / 1000)))",
	} {
		r.compare(t, "local all = {} for n = 1, 1000 do all[n] = string.format('%.17g', "+formula+") end return redis.sha1hex(table.concat(all, ' '))")
	}
}

func TestMathTreatsOddNumbersAsRedisDoes(t *testing.T) {
	r, odd := startRedis(t), strings.Fields("0 1 -1 2 -2 3 -3 0.5 -0.5 1e308 -1e308 1e-308 5e-324 1e19 709.7 -745 math.huge -math.huge 0/0")
	for _, x := range odd {
		for name := range strings.FieldsSeq("exp log log10 asin acos atan") {
			r.compare(t, fmt.Sprintf("return S(math.%s(%s))", name, x))
		}
		for _, y := range odd {
			r.compare(t, fmt.Sprintf("return S((%s) ^ (%s), math.atan2(%[1]s, %[2]s))", x, y))
		}
	}
}

// C's library misses the nearest float about once in a thousand times, and by one place.
func TestMathAgreesWithRedisToTheLastPlace(t *testing.T) {
	const samples, mostApart = 2000, 20
	r, random := startRedis(t), rand.New(rand.NewPCG(3, 4))
	number := func(reply string) float64 {
		n, err := strconv.ParseFloat(strings.Fields(reply)[1], 64)
		if err != nil {
			t.Fatal(reply)
		}
		return n
	}
	for _, call := range []string{
		"math.abs(100 * x) ^ (20 * y)", "math.pow(1 + x / 1000, 100000 * y)", "math.exp(700 * x * y)", "math.log(math.abs(x / y))",
		"math.sin(x / y)", "math.cos(1e9 * x)", "math.tan(x / y)", "math.asin(x)", "math.acos(x)", "math.atan(x / y)", "math.atan2(x, y)",
	} {
		apart := 0
		for range samples {
			source := fmt.Sprintf("local x, y = %v, %v return string.format('%%.17g', %s)", 2*random.Float64()-1, 2*random.Float64()-1, call)
			got, want := number(script.Evaluate(r, source)), number(string(r.resp2.do([][]byte{[]byte("EVAL"), []byte(source), []byte("0")})))
			if got != want {
				apart++
			}
			if math.Nextafter(got, want) != want {
				t.Fatalf("%s gives %v, want %v", source, got, want)
			}
		}
		if t.Logf("%s: %d of %d differ", call, apart, samples); apart > mostApart {
			t.Fail()
		}
	}
}
