package command

import (
	"bytes"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// execOf builds what a session makes of a MULTI. watched has keys, each with its version.
func execOf(watched []string, commands ...[]string) []string {
	words := append([]string{ExecName, strconv.Itoa(len(watched) / 2)}, watched...)
	for _, command := range commands {
		words = append(append(words, strconv.Itoa(len(command))), command...)
	}
	return words
}

func TestExecIsItsCommandsOneAfterAnother(t *testing.T) {
	checkCommands(t, picksAtRandom, func(t *rapid.T, specs *rapid.Generator[spec]) {
		together, apart := newDB(t), newDB(t)
		apart.now = together.now
		for id := range 10 {
			var commands [][]string
			want := reply{marker: '*'}
			for range rapid.IntRange(1, 8).Draw(t, "commands") {
				words := drawCommand(t, specs.Draw(t, "command"))
				if rapid.IntRange(0, 5).Draw(t, "txn") == 0 {
					words = txnOf(strconv.Itoa(id/2), []string{"INCR", "{t}n"}, words)
				}
				if new(Request).Parse(toArgs(words...)) == nil {
					commands, want.items = append(commands, words), append(want.items, apart.do(words...))
				}
			}
			if len(commands) == 0 {
				continue
			}
			if got := together.do(execOf(nil, commands...)...); got.String() != want.String() {
				t.Fatalf("%q:\n got %v\nwant %v", commands, got, want)
			}
			if !bytes.Equal(space(together.state, kv.SpaceData), space(apart.state, kv.SpaceData)) {
				t.Fatalf("%q left another state together than apart", commands)
			}
			together.checkCounts()
		}
	})
}

func TestExecOfReadsIsARead(t *testing.T) {
	get, set := []string{"GET", "{t}a"}, []string{"SET", "{t}b", "1"}
	for _, c := range []struct {
		words []string
		write bool
		keys  int
	}{{execOf(nil, get, get), false, 2}, {execOf(nil, get, set), true, 2}, {execOf([]string{"{t}c", "1"}, get), true, 2}} {
		var r Request
		if err := r.Parse(toArgs(c.words...)); err != nil || r.IsWrite() != c.write || len(r.Keys()) != c.keys {
			t.Errorf("%q: write %t, %d keys, %v", c.words, r.IsWrite(), len(r.Keys()), err)
		}
	}
}

func TestMalformedExec(t *testing.T) {
	d := newDB(t)
	for _, line := range []string{
		"", "0", "-1 2 GET a", "1 a", "2 a 1", "1 a x", "0 3 GET a", "0 1 PING", "1 a 1 2 GET b", "0 2 GET a 2 GET b",
		"0 2 PICKET.WATCH a", "0 5 PICKET.EXEC 0 2 GET a",
	} {
		if got := d.do(strings.Fields(ExecName + " " + line)...); !got.failed() {
			t.Errorf("%s: %v", line, got)
		}
	}
}

func TestAWatchIsForgottenOnlyAfterManyOthers(t *testing.T) {
	d := newDB(t)
	watched := []string{"{t}a", d.do(WatchName, "{t}a").text}
	for i := range 2 * kv.WatchesKept {
		if got := d.do(execOf(watched)...); i <= kv.WatchesKept && got.marker != '*' {
			t.Fatalf("after %d other keys: %v", i, got)
		}
		d.do(WatchName, "{t}"+strconv.Itoa(i))
	}
	// The head has missed this change, and must not take another client's WATCH for a sign that there was none.
	d.do("SET", "{t}a", "1")
	for range 2 {
		if got := d.do(execOf(watched)...); got.marker != '_' {
			t.Errorf("got %v, want nil", got)
		}
		d.do(WatchName, "{t}a")
	}
}

func TestAnExecOverALimitAppliesNothing(t *testing.T) {
	d, value := newDB(t), strings.Repeat("v", MaxValue)
	members := []string{"SADD", "{t}s"}
	for i := range 20_000 {
		members = append(members, strconv.Itoa(i))
		if i < 9 {
			d.do("HSET", "{t}h", strconv.Itoa(i), value)
		}
	}
	often := func(n int, commands ...[]string) [][]string { return slices.Repeat(commands, n) }
	for i, c := range []struct {
		want     error
		commands [][]string
	}{
		{errWritesTooMuch, often(9, []string{"SETRANGE", "{t}a", fmt.Sprint(MaxValue - 1), "x"})},
		{errWritesTooMuch, often(9, []string{"HGET", "{t}h", "1"})},
		{errWritesTooMuch, often(1, []string{"HGETALL", "{t}h"})},
		// Each of these would go through all that the SADD has changed.
		{errVisitsTooMany, append(often(1, members), often(200, []string{"SPOP", "{t}s"})...)},
		{errVisitsTooMany, append(often(1, members), often(200, []string{"HSETNX", "{t}s", "f", "v"})...)},
	} {
		got := d.do(execOf(nil, append(often(1, []string{"INCR", "{t}n"}), c.commands...)...)...)
		if !strings.HasPrefix(got.text, "EXECABORT") || !strings.HasSuffix(got.text, c.want.Error()) || d.effects != nil {
			t.Errorf("case %d: got %.100v and %d bytes of effects, want %v", i, got.String(), len(d.effects), c.want)
		}
	}
}

func TestExpiryTripsAWatch(t *testing.T) {
	for _, c := range []struct {
		story string // p: the deadline passes, w: WATCH, e: the head deletes what is due
		want  byte
	}{{"w", '*'}, {"wpe", '_'}, {"wp", '_'}, {"pw", '*'}, {"pwe", '*'}, {"pew", '*'}} {
		d := newDB(t)
		d.overdue = true
		d.do("SET", "{t}pass", "1", "PX", "10")
		var version string
		for _, event := range c.story {
			switch event {
			case 'p':
				d.now += 10
			case 'w':
				version = d.do(WatchName, "{t}pass").text
			case 'e':
				if d.expire(FirstAlarm(), 10); len(d.effects) > 0 {
					d.last++
					d.watches.Note(kv.Entry{Position: view.Position{Seq: d.last}, Effects: d.effects})
				}
			}
		}
		if got := d.do(execOf([]string{"{t}pass", version}, []string{"INCR", "{t}n"})...); got.marker != c.want {
			t.Errorf("after %s: %v", c.story, got)
		}
	}
}

func TestAWatchDoesNotOutliveItsChainsLog(t *testing.T) {
	at := func(watches *kv.Watches, number view.Number, seq view.Seq, words ...string) string {
		var r Request
		r.Parse(toArgs(words...))
		turn := kv.Turn{Position: view.Position{View: number, Seq: seq}, Watches: watches}
		effects, reply := r.Execute(kv.NewMemory(), turn, RESP2, nil)
		watches.Note(kv.Entry{Position: turn.Position, Effects: effects})
		return strings.Trim(string(reply), ":\r\n")
	}
	var lost kv.Watches
	exec := execOf([]string{"{t}a", at(&lost, 3, 200, WatchName, "{t}a")}, []string{"SET", "{t}a", "900"})
	var restored kv.Watches
	at(&restored, 5, 10, WatchName, "{t}a")
	at(&restored, 5, 10, "SET", "{t}a", "400")
	for _, seq := range []view.Seq{11, 300} {
		if got := at(&restored, 5, seq, exec...); got != "*-1" {
			t.Errorf("at entry %d of the restored chain, the EXEC gets %q", seq, got)
		}
	}
}
