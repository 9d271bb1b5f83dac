package store

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/command/acl"
	"github.com/tallow-arcade/picket/internal/model/format"
	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/store/blob"
)

type roughClock struct{ kv.Timestamp }

func (c roughClock) RoughTimeOfDay() kv.Timestamp { return c.Timestamp }

// dice make up requests on a few keys of every type.
type dice struct{ *rand.Rand }

func (d dice) of(choices ...string) string { return choices[d.IntN(len(choices))] }

func (d dice) key(kind string) string {
	if d.IntN(10) == 0 {
		kind = d.of("string", "hash", "set", "sorted", "absent")
	}
	return fmt.Sprint(d.of("{a}", "b:"), kind, d.IntN(3))
}

func (d dice) member() string {
	n := d.IntN(1 << d.IntN(10))
	return fmt.Sprint(strings.Repeat("m", []int{0, 1, 5, 13, 15, 125}[n%6]), n)
}

func (d dice) value() string {
	switch d.IntN(300) {
	case 0:
		return "\xff\xb1" + strings.Repeat("r", 17) // It looks like a reference.
	case 1:
		return strings.Repeat("large", blob.MaxInline/5+d.IntN(1<<d.IntN(15)))
	}
	return strings.Repeat("v", 1+d.IntN(1<<d.IntN(8)))
}

func (d dice) some(word func() string) (words string) {
	for range 1 + d.IntN(1<<d.IntN(6)) {
		words += " " + word()
	}
	return words
}

func (d dice) write() string {
	switch d.IntN(16) {
	case 0:
		return "SET " + d.key("string") + " " + d.value()
	case 1:
		return "SET " + d.key("string") + " " + strings.Repeat(d.value(), 1+d.IntN(100))
	case 2:
		return d.of("DEL ", "PERSIST ", "PERSIST ") + d.key(d.of("string", "string", "hash", "set", "sorted"))
	case 3:
		return fmt.Sprint("PEXPIRE ", d.key(d.of("string", "hash", "set")), " ", 1+d.IntN(1000))
	case 4:
		return fmt.Sprint("HPEXPIRE ", d.key("hash"), " ", 1+d.IntN(1000), " FIELDS 1 ", d.member())
	case 5, 6:
		return "SADD " + d.key("set") + d.some(d.member)
	case 7:
		return "ZADD " + d.key("sorted") + d.some(func() string { return fmt.Sprint(d.NormFloat64(), " ", d.member()) })
	case 8:
		return "SREM " + d.key("set") + d.some(d.member)
	case 9:
		return "HDEL " + d.key("hash") + d.some(d.member)
	}
	return "HSET " + d.key("hash") + d.some(func() string { return d.member() + " " + d.value() })
}

var readsByKind = map[string][3]string{ // with no member, with one, and with several
	"string": {"GET get STRLEN GET TYPE PTTL", "GET EXISTS", "GET MGET"},
	"hash":   {"HLEN HGETALL hGetAll HKEYS HVALS", "HGET HEXISTS HSTRLEN", "HMGET"},
	"set":    {"SCARD SMEMBERS", "SISMEMBER", "SMISMEMBER"},
	"sorted": {"ZCARD EXISTS", "ZSCORE ZRANK", "ZMSCORE"},
}

func (d dice) read() string {
	kind, shape := d.of("string", "hash", "hash", "set", "sorted"), d.IntN(3)
	name := d.of(strings.Fields(readsByKind[kind][shape])...)
	if d.IntN(20) == 0 {
		shape = d.IntN(3)
	}
	members := [...]string{"", " " + d.member(), d.some(d.member)}[shape]
	if d.IntN(100) == 0 {
		members += strings.Repeat("x", command.MaxKey)
	}
	return name + " " + d.key(kind) + members
}

