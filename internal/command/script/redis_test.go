package script_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/tallow-arcade/picket/internal/command/script"
	"github.com/tallow-arcade/picket/internal/lab/redistest"
	"github.com/tallow-arcade/picket/internal/server/resp"
)

var generated = flag.Int("scripts", 2000, "how many generated scripts of each kind to compare with Redis")

type connection struct {
	net.Conn
	replies *resp.ReplyReader
}

func (c connection) do(words [][]byte) []byte {
	c.SetDeadline(time.Now().Add(time.Minute))
	c.Write(resp.AppendRequest(nil, words))
	reply, err := c.replies.Await()
	if err != nil {
		panic(err)
	}
	return reply
}

// realRedis runs scripts, and is the host of ours too.
type realRedis struct{ resp2, resp3 connection }

func startRedis(t *testing.T) realRedis {
	dial := redistest.Start(t)
	two, three := dial(), dial()
	r := realRedis{connection{two, resp.NewReplyReader(two)}, connection{three, resp.NewReplyReader(three)}}
	r.resp3.do(script.Words("HELLO 3"))
	return r
}

func (r realRedis) Permits([][]byte) (bool, error) { return true, nil }

func (r realRedis) Spend(int) error { return nil }

func (r realRedis) Call(words [][]byte, resp3 bool) ([]byte, int, error) {
	if resp3 {
		return r.resp3.do(words), 0, nil
	}
	return r.resp2.do(words), 0, nil
}

// compare reports whether the script ran to its end. Of an error it compares the code, since Lua's texts name variables.
func (r realRedis) compare(t *testing.T, source string) bool {
	t.Helper()
	want := string(r.resp3.do(append([][]byte{[]byte("EVAL"), []byte(script.Show + source)}, script.Words("1 k a 3")...)))
	r.resp2.do(script.Words("DEL k h s t"))
	got := script.Evaluate(r, script.Show+source)
	r.resp2.do(script.Words("DEL k h s t"))
	if got != want && (want[0] != '-' || strings.Fields(got)[0] != strings.Fields(want)[0]) {
		t.Errorf("%s\n got %q\nwant %q", source, got, want)
	}
	return want[0] != '-'
}

func TestChosenScriptsBehaveAsInRedis(t *testing.T) {
	r := startRedis(t)
	text, err := os.ReadFile("testdata/same-as-redis.lua")
	if err != nil {
		t.Fatal(err)
	}
	for line := range strings.Lines(string(text)) {
		r.compare(t, strings.TrimSpace(line))
	}
	var constants strings.Builder // An instruction can name only the first 256.
	for i := range 600 {
		fmt.Fprintf(&constants, "t.f%d = %d.5 + t.f%d ", i+1, i, i)
	}
	r.compare(t, "local t = {f0 = 0} "+constants.String()+"function t:m(x) return self.f600 < 1e9, x end return S(t.f600, t:m('y'))")
}

func TestGeneratedScriptsBehaveAsInRedis(t *testing.T) {
	for name, generate := range map[string]func(*author) string{
		"programs": (*author).program, "patterns": (*author).matching, "numbers": (*author).conversions,
	} {
		t.Run(name, func(t *testing.T) {
			r, finished := startRedis(t), 0
			for seed := 0; seed < *generated && !t.Failed(); seed++ {
				if r.compare(t, generate(&author{Rand: rand.New(rand.NewPCG(uint64(seed), 1))})) {
					finished++
				}
			}
			if !t.Failed() && finished < *generated/2 {
				t.Errorf("only %d of %d scripts ran to their end", finished, *generated)
			}
		})
	}
}

// author writes random scripts.
type author struct {
	*rand.Rand
	variables []string
	inLoop    bool
}

func (a *author) pick(choices ...string) string { return choices[a.IntN(len(choices))] }

// expand fills in a template: E is an expression, V a variable, N a new one, B a block and L a loop's body.
func (a *author) expand(template string, depth int) string {
	var out strings.Builder
	var declared []string
	for i := 0; i < len(template); i++ {
		if template[i] != '$' {
			out.WriteByte(template[i])
			continue
		}
		switch i++; template[i] {
		case 'E':
			out.WriteString(a.expression(depth - 1))
		case 'V':
			out.WriteString(a.pick(a.variables...))
		case 'N':
			declared = append(declared, a.pick("a", "b", "c", "d", "e", "p", "q"))
			out.WriteString(declared[len(declared)-1])
		default:
			outer := *a
			a.variables, declared = append(a.variables, declared...), nil
			a.inLoop = template[i] == 'L' || template[i] == 'B' && a.inLoop
			out.WriteString(a.block(depth - 1))
			*a = outer
		}
	}
	a.variables = append(a.variables, declared...)
	return out.String()
}

