package command

import (
	"strconv"
	"testing"

	"github.com/tallow-arcade/picket/internal/model/kv"
)

// A run is thrown away if its reply outgrows its room, or it needs the disk. If the next drew afresh, long members and cold ones would come up less often.
func TestPicksAreTheSameInEachRunOfARequest(t *testing.T) {
	for _, size := range []int{20, 500} { // One is read in one pass, the other by buckets.
		d := newDB(t)
		for i := range size {
			name := strconv.Itoa(i)
			d.do("SADD", "{t}set", name)
			d.do("HSET", "{t}hash", name, "1")
			d.do("ZADD", "{t}sorted", "1", name)
		}
		for _, words := range [][]string{
			{"SPOP", "{t}set"},
			{"SRANDMEMBER", "{t}set", "-3"},
			{"HRANDFIELD", "{t}hash", "3"},
			{"ZRANDMEMBER", "{t}sorted"},
			txnOf("id", []string{"SPOP", "{t}set", "2"}, []string{"ZRANDMEMBER", "{t}sorted"}),
			execOf(nil, txnOf("id", []string{"SPOP", "{t}set"})),
			evalOf("return {redis.call('spop', KEYS[1]), math.random(100)}", "{t}set"),
		} {
			var r Request
			replies := map[string]bool{}
			for range 20 {
				if err := r.Parse(toArgs(words...)); err != nil {
					t.Fatal(err)
				}
				turn := kv.Turn{Format: d.format}
				_, first := r.Execute(d.state, turn, RESP2, nil)
				if _, again := r.Execute(d.state, turn, RESP2, nil); string(again) != string(first) {
					t.Fatalf("%q: %q, and then %q", words, first, again)
				}
				replies[string(first)] = true
			}
			if len(replies) == 1 {
				t.Errorf("%q always gives %v", words, replies)
			}
		}
	}
}

func TestTheScriptsOfARequestDrawApart(t *testing.T) {
	draw := evalOf("return math.random(1e15)")
	if got := newDB(t).do(txnOf("id", draw, draw)...); got.items[0].text == got.items[1].text {
		t.Error(got)
	}
}
