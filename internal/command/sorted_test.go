package command

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/tallow-arcade/picket/internal/model/format"
	"github.com/tallow-arcade/picket/internal/model/kv"
)

// checkRanking fails unless a sorted set's ranking has just its members, in order, within the bounds, in pages of the
// right sizes, and with no page left over. It returns the height.
func (d *db) checkRanking(key []byte) int {
	d.t.Helper()
	x := newExecution()
	x.begin(d.state, kv.Turn{}, nil)
	z := x.sortedSet(key)
	var ranked, members [][]byte
	rows := 0
	var check func(t *subtree, level int, least, limit []byte)
	check = func(t *subtree, level int, least, limit []byte) {
		p := z.read(t, level) // It checks the counts.
		if p == nil {
			d.t.Fatalf("%q, page %d: %v", key, t.number, x.err)
		}
		if rows += 1 + min(level, 1); p.isTooLarge() || t.number >= z.nextPage || level > 0 && (len(p.children) < 2 || len(p.items[0]) > 0) {
			d.t.Fatalf("%q: page %d has %d items of %d bytes", key, t.number, len(p.items), p.size())
		}
		for i, item := range p.items {
			if level > 0 {
				bounds := slices.Concat([][]byte{least}, p.items[1:], [][]byte{limit})
				check(&p.children[i], level-1, bounds[i], bounds[i+1])
			} else if ranked = append(ranked, item); bytes.Compare(item, least) < 0 || limit != nil && bytes.Compare(item, limit) >= 0 {
				d.t.Fatalf("%q: %q is not between %q and %q", key, item, least, limit)
			}
		}
	}
	check(&z.root, z.height, nil, nil)
	d.state.Fields(key, []byte{fieldDeadline + 1}, func(field, value []byte) bool {
		if isIndex(field) {
			rows--
		} else {
			members = append(members, slices.Concat(value, field[memberPrefixLen:]))
		}
		return true
	})
	if slices.SortFunc(members, bytes.Compare); rows != 0 || !slices.EqualFunc(ranked, members, bytes.Equal) {
		d.t.Fatalf("%q ranks %d of %d members, and has %d rows too many", key, len(ranked), len(members), -rows)
	}
	return z.height
}

// scores is the model of a sorted set.
type scores map[string]int

func (s scores) inOrder() []string {
	return slices.SortedFunc(maps.Keys(s), func(a, b string) int { return cmp.Or(cmp.Compare(s[a], s[b]), cmp.Compare(a, b)) })
}

// The comparison with Redis draws few members, so this is what splits and merges pages, at every level.
func TestASortedSetMatchesItsModelAsItGrowsAndShrinks(t *testing.T) {
	for name, shape := range map[string]struct {
		names, scores, height int
		prefix                func(n int) int // the length of a name's padding
	}{
		"a leaderboard":     {6000, 1 << 30, 2, func(int) int { return 8 }},
		"few scores":        {6000, 3, 2, func(int) int { return 8 }},
		"one score":         {3000, 1, 2, func(int) int { return 40 }},
		"the longest names": {700, 1, 3, func(int) int { return MaxKey - 4 }},
		"mixed names":       {1500, 2, 2, func(n int) int { return []int{0, 3, 200, 1000}[n%4] }},
	} {
		t.Run(name, func(t *testing.T) {
			d, model, random, tallest := newDB(t), scores{}, rand.New(rand.NewPCG(1, 2)), 0
			member := func() string {
				n := random.IntN(shape.names)
				return strings.Repeat("m", shape.prefix(n)) + strconv.Itoa(n)
			}
			want := func(got reply, names []string) {
				t.Helper()
				if got.failed() || !slices.Equal(wordsIn(got), names) {
					t.Fatalf("got %.200v, want %.200q", got, names)
				}
			}
			for step := range 240 {
				order, growing, words := model.inOrder(), step%120 < 50, []string{"ZADD", "{t}z"}
				switch n, kind := 1+random.IntN(shape.names/12), random.IntN(4); {
				case growing && kind > 0 || step%10 == 0:
					for range n {
						name, score := member(), random.IntN(shape.scores)-shape.scores/2
						words, model[name] = append(words, strconv.Itoa(score), name), score
					}
					d.do(words...)
				case kind == 0:
					for words[0] = "ZREM"; n > 0; n-- {
						words = append(words, member())
						delete(model, words[len(words)-1])
					}
					d.do(words...)
				default:
					n = min(n/2, len(order))
					first := []int{0, len(order) - n, random.IntN(len(order) - n + 1)}[kind-1]
					d.do([][]string{
						{"ZPOPMIN", "{t}z", strconv.Itoa(n)}, {"ZPOPMAX", "{t}z", strconv.Itoa(n)},
						{"ZREMRANGEBYRANK", "{t}z", strconv.Itoa(first + 1 - min(n, 1)), strconv.Itoa(first + max(n, 1) - 1)},
					}[kind-1]...)
					for _, name := range order[first : first+n] {
						delete(model, name)
					}
				}
				order = model.inOrder()
				if want(d.do("ZRANGE", "{t}z", "0", "-1"), order); len(order) == 0 {
					d.checkCounts()
					continue
				}
				tallest = max(tallest, d.checkRanking(d.request.keys[0]))
				rank := random.IntN(len(order))
				d.want("ZRANK {t}z "+order[rank], fmt.Sprint(":", rank))
				score := model[order[rank]]
				below := slices.IndexFunc(order, func(name string) bool { return model[name] == score })
				d.want(fmt.Sprint("ZCOUNT {t}z -inf (", score), fmt.Sprint(":", below))
				slices.Reverse(order)
				order = slices.DeleteFunc(order, func(name string) bool { return model[name] > score })
				want(d.do("ZRANGE", "{t}z", strconv.Itoa(score), "-inf", "BYSCORE", "REV", "LIMIT", "1", "70"), order[1:min(71, len(order))])
			}
			if tallest < shape.height || tallest > 6 {
				t.Errorf("the ranking had %d levels of branches", tallest)
			}
			for d.do("ZPOPMIN", "{t}z", "100").text != "0" {
			}
			if left := space(d.state, kv.SpaceData); len(left) > 0 {
				t.Errorf("an empty sorted set left %.200q", left)
			}
		})
	}
}

