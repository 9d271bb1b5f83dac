package command

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

func TestOneRequestCompilesOnlySoMuch(t *testing.T) {
	d := newDB(t)
	for different, wantFailure := range map[int]bool{3: false, 4: true} {
		var steps [][]string
		for i := range 12 {
			steps = append(steps, []string{"EVAL", fmt.Sprint("return ", i%different, " --", strings.Repeat("x", 200<<10)), "1", someKeys[0]})
		}
		for _, cache := range []string{"cold", "warm"} {
			if reply := d.do(txnOf(fmt.Sprint(cache, different), steps...)...); reply.failed() != wantFailure {
				t.Errorf("with a %s cache, %d different scripts get %v", cache, different, reply)
			}
		}
	}
}

// A head of an earlier release would run the other commands of an EXEC whose calls have lost their libraries.
func TestAnOversizedExecIsSentOnOnlyIfItCanChangeNothing(t *testing.T) {
	calls := slices.Repeat([]string{"4 FCALL write 1 {a}"}, 20)
	order := fmt.Sprint(3+5*len(calls), " TXN {a} id ", strings.Join(calls, " "))
	for queued, wantSent := range map[string]bool{
		order: true, strings.Join(calls, " "): false, order + " 2 INCR {a}": false, order + " 6 TXN {a} other 2 INCR {a}": false,
	} {
		bound, err := Bind(toArgs(strings.Fields(ExecName+" 0 "+queued)...), oneLibrary(strings.Repeat("-", 240<<10)))
		if sent := err == nil; sent != wantSent || len(slices.Concat(bound...)) > MaxRequest {
			t.Errorf("an EXEC that ends in %q is sent on: %v", queued[len(queued)-30:], sent)
		}
	}
}

func TestAnExecWhoseScriptsPassALimitAppliesNothing(t *testing.T) {
	var large [][]string
	for i := range 3 {
		large = append(large, []string{"EVAL", fmt.Sprint("return ", i, " --", strings.Repeat("x", 220<<10)), "1", "{t}n"})
	}
	one := func(source string) [][]string { return [][]string{{"EVAL", source, "1", "{t}h"}} }
	for limit, scripts := range map[string][][]string{
		"640 KiB":              large,
		"32 MiB":               one("return string.rep('x', 64 * 2^20)"),
		"1 MiB for a string":   one("return string.rep('x', 2^20 + 1)"),
		"32 deep":              one("local t = {} for i = 1, 40 do t = {t} end return t"),
		"read more than 8 MiB": one("return #redis.call('HGETALL', KEYS[1])"),
	} {
		d := newDB(t)
		for field := range 9 {
			d.do("HSET", "{t}h", fmt.Sprint(field), strings.Repeat("v", MaxValue))
		}
		got := d.do(execOf(nil, append([][]string{{"INCR", "{t}n"}}, scripts...)...)...)
		if !strings.HasPrefix(got.text, "EXECABORT") || !strings.Contains(got.text, limit) || d.effects != nil {
			t.Errorf("over %s: got %v and %d bytes of effects", limit, got, len(d.effects))
		}
	}
}
