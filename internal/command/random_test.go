package command

import (
	"bytes"
	"slices"
	"strconv"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/tallow-arcade/picket/internal/model/kv"
)

var (
	someKeys   = []string{"{t}a", "{t}b", "{t}c"}
	someFields = []string{"", "a", "b", "0", "a\r\n"}
	someValues = []string{
		"", "0", "1", "-1", "7", "text", "007", "+1", "-0", " 1", "1.5", "-", "\x00\r\n",
		"9223372036854775807", "-9223372036854775808", "9223372036854775808", "18446744073709551617",
	}
	somePatterns = rapid.StringOfN(rapid.RuneFrom([]rune(`ab0*?[]^-\`)), 0, 6, -1).Filter(func(pattern string) bool {
		// Redis lets "*" match an empty name, but not "**". We let both.
		return len(pattern) < 2 || strings.Trim(pattern, "*") != ""
	})
)

// drawCommand returns a use of the command, which is now and then a wrong one.
func drawCommand(t *rapid.T, s spec) []string {
	pick := func(from ...string) string { return rapid.SampledFrom(from).Draw(t, "word") }
	upTo := func(n int) int { return rapid.IntRange(0, n).Draw(t, "n") }
	words := []string{pick(s.name, strings.ToUpper(s.name))}
	if shapes, found := shapes[s.name]; found {
		return append(words, drawShape(t, shapes)...)
	}
	for _, role := range s.args + strings.Repeat(s.more, upTo(3)) {
		words = append(words, pick(map[rune][]string{'k': someKeys, 'f': someFields, 'v': someValues}[role]...))
	}
	words = drawDeadline(t, s.name, words)
	switch s.name {
	case "hscan", "sscan", "zscan":
		words = append(words[:2], pick("0", "0", "0", "x"))
		for range upTo(2) {
			if option := pick("MATCH", "count", "type"); option == "MATCH" {
				words = append(words, option, somePatterns.Draw(t, "pattern"))
			} else {
				words = append(words, option, pick("1000", "0", "x"))
			}
		}
	}
	if upTo(30) == 29 {
		words = words[:len(words)-1]
	}
	return words
}

// space returns all that the state holds in one space.
func space(state *kv.Memory, space byte) (b kv.Batch) {
	for op := range state.Dump().Ops() {
		if op.Key[0] == space {
			b.Add(op)
		}
	}
	return b
}

func TestTxnIsItsStepsOrNothingAndAtMostOnce(t *testing.T) {
	writes := slices.DeleteFunc(slices.Clone(specs), func(s spec) bool { return !s.write || s.wholeTag || s.name == "spop" })
	rapid.Check(t, func(t *rapid.T) {
		together, apart := newDB(t), newDB(t)
		apart.now = together.now
		var sent [][]string
		var replies []string
		for id := range 20 {
			var steps [][]string
			for range rapid.IntRange(1, 5).Draw(t, "steps") {
				steps = append(steps, drawCommand(t, rapid.SampledFrom(writes).Draw(t, "command")))
			}
			before, want := apart.state.Clone(), reply{marker: '*'}
			for _, step := range steps {
				r := apart.do(step...)
				if r.failed() {
					apart.state, want = before, r
					break
				}
				want.items = append(want.items, r)
			}
			txn := txnOf(strconv.Itoa(id), steps...)
			got := together.do(txn...)
			if got.failed() != want.failed() || !got.failed() && got.String() != want.String() {
				t.Fatalf("%q: got %v, want %v", txn, got, want)
			}
			if !bytes.Equal(space(together.state, kv.SpaceData), space(apart.state, kv.SpaceData)) {
				t.Fatalf("%q left another state than its steps do", txn)
			}
			together.checkCounts()
			sent, replies = append(sent, txn), append(replies, got.String())
		}
		for i, txn := range sent {
			if got := together.do(txn...); got.String() != replies[i] || together.effects != nil {
				t.Fatalf("repeat of %q: got %v and %q, want %v", txn, got, together.effects, replies[i])
			}
		}
	})
}

// FuzzCommands runs a script with a command on each line.
func FuzzCommands(f *testing.F) {
	f.Add("SET a 1 NX GET\nAPPEND a 0\nDECRBY a 3\nMGET a a\nGETDEL a\nSCAN 0 MATCH [a-c]* TYPE string")
	f.Add("HSET h a 1 b 2\nHINCRBY h a 1\nHSCAN h 0 COUNT 1\nHGETALL h\nHDEL h a\nSET h x\nDEL h h")
	f.Add("SADD s a b\nSSCAN s 0 MATCH \\a?\nTXN s id 6 REQUIRE EQ 1 SISMEMBER s a 3 SREM s a 2 DEL s")
	f.Add("FCALL txn 1 k 00000000-03e8-7000-8000-00000000000a 2 INCR k 3 SADD k x")
	f.Fuzz(func(t *testing.T, script string) {
		d := newDB(t)
		for line := range strings.SplitSeq(script, "\n") {
			d.protocol = RESP2 + RESP3 - d.protocol
			words, before := strings.Split(line, " "), space(d.state, kv.SpaceData)
			r := d.do(words...)
			if r.failed() && !bytes.Equal(before, space(d.state, kv.SpaceData)) {
				t.Fatalf("%q changed data, and said %v", line, r)
			}
			if !d.effects.Valid() || d.effects != nil && !d.request.IsWrite() {
				t.Fatalf("%q had the effects %q", line, d.effects)
			}
			d.checkCounts()
		}
	})
}