func (d *db) rankPlayers(key string, count int) {
	for first := 0; first < count; first += 1000 {
		words := []string{"ZADD", key}
		for i := first; i < min(count, first+1000); i++ {
			words = append(words, strconv.Itoa(i*7919%100_003), "player:"+strconv.Itoa(i))
		}
		d.do(words...)
	}
}

// No command on a few members scans, so neither tombstones nor other pending writes can slow it.
func TestRankingCostsAFewLookupsAndSmallWrites(t *testing.T) {
	for members, levels := range map[int]int{10: 0, 1000: 2, 100_000: 3} {
		d := newDB(t)
		d.rankPlayers("z", members)
		state := &meter{Memory: d.state, rows: slices.Collect(d.state.Dump().Ops())}
		for line, paths := range map[string]int{
			"ZSCORE z player:5": 0, "ZCARD z": 0, "ZRANK z player:5": 1, "ZREVRANGE z 0 9 WITHSCORES": 2, "ZCOUNT z 10 90000": 2,
			"ZRANGEBYSCORE z 0 inf LIMIT 900 1": 3, "ZADD z 5 new": 1, "ZINCRBY z 50000 player:5": 2, "ZPOPMIN z": 2,
		} {
			var r Request
			r.Parse(toArgs(strings.Fields(line)...))
			state.gets, state.scanned = 0, 0
			effects, reply := r.Execute(state, kv.Turn{Format: format.Known.Newest}, RESP2, nil)
			if reply[0] == '-' || state.scanned > 0 || state.gets > 3+paths*(1+2*levels) || len(effects) > 2500 {
				t.Errorf("%s among %d: %q, with %d gets, %d scanned and %d bytes of effects", line, members, reply, state.gets, state.scanned, len(effects))
			}
		}
	}
}

func TestScoresAreWrittenAsRedisDoes(t *testing.T) {
	d := newDB(t)
	for sent, want := range map[string]string{
		"1.0": "1", "-0": "0", "0.1": "0.1", "+Infinity": "inf", "-inf": "-inf", "0x10": "16", "1e17": "100000000000000000", "1e19": "1e+19",
		"12345678901234567890": "12345678901234567000", "1e-6": "0.000001", "1e-7": "1e-7", "-0.00012345": "-1.2345e-4", "0.0012345": "0.0012345",
		"1234567.1234567": "1.2345671234567e+6", "5e-324": "5e-324", "1.7976931348623157e308": "1.7976931348623157e+308",
	} {
		d.do("ZADD", "z", sent, "a")
		d.want("ZSCORE z a", strconv.Quote(want))
	}
	for range 10_000 {
		a, b := math.Float64frombits(rand.Uint64()), math.Float64frombits(rand.Uint64())
		if math.IsNaN(a) || math.IsNaN(b) {
			continue
		}
		again, inRange, _ := strtod(appendScore(nil, scoreIn(newEntry(a, nil))))
		if again != a || !inRange || cmp.Compare(a, b) != bytes.Compare(newEntry(a, nil), newEntry(b, nil)) {
			t.Fatalf("%v comes back as %v, or is out of order with %v", a, again, b)
		}
	}
}