// The general path reads a plain map here, so the cache is held to that too.
func TestALookupAnswersAsARequestDoesOrDeclines(t *testing.T) {
	t.Parallel()
	users := []*acl.User{nil, nil, acl.Unlimited("all")}
	for _, rules := range []string{"~{a}* +@all", "%W~{a}* %R~b:* +@read", "~* +@hash -hget +scard", "~* +txn"} {
		user, err := acl.Limited("limited", rules)
		must(t, err)
		users = append(users, user)
	}
	const most = 20 << 10
	answered, apart, timed := map[string]int{}, 0, 0
	for seed := range uint64(4) {
		s, model, d := roomyStore(t, vfs.NewMem()), kv.NewMemory(), dice{rand.New(rand.NewPCG(seed, 1))}
		var lookup command.Lookup
		var g Glance
		var scratch command.Scratch
		for seq := range view.Seq(400) {
			turn := kv.Turn{Time: 1000, Format: format.Known.Newest}
			e := entry(seq + 1)
			e.Effects, _ = parsed(t, d.write()).Execute(model, turn, command.RESP2, nil)
			s.commit(1, e)
			model.Apply(e.Effects)

			for range 25 {
				words, user := bytes.Fields([]byte(d.read())), users[d.IntN(len(users))]
				protocol, clock := command.Protocol(2+d.IntN(2)), roughClock{kv.Timestamp(1000 + d.IntN(2)*d.IntN(1100))}
				var request command.Request
				refusal := request.Parse(words)
				if refusal == nil {
					request.SetUser(user)
					refusal = request.Permit(words)
				}
				isRow := lookup.Parse(words) && lookup.IsRow(words, command.RightsOf(user), user.Keys())
				if !isRow && !lookup.MayRun(words) {
					continue
				}
				var want []byte
				if refusal == nil {
					want = request.Read(model, clock, protocol, []byte("+OK\r\n"))
				}
				s.Aim(&g, 1, lookup.Keys()[0])
				g.Attach(s.Chain(1))
				whole, field := lookup.Needs()
				g.Fetch(whole)
				if g.FetchField(field); !g.Open() {
					continue
				}
				got, ok := append(make([]byte, 0, d.IntN(300)), "+OK\r\n"...), false
				if isRow {
					got, ok = lookup.Answer(words, &g, clock, protocol, most, got)
				} else {
					got, ok = lookup.Run(&scratch, words, user, 0, &g, clock, protocol, most, got)
				}
				copies := g.copyTo != nil
				if !g.Close() || !ok {
					continue
				}
				if !bytes.Equal(got, want) || len(got) > len("+OK\r\n")+most {
					t.Fatalf("%.200q at %d gave %.200q (%d bytes), and a request %.200q", words, clock, got, len(got), want)
				}
				if isRow && g.Open() { // A batch answers it again, with no new Parse, if a read before it was not confirmed.
					again, ok := lookup.Answer(words, &g, clock, protocol, most, []byte("+OK\r\n"))
					if g.CloseFromDisk() && ok && !bytes.Equal(again, want) {
						t.Fatalf("%.200q gave %.200q the second time, and a request %.200q", words, again, want)
					}
				}
				answered[lookup.Name()]++
				if first, _ := model.FirstByte(lookup.Keys()[0], nil); first >= 0x80 {
					timed++
				}
				if copies {
					apart++
				}
			}
		}
	}
	if len(answered) != 22 || apart < 25 || timed < 500 {
		t.Errorf("it answered too few: %v, of which %d lay apart, and %d were of keys with deadlines", answered, apart, timed)
	}
}

func TestALookupAllocatesNothing(t *testing.T) {
	s := roomyStore(t, vfs.NewMem())
	for seq, line := range []string{"SET save " + strings.Repeat("s", 5000), "HSET bag" + strings.Repeat(" item 1", 3)} {
		e := entry(view.Seq(seq + 1))
		e.Effects, _ = parsed(t, line).Execute(kv.NewMemory(), kv.Turn{Format: format.Known.Newest}, command.RESP2, nil)
		s.commit(1, e)
	}
	var lookup command.Lookup
	var g Glance
	c, out := s.Chain(1), make([]byte, 0, 8<<10)
	for _, line := range []string{"GET save", "GET absent", "HGET bag item", "HGETALL bag", "HMGET bag item other"} {
		words := bytes.Fields([]byte(line))
		if allocations := testing.AllocsPerRun(100, func() {
			lookup.Parse(words)
			s.Aim(&g, 1, lookup.Keys()[0])
			if g.Attach(c); !g.Open() {
				t.Fatalf("the key of %s is not at hand", line)
			}
			if _, ok := lookup.Answer(words, &g, nil, command.RESP2, cap(out), out); !g.Close() || !ok {
				t.Fatalf("%s was declined", line)
			}
		}); allocations > 0 {
			t.Errorf("%s takes %v allocations", line, allocations)
		}
	}
}
