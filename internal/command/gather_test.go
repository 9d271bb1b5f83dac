package command

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"slices"
	"sort"
	"strconv"
	"strings"
	"testing"

	"github.com/tallow-arcade/picket/internal/model/kv"
)

// frozen is a state whose scans cost what they yield, unlike kv.Memory's. It counts what is read.
type frozen struct {
	*kv.Memory
	rows []kv.Op
	read int
}

func freeze(d *db) *frozen {
	return &frozen{Memory: d.state, rows: slices.Collect(space(d.state, kv.SpaceData).Ops())}
}

func (s *frozen) Get(key, field []byte) ([]byte, bool) {
	s.read++
	return s.Memory.Get(key, field)
}

func (s *frozen) Fields(key, from []byte, yield func(field, value []byte) bool) {
	first := sort.Search(len(s.rows), func(i int) bool {
		return cmp.Or(bytes.Compare(s.rows[i].Key, key), bytes.Compare(s.rows[i].Field, from)) >= 0
	})
	for _, row := range s.rows[first:] {
		if s.read++; !bytes.Equal(row.Key, key) || !yield(row.Field, row.Value) {
			return
		}
	}
}

func (s *frozen) run(t *testing.T, line string) (kv.Batch, string) {
	var r Request
	if err := r.Parse(toArgs(strings.Fields(line)...)); err != nil {
		t.Fatal(err)
	}
	s.read = 0
	effects, reply := r.Execute(s, kv.Turn{Time: 1 << 40}, RESP2, nil)
	return effects, string(reply)
}

func setOf(t *testing.T, size int) *db {
	d, words := newDB(t), []string{"SADD", "s"}
	for i := range size {
		words = append(words, strconv.Itoa(i))
	}
	d.do(words...)
	return d
}

// A fair pick fails this less than once in 10^8 runs. One that took the member at a random place scores about 9,000 among 500.
func TestPicksAreFair(t *testing.T) {
	for _, size := range []int{10, 500} {
		const each = 20
		state, seen := freeze(setOf(t, size)), map[string]float64{}
		for range each * size {
			_, reply := state.run(t, "SRANDMEMBER s")
			seen[reply]++
		}
		chiSquare := each * float64(size-len(seen))
		for _, times := range seen {
			chiSquare += (times - each) * (times - each) / each
		}
		if limit := float64(size) + 7*math.Sqrt(2*float64(size)) + 20; chiSquare > limit {
			t.Errorf("among %d, chi-square is %.0f, and should be under %.0f", size, chiSquare, limit)
		}
	}
}

func TestPicksFromALargeSet(t *testing.T) {
	const size = 50_000
	d := setOf(t, size)
	state := freeze(d)
	if state.run(t, "SRANDMEMBER s 10"); state.read > size/10 {
		t.Errorf("10 picks took %d reads", state.read)
	}
	effects, reply := state.run(t, "SPOP s 1000")
	d.state.Apply(effects)
	if d.checkCounts(); !strings.HasPrefix(reply, "*1000\r\n") || d.do("SCARD", "s").text != strconv.Itoa(size-1000) {
		t.Errorf("SPOP gave %.10q, and left %v", reply, d.do("SCARD", "s"))
	}
}

func TestCostlyCommandsStopAtALimit(t *testing.T) {
	d := setOf(t, 50_000)
	state := freeze(d)
	for line, want := range map[string]error{
		"SRANDMEMBER s -9223372036854775807":     errGathersTooMuch,
		"SUNION" + strings.Repeat(" s", 50):      errVisitsTooMany,
		"COPY s {s}" + strings.Repeat("k", 1000): errWritesTooMuch,
		"SETRANGE {s}v 9223372036854775807 x":    errValueTooLong,
	} {
		if effects, reply := state.run(t, line); !strings.Contains(reply, want.Error()) || effects != nil {
			t.Errorf("%.30s: got %.100q, want %v", line, reply, want)
		}
	}
	d.do("SET", "long", strings.Repeat("a", 1025))
	if got := d.do("LCS", "long", "long"); got.text != errLCSTooLarge.Error() {
		t.Errorf("LCS: %.100v", got.String())
	}
}

