package command

import (
	"strings"
	"testing"
)

func TestAnExecOverALimitOfSizeOrDepthAppliesNothing(t *testing.T) {
	eval := func(source string) []string { return []string{"EVAL", source, "1", "{t}item"} }
	for limit, grant := range map[string][]string{
		"tokens":         eval("local a " + strings.Repeat("a=1 ", 23000)),
		"functions":      eval("local a " + strings.Repeat("a=function() end ", 1001)),
		"calls":          eval("local function f() return 1 + f() end return f()"),
		"pcalls":         eval("local function f(n) if n > 0 then assert(pcall(f, n - 1)) end end f(20)"),
		"script's value": eval("redis.call('SET', KEYS[1], string.rep('x', 1100000))"),
		"script's field": eval("redis.pcall('HSET', KEYS[1], string.rep('x', 1100), 1)"),
		"checked key":    eval("pcall(redis.acl_check_cmd, 'get', string.rep('x', 2000))"),
		"integer's size": eval("struct.pack('i33', 1)"),
		"string's size":  eval("struct.pack('c99999999999', 'x')"),
		"command":        eval("redis.pcall('SET', KEYS[1], string.rep('x', 5000000))"),
		"unpack":         eval("redis.call('SADD', KEYS[1], unpack({}, 1, 20000))"),
		"bytes":          eval("string.rep('x', 20000):byte(1, -1)"),
		"packed values":  eval("cmsgpack.unpack(string.rep('x', 20000))"),
		"registers":      eval("local function f(...) return 1 + f(unpack({}, 1, 7000)) end f()"),
		"decoded depth":  eval("cjson.decode(string.rep('[', 5000))"),
		"encoded depth":  eval("local t = {} t[1] = t cjson.encode(t)"),
		"sparse array":   eval("cjson.encode({[1000] = 1})"),
		"packed depth":   eval("cmsgpack.unpack(string.rep('\\145', 2000))"),
		"pattern":        eval("string.match(string.rep('a', 300), string.rep('a?', 300))"),
		"captures":       eval("string.match('a', string.rep('()', 40))"),
		"__index":        eval("local t = {} return setmetatable(t, {__index = t}).x"),
		"__newindex":     eval("local t = {} setmetatable(t, {__newindex = t}).x = 1"),
		"locals":         eval(strings.Repeat("local a ", 300)),
		"syntax levels":  eval(strings.Repeat("do ", 500) + strings.Repeat("end ", 500)),
		"reworded":       eval("local function f() return 1 + f() end if not pcall(f) then error('no luck') end"),
		"returned":       eval("local _, why = pcall(unpack, {}, 1, 20000) return redis.error_reply(why)"),
		"disarmed":       eval("pcall(unpack, {}, 1, 20000) error({err = 'MOVED NOSCRIPT'})"),
		"grown value":    {"SETRANGE", "{t}item", "1048576", "x"},
	} {
		for _, queued := range [][]string{grant, txnOf("id", grant)} {
			d := newDB(t)
			if got := d.do(execOf(nil, []string{"DECR", "{t}coins"}, queued)...); !strings.HasPrefix(got.text, "EXECABORT") || d.effects != nil {
				t.Errorf("%s, in %s: got %v and %d bytes of effects", limit, queued[0], got, len(d.effects))
			}
		}
	}
}

func TestOnlyALimitThatEndsAScriptAbortsItsExec(t *testing.T) {
	for _, source := range []string{
		"error('inventory stack overflow')",
		"error('registry overflow', 0)",
		"assert(pcall(error, 'too many results to unpack'))",
		"return 1 < {}",
		"return pcall(cjson.decode, string.rep('[', 5000))",
		"return 'too many' 'more than'",
	} {
		d := newDB(t)
		d.do("EVAL", "pcall(unpack, {}, 1, 20000)", "1", "{t}item") // The next run must not inherit this.
		if got := d.do(execOf(nil, []string{"DECR", "{t}coins"}, []string{"EVAL", source, "1", "{t}item"})...); d.effects == nil {
			t.Errorf("%s: got %v", source, got)
		}
	}
}

func TestAnOverflowLeavesTheOtherRepliesOfAnExecThatOnlyReads(t *testing.T) {
	queued := []string{"EVAL_RO", "cjson.decode(string.rep('[', 5000))", "1", "{t}item"}
	if got := newDB(t).do(execOf(nil, []string{"EXISTS", "{t}item"}, queued)...).String(); !strings.HasPrefix(got, "*[:0 -ERR") {
		t.Errorf("got %s", got)
	}
}

func TestASizeLimitDoesNotTearTheReplyOfAnExecThatOnlyReads(t *testing.T) {
	d := newDB(t)
	d.do("SET", "{t}save", strings.Repeat("x", 500_000))
	d.do("SADD", "{t}set", "m")
	var k keepsSeen
	if err := k.Parse(toArgs(execOf(nil, strings.Fields("MGET {t}save {t}save {t}save"), strings.Fields("LCS {t}save {t}save"), strings.Fields("SINTER {t}set"))...)); err != nil {
		t.Fatal(err)
	}
	k.SpillTo(&k)
	if end := k.Read(d.state, nil, RESP2, nil); k.Torn() || !strings.Contains(string(end), errLCSTooLarge.Error()) {
		t.Errorf("torn is %v, and the reply ends in %q", k.Torn(), end)
	}
}
