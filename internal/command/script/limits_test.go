package script

import (
	"errors"
	"fmt"
	"runtime"
	"strings"
	"testing"
	"time"
)

func repeated(count int, format string) string {
	var b strings.Builder
	for i := range count {
		b.WriteString(strings.ReplaceAll(format, "#N", fmt.Sprint(i)))
	}
	return b.String()
}

const (
	big   = "local big, twin = ('x'):rep(4e6), ('x'):rep(4e6) "
	items = "local t = {} for i = 1, 7000 do t[i] = i end "
)

// harmful has scripts that would go on for hours, or take gigabytes. A leading "*" repeats the rest for ever, under a pcall.
var harmful = []string{
	"while true do end",
	"*while true do end",
	"local function f() return f() end f()",
	"local function f() f() end while true do pcall(f) end",
	"local function f() pcall(f) pcall(f) end f()",
	"local function f() xpcall(f, f) end while true do f() end",
	"local t = setmetatable({}, {}) getmetatable(t).__index = function(t, k) return t[k] end while true do pcall(function() return t.x end) end",
	"local t = {} setmetatable(t, {__index = t}) while true do pcall(function() return t.x end) end",
	"local function f(n) if n > 0 then f(n - 1) else error('x', 490) end end while true do pcall(f, 500) end",
	"*local s = 'x' while true do s = s .. s end",
	"*local s = ('x'):rep(1e15)",
	"*local t = {} for i = 1, 1e9 do t[i] = i + 0.5 end",
	"*local t = {} for i = 1, 1e9 do t[i * 1000] = {} end",
	"*local t = {} for i = 1, 1e9 do t['k' .. i] = i end",
	"local f while true do local g = f f = function() return g end end",
	"local t = {} for i = 1, 1e9 do t[i] = ('x'):gmatch('x') end",
	"local function f(n) local " + repeated(50, "v#N, ") + "v local g = function() return " + repeated(50, "v#N, ") +
		"v end local function h() end if n > 0 then f(n - 1) else while true do h() end end end f(400)",
	"local " + repeated(180, "v#N, ") + "v local function f() if v then local " + repeated(180, "w#N, ") + "w end end while true do f() end",
	big + "while true do local _ = big == twin end",
	big + "while true do local _ = big < twin end",
	big + "local t = {} t[big] = 1 while true do local _ = t[twin] end",
	big + "local t = {[big] = 1} for i = 1, 1e9 do t[-i] = 1 t[-i] = nil end",
	big + "while true do pcall(error, big) end",
	big + "while true do big:find('y') end",
	big + "while true do big:find(twin:sub(1, 2e6) .. 'y', 1, true) end",
	big + "while true do big:upper() end",
	big + "while true do redis.sha1hex(big) end",
	big + "while true do redis.pcall('set', big) end",
	big + "while true do tonumber(big) tonumber(big, 36) end",
	big + "while true do pcall(string.format, big .. '%') end",
	big + "big:gsub('.', big)",
	big + "local set = '[' .. big .. ']' while true do ('y'):rep(1000):find(set) end",
	"local zeros = ('0'):rep(4e6) while true do local _ = zeros + 1 end",
	"while true do local _ = '4.9406564584124654e-324' + 1 end",
	"while true do local _ = '2.4703282292062327e-324' + '1.7976931348623158e308' end",
	"while true do local _ = '9007199254740993.00000000000000000000000001' + 1 end",
	"while true do string.format('%.99f %.99e', 1e308, 5e-324) end",
	"while true do local _ = math.fmod(1e308, 3e-308) + 1e308 % 3e-308 end",
	"local x = 1e308 while true do local _ = 1.0000001 ^ 1e15 + math.sin(x) + x ^ 0.3 + 5e-324 * x end",
	"*('a'):rep(40):find(('a*'):rep(40) .. 'b')",
	"*('a'):rep(1e5):find('.-.-.-b')",
	"*('('):rep(1e6):find('%b()')",
	"*('a'):rep(1e5):match('(.*)%1%1b')",
	"*('a'):rep(1e5):match(('a?'):rep(1e5))",
	items + "while true do unpack(t) end",
	items + "local function f(...) while true do local _ = select('#', ...) end end f(unpack(t))",
	items + "local function f(n) if n == 0 then return unpack(t) end return 1, f(n - 1) end while true do f(400) end",
	items + "local function f(...) return f(1, ...) end while true do pcall(f) end",
	items + "while true do table.insert(t, 1, 0) table.remove(t, 1) end",
	items + "while true do table.sort(t) end",
	items + "while true do table.concat(t) table.maxn(t) end",
	items + "for i = 1, 6999 do t[i] = nil end while true do next(t) end",
	"*table.insert({}, -1e15, 1)",
	"*table.concat(setmetatable({}, {}), '', 1, 1e15)",
	"local t = {} for i = 1, 200 do t = {t, t} end cjson.encode(t)",
	"local t = {} for i = 1, 15 do t = {t, t, t, t, t, t} end cmsgpack.pack(t)",
	"local t = {} for i = 1, 30 do t = {t, t} end return t",
	"local t = {} t[1] = t return t",
	"local s, t = ('x'):rep(1e6), {} for i = 1, 1e4 do t[i] = s end return t",
	"*cjson.decode(('['):rep(1e6))",
	"*cjson.decode('[' .. ('{},'):rep(2e6) .. '1]')",
	"*cmsgpack.unpack(('\\145'):rep(1e6))",
	"*struct.pack(('i32x'):rep(1e6), 1)",
	"*struct.pack(('x'):rep(1e7))",
	"while true do redis.call('get', 'k') end",
	"return " + strings.Repeat("(", 100000) + "1" + strings.Repeat(")", 100000),
	"return " + strings.Repeat("{", 30000) + strings.Repeat("}", 30000),
	"return " + strings.Repeat("-", 1) + strings.Repeat(" -", 60000) + "1",
	"local a = 1 return a" + strings.Repeat("+a", 30000),
	"local a = 1 return a" + strings.Repeat("..a", 30000),
	"local a = 1 " + strings.Repeat("a=a"+strings.Repeat("+a", 390)+" ", 80) + "while true do end",
	"return {" + repeated(30000, "#N,") + "}",
	"local t = {" + repeated(5000, "#N,") + "} while true do end",
	"local a " + strings.Repeat("a,", 30000) + "a = 1",
	"local " + repeated(190, "v#N,") + "v " + strings.Repeat("do ", 390) + strings.Repeat("v=v0 ", 20000) + strings.Repeat("end ", 390) + "while true do end",
	"local v " + strings.Repeat("v=function() ", 130) + strings.Repeat("v=v ", 20000) + strings.Repeat("end ", 130) + "while true do end",
	strings.Repeat("f = function() end ", 12000),
	strings.Repeat("for k in pairs({}) do local f = function() end break end ", 1000) + "while true do end",
}