// The other tests' sets fit in one page.
func TestAlgebraOnLargeSets(t *testing.T) {
	const limit = 6 * pageMembers
	d := newDB(t)
	for _, step := range []int{2, 3} {
		words := []string{"SADD", "{t}" + strconv.Itoa(step)}
		for i := 0; i < limit; i += step {
			words = append(words, strconv.Itoa(i))
		}
		d.do(words...)
	}
	for name, in := range map[string]func(i int) bool{
		"SUNION": func(i int) bool { return i%2 == 0 || i%3 == 0 },
		"SINTER": func(i int) bool { return i%6 == 0 },
		"SDIFF":  func(i int) bool { return i%2 == 0 && i%3 != 0 },
	} {
		var want reply
		for i := range limit {
			if in(i) {
				want.marker, want.items = '*', append(want.items, reply{marker: '$', text: strconv.Itoa(i)})
			}
		}
		d.do("COPY", "{t}2", "{t}result", "REPLACE")
		d.do(name+"STORE", "{t}result", "{t}result", "{t}3")
		for _, got := range []reply{d.do(name, "{t}2", "{t}3"), d.do("SMEMBERS", "{t}result")} {
			if canonical("smembers", got) != canonical("smembers", want) {
				t.Errorf("%s has %d members, want %d", name, len(got.items), len(want.items))
			}
		}
	}
	d.do("SADD", "{t}few", "2", "3", "4")
	if both, rest := d.do("SINTER", "{t}2", "{t}few"), d.do("SDIFF", "{t}few", "{t}2"); fmt.Sprint(both, rest) != `*["2" "4"] *["3"]` {
		t.Errorf("with a much smaller set: %v and %v", both, rest)
	}
	d.checkCounts()
}

type briefOnly struct{ refused bool }

func (*briefOnly) Spill([]byte) bool   { return false }
func (*briefOnly) IsFar() bool         { return false }
func (b *briefOnly) MayTakeLong() bool { b.refused = true; return false }

// The event loop tries each read first, and a short reply says nothing of the work behind it.
func TestACostlyReadAsksBeforeItTakesLong(t *testing.T) {
	d := setOf(t, 50_000)
	d.do("SET", "long", strings.Repeat("a", 1000))
	state := freeze(d)
	for line, want := range map[string]bool{"SINTERCARD 2 s s": true, "SDIFF s s": true, "LCS long long LEN": true, "LCS long {long}none": false} {
		var r Request
		var sink briefOnly
		r.Parse(toArgs(strings.Fields(line)...))
		r.SpillTo(&sink)
		state.read = 0
		if r.Read(state, nil, RESP2, nil); sink.refused != want || state.read > 2*briefVisits {
			t.Errorf("%s: asked %t, after %d reads", line, sink.refused, state.read)
		}
	}
}

func TestAnAppendCostsTheSameHoweverLongTheStream(t *testing.T) {
	for _, length := range []int{10, 20_000} {
		d := newDB(t)
		for range length {
			d.do("XADD", "ledger", "*", "coins", "1")
		}
		state := freeze(d)
		for line, want := range map[string][2]int{ // reads and ops
			"XADD ledger * coins 1": {1, 2},
			"XADD ledger MAXLEN " + strconv.Itoa(length) + " * coins 1": {1, 3},
			"XREVRANGE ledger + - COUNT 5":                              {7, 0},
			"XLEN ledger":                                               {1, 0},
		} {
			effects, _ := state.run(t, line)
			if got := [2]int{state.read, len(slices.Collect(effects.Ops()))}; got != want {
				t.Errorf("%s among %d: %v reads and ops, want %v", line, length, got, want)
			}
		}
	}
}

func TestStreamIDsFollowTheChainsTimeAndNeverGoBack(t *testing.T) {
	d := newDB(t)
	for _, step := range []struct {
		now  kv.Timestamp
		want string
	}{{1000, "1000-0"}, {1000, "1000-1"}, {1500, "1500-0"}, {1200, "1500-1"}} {
		d.now = step.now
		if got := d.do("XADD", "{t}ledger", "MAXLEN", "0", "*", "coins", "1"); got.text != step.want {
			t.Errorf("at %d: got %v, want %s", step.now, got, step.want)
		}
	}
	for _, d.now = range []kv.Timestamp{2000, 3000} {
		if got := d.do(txnOf("order", []string{"XADD", "{t}ledger", "*", "coins", "-5"})...); got.String() != `*["2000-0"]` {
			t.Errorf("a TXN at %d: %v", d.now, got)
		}
	}
	for range 2 * defaultTrimLimit {
		d.do("XADD", "{t}ledger", "*", "coins", "1")
	}
	for _, step := range [][2]string{{"~ 0", "10000"}, {"~ 0 LIMIT 7", "7"}, {"~ 1 LIMIT 0", "9993"}} {
		if got := d.do(strings.Fields("XTRIM {t}ledger MAXLEN " + step[0])...); got.text != step[1] {
			t.Errorf("MAXLEN %s removed %v, want %s", step[0], got, step[1])
		}
	}
	d.checkCounts()
}
