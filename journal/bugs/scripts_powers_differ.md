# A script's powers gave other levels and prices than Redis's

Scripts: `scripts_powers_differ`. **Fixed.**

- **Found by** independent testing of `07516e4a`, in its part `scripts`.
- **How it showed.** `math.floor(100 * 64^1.5)` was 51199.
- **Cause.** Go's `math.Pow` can be several units off in the last place, and its logarithms and angles one or more. C's library
  nearly always gives the nearest float.
- **Fix.** Package `script/precise` works with two floats for each number, and rounds once. It has `^`, `pow`, `exp`, `log`,
  `log10` and the angles. The operator is lowered to a call, since the interpreter folds constants with Go's function. cgo would
  end the static build, and the translations of musl to Go bring a whole C runtime with them.
- **Test.** `TestLevelsAndPricesComeOutAsInRedis`, `TestMathTreatsOddNumbersAsRedisDoes` and
  `TestMathAgreesWithRedisToTheLastPlace` in `internal/command/script`.
- **Cost.** A power takes 0.67 µs on a busy core (`BenchmarkPow`), and each of these functions is charged 8 more steps.
- **Left.** 1 to 6 of 2,000 random calls of each function differ from glibc 2.36 in the last bit. In the one that we worked out
  with 60 digits, `exp(log(742))`, it was glibc that missed the nearest float. A tester found 15 of 9,600
  whole powers apart from Valkey's. Against exact fractions, for bases 1 to 400 and exponents -20 to 100, ours was the nearest float
  in all 48,400, and glibc's missed it in 78. Half of those are ties, which IEEE 754 rounds to even: its `10^23` is not `1e23`.
  `TestWholePowersAreTheNearestFloat` pins ours. `sinh`, `cosh`, `tanh` and angles beyond 2^45 are
  still Go's.