func (a *author) expression(depth int) string {
	if depth <= 0 {
		return a.expand(a.pick("$V", "$V", "$V", "$V", "nil", "true", "false", "1", "2", "'s'", "t.x"), 0)
	}
	return a.expand(a.pick("$V", "$E and $E", "$E or $E", "($E and $E)", "($E or $E)", "$E and $E or $E", "not $E", "not ($E)",
		"($E == $E)", "($E ~= $E)", "$V == $V", "n($E) < n($E)", "n($E) >= 2", "n($E) + n($E) * 2", "-n($E)", "n($E) % 3", "1 + 2",
		"n($E) .. 'x' .. n($E)", "id($E)", "id($E, $E)", "(id($E, $E))", "id()", "...", "(...)", "select('#', $E, $E)", "t[n($E)]",
		"({$E, $E})[2]", "({k = $E, $E}).k", "t:get($E)", "#tostring(n($E))", "(function(...) return $E, $E end)($E)", "nil", "true", "1"), depth)
}

func (a *author) block(depth int) string {
	var statements []string
	for range 1 + a.IntN(4) {
		templates := []string{"local $N = $E", "local $N, $N = $E", "local $N, $N = $E, $E, $E", "local $N", "$V = $E", "$V = $E", "$V, $V = $E, $E",
			"$V, t.x, $V = $E", "t.x = $E", "t[n($E)], $V = $E, $E", "note($E, $E)", "note($V)",
			"keep(function(...) $V = $E return $V, $E end)", "note(later())"}
		if depth > 0 {
			templates = append(templates, "if $E then $B end", "if $E then $B elseif $E then $B else $B end", "do $B end",
				"for $N = 1, 2 do $L end", "for $N, $N in ipairs({1, 2}) do $L end", "while more() and ($E) do $L end",
				"repeat $L until not more() or $E", "note((pcall(function(...) $F if $E then error() end end, $E)))",
				"note((function($N, $N, ...) $F return $E end)($E, $E, $E))")
		}
		if a.inLoop {
			templates = append(templates, "if $E then break end", "do break end")
		}
		template := a.pick(templates...)
		statements = append(statements, a.expand(template, 1+min(depth, a.IntN(3)))+";")
	}
	return strings.Join(statements, " ")
}

func (a *author) program() string {
	a.variables = []string{"a", "b", "c"}
	return `local log, kept, fuel, t = {}, {}, 20, {get = function(self, x) return x, self.x end}
		local function id(...) return ... end
		local function n(x) return type(x) == 'number' and x + 0 or x and 1 or 0 end -- The sum makes -0 into 0: see docs/use/scripts.md.
		local function note(...) log[#log + 1] = S(...) end
		local function more() fuel = fuel - 1 return fuel > 0 end
		local function keep(f) kept[#kept + 1] = f end
		local function later() for _, f in ipairs(kept) do note(f(4)) end end
		local a, b, c, d, e, p, q = 1, nil, 's'
		` + a.block(3) + a.block(2) + ` later() return S(log, a, b, c, t)`
}

func (a *author) some(most int, pieces ...string) (text string) {
	for range a.IntN(most + 1) {
		text += a.pick(pieces...)
	}
	return text
}

func (a *author) matching() string {
	subject := a.some(12, "a", "a", "b", "c", "A", "1", " ", "(", ")", "-", "]", "%", "\\0", "\\200")
	pattern := a.some(6, "a", "b", ".", "%a", "%d", "%S", "%w", "%p", "%z", "%(", "[ab]", "[^a]", "[a-c]", "[%d-]", "[]a]", "[^]]", "*", "+", "-", "?",
		"(", ")", "(a*)", "(.-)", "()", "%1", "%b()", "%f[%w]", "^", "$", "[", "%")
	replacement := a.some(3, "x", "%0", "%1", "%2", "%%")
	return fmt.Sprintf(`local s, p, i = "%s", "%s", %d
		local function try(...) local r = {pcall(...)} return r[1] and r end
		return S(try(string.find, s, p, i), try(string.find, s, p, i, true), try(string.match, s, p), try(string.gsub, s, p, "%s"),
			try(function() local all = {} for a, b in s:gmatch(p) do all[#all + 1] = {a, b} end return all end))`,
		subject, pattern, a.IntN(12)-4, replacement)
}

func (a *author) conversions() string {
	number := fmt.Sprintf("%s%de%d", a.pick("", "-"), 1+a.Int64N(1<<(1+a.IntN(60))), a.IntN(30)-20)
	text := a.some(5, "0", "1", "9", ".", "e", "-", "+", "x", "f", " ")
	format := "%" + a.some(2, "-", "+", " ", "0") + a.pick("", "", "7", "24") + a.pick("", ".0", ".3", ".17") + a.pick("f", "e", "g", "G")
	whole := "%" + a.some(2, "-", "+", "0", "#") + a.pick("", "9") + a.pick("", ".5") + a.pick("d", "x", "X", "u")
	return fmt.Sprintf(`local n = %s
		return S(n, n .. '', n %% 7, tonumber("%s"), string.format("%s %s", n, n %% 2^40 - 9), cjson.encode({n}), cmsgpack.pack(n), bit.tobit(n %% 2^40))`,
		number, text, format, whole)
}
