package script_test

import (
	"fmt"
	"strings"
	"testing"
)

// numbered joins the pattern for 1 to n, each in place of every #.
func numbered(n int, pattern, between string) string {
	parts := make([]string, n)
	for i := range parts {
		parts[i] = strings.ReplaceAll(pattern, "#", fmt.Sprint(i+1))
	}
	return strings.Join(parts, between)
}

func TestLongListsRunAsInRedis(t *testing.T) {
	r := startRedis(t)
	for _, n := range []int{99, 100, 101, 111, 112, 113, 230} {
		list := numbered(n, "#", ",")
		for _, source := range []string{
			"return select('#', " + list + ")",
			"return S(" + list + ", nil, nil)",
			"return S(nil, " + list + ", unpack({}))",
			"local function f(...) return " + list + ", ... end return S(f(nil, 'a', nil))",
			"local n = 0 local function f() n = n + 1 return n, 0 end return S(" + numbered(n, "f()", ",") + ")",
			"local function f(n) if n == 0 then return 0 end return #S(n, " + list + ", f(n - 1), n) end return f(3)",
			"return ('%d'):rep(90):format(" + list + ")",
			"local a, b = " + list + " a, b = b, a, " + list + " return S(a, b)",
			"return redis.call('SADD', 's', " + list + ")",
			numbered(80, "local v# = #", " ") + " return " + numbered(min(n, 150), "#", " .. "),
		} {
			if !r.compare(t, source) {
				t.Errorf("Redis fails at %.60s", source)
			}
		}
	}
}

func TestLongChainsOfElseifRunAsInRedis(t *testing.T) {
	r := startRedis(t)
	for _, n := range []int{31, 32, 33, 64, 65, 500, 3000} {
		for _, last := range []string{"", "else log[#log + 1] = 'else'", "else if x then break end"} {
			chain := "if is(0) then " + numbered(n, "elseif is(#) then y = #", " ")
			source := fmt.Sprintf(`local log = {} for _, x in ipairs({0, 1, 31, 32, 33, 63, 64, %d, -1, 2}) do
				local asked, y = 0 local function is(n) asked = asked + 1 return x == n end
				%s %s end log[#log + 1] = S(y, asked) end return log`, n, chain, last)
			if !r.compare(t, source) {
				t.Errorf("Redis fails at %d", n)
			}
		}
	}
	inner := "if x == 0 then " + numbered(70, "elseif x == # then y = y + #", " ") + " end"
	r.compare(t, "local y = 0 for x = 1, 80 do if x == 5 or x > 60 then "+inner+" "+numbered(70, "elseif x == # then y = 2 * y % 1001", " ")+" end end return y")
}