// The log has each script's time, which no test asserts.
//
//ci:long
func TestNoScriptRunsLongOrTakesMuchMemory(t *testing.T) {
	const mostAllocated = 8 * MaxMemory // in all, with the garbage
	for _, source := range harmful {
		if body, endless := strings.CutPrefix(source, "*"); endless {
			source = "while true do pcall(function() " + body + " end) end"
		}
		var before, after runtime.MemStats
		mostSteps := MaxSteps
		if programs.find([]byte(source)) == nil {
			mostSteps += stepsToCompile * len(source)
		}
		runtime.ReadMemStats(&before)
		start, host := time.Now(), &stub{reply: ":1\r\n"}
		reply := evaluate(host, source)
		runtime.ReadMemStats(&after)
		allocated, name := after.TotalAlloc-before.TotalAlloc, strings.TrimPrefix(strings.TrimPrefix(source, big), items)
		t.Logf("%4d ms %4d MiB %.70s: %.60q", time.Since(start).Milliseconds(), allocated>>20, name, reply)
		if !strings.HasPrefix(reply, "-ERR script") && !strings.HasPrefix(reply, "-ERR Error compiling") {
			t.Errorf("%.100s: %.200q", name, reply)
		}
		if host.spent > mostSteps || allocated > mostAllocated {
			t.Errorf("%.100s: took %d steps and %d MiB", name, host.spent, allocated>>20)
		}
	}
}

func TestEachInstructionIsCounted(t *testing.T) {
	steps := func(rounds int) (used int) {
		in := Invocation{Source: []byte("for i = 1, ARGV[1] do end"), Args: words(fmt.Sprint(rounds))}
		if _, err := in.Run(&stub{}, &used, nil); err != nil {
			t.Fatal(err)
		}
		return used
	}
	steps(1) // It compiles.
	if more := steps(9000) - steps(1000); more != 8000 {
		t.Errorf("8000 more rounds took %d more steps", more)
	}
}

func TestTheScriptsOfARequestShareItsSteps(t *testing.T) {
	used := MaxSteps - 1000
	if _, err := (Invocation{Source: []byte("for i = 1, 2000 do end")}).Run(&stub{}, &used, nil); err != ErrTooManySteps {
		t.Error(err)
	}
}

func TestNoPcallCatchesTheHostsError(t *testing.T) {
	stop := errors.New("STOP")
	for _, source := range []string{
		"pcall(redis.call, 'get', 'k') return 1",
		"redis.pcall('get', 'k') return 1",
		"xpcall(function() while true do end end, function() end) return 1",
		"return pcall(pcall, string.rep, 'x', 1e7)",
	} {
		if got := evaluate(&stub{err: stop, limit: 5000}, source); got != "-STOP\r\n" {
			t.Errorf("%s: %q", source, got)
		}
	}
}