func TestAFullDiskTakesOnlyRemovalsFromASortedSet(t *testing.T) {
	d := newDB(t)
	d.rankPlayers("{t}z", 100)
	for line, want := range map[string][2]bool{ // whether it is taken with the reserve, and without
		"ZADD {t}z 1 new": {}, "ZINCRBY {t}z 1 player:1": {}, "ZUNIONSTORE {t}y 1 {t}z": {}, "DEL {t}z": {true, true},
		"ZREM {t}z player:1": {true}, "ZPOPMAX {t}z": {true}, "ZMPOP 1 {t}z MIN": {true}, "TXN {t} id 4 ZREMRANGEBYRANK {t}z 0 9": {true},
	} {
		for i, exhausted := range []bool{false, true} {
			d.request.Parse(toArgs(strings.Fields(line)...))
			effects, reply := d.request.Execute(d.state, kv.Turn{Format: format.Known.Newest, FullMember: "n1", Exhausted: exhausted}, RESP2, nil)
			if want[i] != (len(effects) > 0) || want[i] == bytes.HasPrefix(reply, []byte("-NOSPACE")) {
				t.Errorf("%s, exhausted %v: %q", line, exhausted, reply)
			}
		}
	}
}

func TestAScriptKeepsABoardToItsBest(t *testing.T) {
	const source = `redis.call('ZADD', KEYS[1], 'GT', ARGV[1], ARGV[2]); redis.call('ZREMRANGEBYRANK', KEYS[1], 0, -3)
		assert(ARGV[2] ~= 'cheat'); return redis.call('ZREVRANGE', KEYS[1], 0, -1, 'WITHSCORES')`
	d := newDB(t)
	for _, play := range [][3]string{{"1.5", "ann", `*["ann" "1.5"]`}, {"3", "bob", `*["bob" "3" "ann" "1.5"]`}, {"9", "cheat"}, {"2", "cy", `*["bob" "3" "cy" "2"]`}} {
		if got := d.do("EVAL", source, "1", "top", play[0], play[1]); got.failed() != (play[2] == "") || !got.failed() && got.String() != play[2] {
			t.Errorf("%q: %v", play, got)
		}
	}
	d.checkCounts()
}

func TestALargeRemovalOrStoreIsWholeOrRefused(t *testing.T) {
	d, key := newDB(t), "{t}"+strings.Repeat("k", 200)
	d.rankPlayers(key, 50_000)
	for _, line := range []string{"ZREMRANGEBYRANK " + key + " 1 -1", "ZPOPMIN " + key + " 49000", "ZRANGESTORE " + key + " " + key + " 0 -1"} {
		if d.want(line, "-"+errWritesTooMuch.Error()); d.effects != nil {
			t.Errorf("%.20s had effects", line)
		}
	}
	d.want("ZUNIONSTORE {t}z 1 "+key, ":50000")
	d.want("RENAME {t}z {t}y", "+OK")
	d.want("ZREMRANGEBYSCORE "+key+" -inf inf", ":50000")
	d.want("ZADD {t}y 1 "+longestKey+"k", "-"+errFieldTooLong.Error())
	d.checkCounts()
}

func TestASortedSetThatLacksAPageSaysSoAndCanBeDeleted(t *testing.T) {
	d := newDB(t)
	d.rankPlayers("z", 200)
	var lost kv.Batch
	lost.Add(kv.Op{Kind: kv.Delete, Key: d.request.keys[0], Field: []byte{fieldPage, 0}})
	d.state.Apply(lost)
	for _, line := range []string{"ZRANGE z 0 -1", "ZRANK z player:0", "ZADD z -1 a", "ZPOPMIN z"} {
		d.want(line, "-"+errBrokenRanking.Error())
	}
	d.want("DEL z", ":1")
	d.checkCounts()
}
