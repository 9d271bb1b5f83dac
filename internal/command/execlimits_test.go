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
		"command":        eval("redis.pcall('SET', KEYS[1], string.rep('x', 5000000))"),
		"unpack":         eval("redis.call('SADD', KEYS[1], unpack({}, 1, 20000))"),
		"bytes":          eval("string.rep('x', 20000):byte(1, -1)"),
		"packed values":  eval("cmsgpack.unpack(string.rep('x', 20000))"),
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

func TestASizeLimitDoesNotTearTheReplyOfAnExecThatOnlyReads(t *testing.T) {
	d := newDB(t)
	d.do("SET", "{t}save", strings.Repeat("x", 500_000))
	var k keepsSeen
	if err := k.Parse(toArgs(execOf(nil, strings.Fields("MGET {t}save {t}save {t}save"), strings.Fields("LCS {t}save {t}save"))...)); err != nil {
		t.Fatal(err)
	}
	k.SpillTo(&k)
	if end := k.Read(d.state, nil, RESP2, nil); k.Torn() || !strings.Contains(string(end), errLCSTooLarge.Error()) {
		t.Errorf("torn is %v, and the reply ends in %q", k.Torn(), end)
	}
}