func TestNothingOutlastsARun(t *testing.T) {
	const look = "return {tostring(redis.call('get', 'k')), #KEYS, tostring({}), #('x'):rep(2), tostring(getmetatable(cjson.null)), tostring(next(_G) == 'x')}"
	host := &stub{reply: "$-1\r\n"}
	want := evaluate(host, look)
	for _, source := range []string{
		"redis.setresp(3) KEYS[2] = 1 tostring({}) math.randomseed(1)",
		"pcall(rawset, string, 'rep', 1) pcall(rawset, getmetatable(_G), '__index', 1) pcall(setmetatable, string, {}) pcall(table.insert, _G, 1)",
		"pcall(function() local function f() f() end f() end) pcall(function() while true do end end)",
		"error(setmetatable({}, {__index = error}))",
	} {
		evaluate(host, source)
		if got := evaluate(host, look); got != want {
			t.Errorf("after %s: %q, want %q", source, got, want)
		}
	}
	const draw = "return math.random(1e15)"
	evaluate(host, "math.randomseed(1)")
	first := evaluate(host, draw)
	evaluate(host, "math.randomseed(1)")
	if evaluate(host, draw) == first {
		t.Error("one script's seed has fixed another's draw")
	}
}

func TestErrorsNameTheirLine(t *testing.T) {
	for source, want := range map[string]string{
		"#!lua\n\nerror('boom')":                 "-ERR user_script:3: boom script: %s, on @user_script:3.\r\n",
		"local t\nlocal x = 1\nreturn t.x":       "-ERR user_script:3: attempt to index a nil value script: %s, on @user_script:3.\r\n",
		"local x = 1\nredis.call('incr', 'k')":   "-WRONGTYPE no script: %s, on @user_script:2.\r\n",
		"\nreturn redis.error_reply('SOLD out')": "-SOLD out\r\n%.0s",
	} {
		if got, want := evaluate(&stub{reply: "-WRONGTYPE no\r\n"}, source), fmt.Sprintf(want, SHA([]byte(source))); got != want {
			t.Errorf("%q: got %q, want %q", source, got, want)
		}
	}
}

func TestFlags(t *testing.T) {
	for source, want := range map[string]string{
		"return 1":                            "{false} <nil>",
		"#!lua flags=allow-oom,no-writes\n":   "{true} <nil>",
		"#!lua":                               "Invalid script shebang",
		"#!js\n":                              "Unexpected engine",
		"#!lua name=x\n":                      "Unknown lua shebang option",
		"#!lua flags=fast\n":                  "Unexpected flag",
		"#!lua flags=no-cluster\n":            "Can not run script on cluster",
		strings.Repeat(" ", MaxSource) + "\n": "maximum allowed size",
	} {
		if got := fmt.Sprintln(ReadFlags([]byte(source))); !strings.Contains(got, want) {
			t.Errorf("%.40q: %s, want %s", source, got, want)
		}
	}
}

func TestScriptsThatAreOnlyRunDoNotPushOutLoadedOnes(t *testing.T) {
	var s Sources
	loaded := []byte("return 1")
	s.Load(loaded)
	for i := range 200 {
		s.Note(fmt.Appendf(make([]byte, MaxSource-10), "%d", i))
	}
	if _, found := s.Find([]byte(strings.ToUpper(SHA(loaded)))); !found || s.seen.size > maxSources {
		t.Errorf("found: %v, with %d bytes of others", found, s.seen.size)
	}
	s.Flush()
	if _, found := s.Find([]byte(SHA(loaded))); found {
		t.Error("it has outlasted a flush")
	}
}

func FuzzNoTextBreaksTheInterpreter(f *testing.F) {
	f.Add(show + "return S(('a=1'):gsub('(%w)=(%d)', '%2'), cjson.decode('[1]'), struct.unpack('Bc0', '\\1a'), cmsgpack.unpack('\\145\\1'))")
	f.Add("local t = {3, 1, [5] = 2} table.sort(t) table.insert(t, 2, 0) for k, v in pairs(t) do t[k] = ('%5.2f'):format(v) end return t")
	f.Fuzz(func(t *testing.T, source string) {
		if _, err := ReadFlags([]byte(source)); err != nil {
			return
		}
		reply := evaluate(&stub{reply: ":1\r\n", limit: 50000, err: ErrTooManySteps}, source)
		if strings.Contains(reply, "interpreter failed") || strings.Contains(reply, "compiler failed") {
			t.Error(reply)
		}
	})
}

func TestAReplyThatIsCutShortEndsTheScript(t *testing.T) {
	if got := evaluate(&stub{reply: "*3\r\n:1\r\n"}, "return pcall(redis.call, 'smembers', 'k')"); got != "-"+errCutShort.Error()+"\r\n" {
		t.Errorf("%q", got)
	}
}

type panicking struct{ stub }

func (*panicking) Call([][]byte, bool) ([]byte, int, error) { panic("broken") }

func TestAHostsPanicIsNotSwallowed(t *testing.T) {
	defer func() {
		if thrown := fmt.Sprint(recover()); !strings.HasPrefix(thrown, "broken") {
			t.Error(thrown)
		}
	}()
	evaluate(&panicking{}, "pcall(redis.call, 'get', 'k')")
}
