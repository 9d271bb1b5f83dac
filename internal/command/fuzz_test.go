package command

import (
	"bytes"
	"fmt"
	"hash/crc32"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/protocol/chain"
)

// FuzzRequests runs every command, alone and in a TXN, an EXEC and a TRANSFER, with words at each limit, over keys that are
// missing, of another type, large, overdue or damaged. None may panic, work without bound, or make an entry that peers refuse.
// A test runs the seeds below. To look further:
//
//	go test ./internal/command -run '^$' -fuzz FuzzRequests
func FuzzRequests(f *testing.F) {
	for seed := range uint64(len(specs) + len(firstSpecs)) { // The first commands get two each, since the sorted sets' keys take some of their draws.
		f.Add(seed, []byte{})
	}
	f.Fuzz(func(t *testing.T, seed uint64, choices []byte) {
		z := &fuzzer{db: newDB(t), choices: choices, random: rand.New(rand.NewPCG(seed, 0)), favourite: &specs[seed%uint64(len(specs))]}
		z.state, z.now = furnished(t), fuzzEpoch
		for range 40 {
			z.step()
		}
		z.checkCounts()
	})
}

// FuzzPages does the same for the commands that have a parser of their own: SCAN, DBSIZE, PICKET FEED and FCALL.
func FuzzPages(f *testing.F) {
	for seed := range uint64(20) {
		f.Add(seed, []byte{})
	}
	f.Fuzz(func(t *testing.T, seed uint64, choices []byte) {
		z := &fuzzer{db: newDB(t), choices: choices, random: rand.New(rand.NewPCG(seed, 0)), favourite: &specs[seed%uint64(len(specs))]}
		z.state, z.now = furnished(t), fuzzEpoch
		history := &entries{}
		history.add(1, z.state.Dump())
		for range 40 {
			z.send(append([]string{"FCALL", "txn", z.word("1")}, z.txn()[1:]...))
			z.scan()
			z.feed(history)
		}
		z.checkCounts()
	})
}

// scan makes a tour, which must end.
func (z *fuzzer) scan() {
	words := []string{"SCAN", z.word("0|0|0|1|-1|18446744073709551615")}
	for range z.below(3) {
		words = append(words, z.word("COUNT|MATCH|TYPE"), z.word(z.oneOf([]string{"v", "hash|string", "*|*[a-k]|[^|\\"})))
	}
	state := z.damaged()
	state.tooMuch = func() { z.t.Fatalf("%.30q reads without end", words) }
	Size(state)
	for s, err := ParseScan(toArgs(words...)); err == nil; {
		_, next := s.Page(state)
		if next == 0 {
			return
		} else if next <= s.Cursor {
			z.t.Fatalf("%.30q goes from %d to %d", words, s.Cursor, next)
		}
		s.Cursor = next
	}
}

func (z *fuzzer) feed(history *entries) {
	history.trimmed = view.Seq(z.below(2))
	first, _ := ParseFeed(toArgs("0", "OLDEST"), feedCluster)
	cursor := first.cursor(view.Position{View: view.Number(z.below(3)), Seq: []view.Seq{0, 1, 2, math.MaxUint64}[z.below(4)]})
	words := []string{z.word("0|0|0|2|-1"), z.word("OLDEST|NEWEST|-|" + cursor), "COUNT", z.word("v"), "RAW"}
	if f, err := ParseFeed(toArgs(words[:2+z.below(4)]...), feedCluster); err == nil {
		if page, err := f.Page(history, nil); (err == nil) != (len(page) > 0) {
			z.t.Fatalf("%.30q has a page of %d bytes, and %v", words, len(page), err)
		}
	}
}

const fuzzEpoch kv.Timestamp = 1_800_000_000_000

var (
	longestKey  = "{t}" + strings.Repeat("k", MaxKey-3)
	longestHome = longestKey[:maxHomeKey]
	fuzzKeys    = []string{"{t}", "{t}none", "{t}n", "{t}s", "{t}h", "{t}m", "{t}x", "{t}rented", "{t}large", "{t}many", "{t}z", "{t}board", longestKey, longestHome}
	fuzzFields  = []string{"", "a", "b", "0", "1", longestKey}
	fuzzValues  = []string{"", "a", "0", "1", "1", "2", "-1", "1000", "1048575", "9223372036854775807", "-9223372036854775808", "1e4932"}
	atTheLimits = []string{longestKey + "k", strings.Repeat("v", MaxValue), strings.Repeat("v", MaxValue+1), strings.Repeat("*k", MaxKey/2)}
	fuzzIDs     = []string{"a", "b", longestKey[:MaxID], "01a3185c-5000-7000-8000-00000000000A", "00000000-0000-7000-8000-000000000001"}

	fuzzShapes = map[string][]string{
		"set": {"key value ?NX|XX|GET|KEEPTTL", "key value PX|EX|PXAT|IFEQ value"}, "getex": {"key ?PERSIST", "key PX|EXAT value"},
		"expire": {"key value ?NX|GT"}, "pexpire": {"key value ?XX|LT"}, "expireat": {"key value"}, "pexpireat": {"key value"},
		"hexpire": {"key value FIELDS 1 field"}, "hpexpire": {"key value FIELDS 2 field field", "key value GT FIELDS 1 field"},
		"hexpireat": {"key value FIELDS 1 field"}, "hpexpireat": {"key value FIELDS 1 field"}, "hpersist": {"key FIELDS 1 field"},
		"httl": {"key FIELDS 1 field"}, "hpttl": {"key FIELDS 1 field"}, "hexpiretime": {"key FIELDS 1 field"}, "hpexpiretime": {"key FIELDS 1 field"},
		"hscan": {"key value ?COUNT value ?MATCH value"}, "sscan": {"key 0 ?COUNT value ?MATCH value"}, "tagscan": {"key value ?MATCH value"},
		"hsetex": {"key PX value FIELDS 1 field value"}, "hgetex": {"key PX value FIELDS 2 field field"},
		"zscan": {"key 0 ?COUNT value ?MATCH value"}, "zadd": {"key value field"},
		"object": {"ENCODING key"}, "setrange": {"key value value"}, "srandmember": {"key value"}, "spop": {"key value"},
		"xadd": {"key * field value", "key MAXLEN value * field value"},
	}
)

// furnished has keys of each type, on both sides of a transfer.
func furnished(t fatal) *kv.Memory {
	d := newDB(t)
	d.now = fuzzEpoch
	d.state.Apply(RaiseHorizon(d.state, fuzzEpoch.Time().AddDate(0, 0, -1)))
	for _, tag := range []string{"{t}", "{u}"} {
		for _, line := range []string{"SET n 100", "SET s text PX 5", "HSET h a 100 b 1", "SADD m a b", "ZADD z 1 a 2 b", "XADD x 1 a b", "XADD x 2 a b", "SETRANGE large 1048575 x"} {
			words := strings.Fields(line)
			words[1] = tag + words[1]
			d.do(words...)
		}
		d.rent(tag+"rented", 10, 1)
	}
	for i := range 300 {
		d.do("SADD", "{t}many", strconv.Itoa(i))
		d.do("ZADD", "{t}board", strconv.Itoa(i%3), strings.Repeat("m", i)+strconv.Itoa(i))
		d.do("XADD", longestHome, "*", "a", "b")
	}
	return d.state
}

type fuzzer struct {
	*db
	choices   []byte // they decide first, and then random
	random    *rand.Rand
	favourite *spec
	requests  int
}

func (z *fuzzer) below(n int) int {
	if len(z.choices) == 0 {
		return z.random.IntN(n)
	}
	choice := int(z.choices[0])
	z.choices = z.choices[1:]
	return choice % n
}

func (z *fuzzer) oneIn(n int) bool           { return z.below(n) == n-1 }
func (z *fuzzer) oneOf(list []string) string { return list[z.below(len(list))] }

func (z *fuzzer) word(kind string) string {
	switch {
	case z.oneIn(100):
		return z.oneOf(atTheLimits)
	case kind == "k" || kind == "key":
		return z.oneOf(fuzzKeys)
	case kind == "f" || kind == "field":
		return z.oneOf(fuzzFields)
	case kind == "v" || kind == "n" || kind == "value":
		return z.oneOf(fuzzValues)
	case someWords[kind] != nil:
		return z.oneOf(someWords[kind])
	}
	return z.oneOf(strings.Split(kind, "|"))
}

func (z *fuzzer) command() (*spec, []string) {
	s := z.favourite
	if z.oneIn(2) {
		s = &specs[z.below(len(specs))]
	}
	kinds := strings.Split(s.args+strings.Repeat(s.more, z.below(3)), "")
	if known := slices.Concat(shapes[s.name], fuzzShapes[s.name]); len(known) > 0 && !z.oneIn(8) {
		kinds = strings.Fields(z.oneOf(known))
	}
	words := []string{s.name}
	for _, kind := range kinds {
		kind, optional := strings.CutPrefix(kind, "?")
		if optional && z.oneIn(2) {
			break
		}
		words = append(words, z.word(kind))
	}
	if s.more != "" && z.oneIn(40) { // It has too many members for the longest key.
		for i := range 9000 * len(s.more) {
			words = append(words, "{t}"+strconv.Itoa(i))
		}
	}
	return s, words
}

func (z *fuzzer) txnStep() []string {
	s, words := z.command()
	if !s.write {
		return append([]string{"REQUIRE", z.word("EQ|NE|GE"), z.word("v")}, words...)
	}
	return words
}

func (z *fuzzer) id() string {
	if z.requests++; z.oneIn(3) {
		return z.oneOf(fuzzIDs)
	}
	return strconv.Itoa(z.requests)
}

func (z *fuzzer) txn() []string { return txnOf(z.id(), z.several(z.txnStep, 2000)...) }

// several makes a few, and now and then repeats them as often as a request's size and most allow.
func (z *fuzzer) several(one func() []string, most int) (all [][]string) {
	size := 0
	for range 1 + z.below(3) {
		all = append(all, one())
		size += len(strings.Join(all[len(all)-1], "  "))
	}
	if z.oneIn(20) {
		return slices.Repeat(all, max(1, min(most/len(all), MaxRequest/size)))
	}
	return all
}

func (z *fuzzer) transferStep() []string {
	if z.oneIn(5) {
		step := z.txnStep()
		for i := range step {
			step[i] = strings.Replace(step[i], "{t}", "{u}", 1)
		}
		return step
	} else if z.oneIn(3) {
		return []string{"XADD", z.word("{t}x|{t}none|" + longestHome), "MAXLEN", z.word("0|5"), z.word("*|3"), "a", "b"}
	}
	kind := z.below(3)
	keys := []string{"{t}" + "nhm"[kind:kind+1], "{u}" + "nhm"[kind:kind+1]}
	if z.oneIn(8) {
		keys[0] = z.word("k")
	}
	if z.oneIn(2) {
		slices.Reverse(keys)
	}
	amount, item := z.word("1|1|1|1|60|9223372036854775807"), z.word("a|b|c")
	return slices.Concat([]string{goodsKinds[kind].name}, keys, [][]string{{amount}, {item, amount}, {item}}[kind])
}

func (z *fuzzer) step() {
	z.now += kv.Timestamp(z.below(3))
	switch z.below(10) {
	case 0, 1:
		z.send(z.txn())
	case 2, 3:
		var watched []string
		if key := z.word("k"); z.oneIn(4) {
			z.send([]string{WatchName, key})
			watched = []string{key, strconv.Itoa(int(z.last) - 1)}
		}
		z.send(execOf(watched, z.several(func() []string {
			if z.oneIn(3) {
				return z.txn()
			}
			_, words := z.command()
			return words
		}, 200)...))
	case 4, 5:
		words := txnOf(z.id(), append(z.several(z.transferStep, maxTransferSteps-1), []string{"GIVE", "{t}n", "{u}n", "1"})...)
		z.send(append([]string{"TRANSFER"}, words[1:]...))
		if z.oneIn(2) {
			z.carry()
		}
	case 6:
		z.send([]string{"OUTCOME", "{t}", z.id()})
		z.carry()
		Expire(z.damaged(), z.now, FirstAlarm(), 8)
		effects, _ := Expire(z.state, z.now, FirstAlarm(), 8)
		z.log(effects)
	default:
		_, words := z.command()
		z.send(words)
	}
}

func (z *fuzzer) send(words []string) {
	if z.request.Parse(toArgs(words...)) == nil {
		z.run(&z.request, words)
	}
}

// carry delivers and settles the oldest transfer.
func (z *fuzzer) carry() {
	var oldest Serial
	ScanOutbox(z.state, 0, func(number Serial, _ view.Slot) bool { oldest = number; return false })
	parcel, found := ParcelIn(z.state, oldest)
	if !found {
		return
	}
	if err := z.request.Parse(parcel.Delivery(0, oldest)); err != nil {
		z.t.Fatalf("a delivery does not parse: %v", err)
	}
	if z.oneIn(4) { // Its reply is lost.
		z.run(&z.request, []string{"DELIVER"})
	}
	if settlement, err := parcel.Settlement(z.run(&z.request, []string{"DELIVER"})); err == nil {
		if z.oneIn(2) { // The keys change meanwhile.
			z.send([]string{z.word("SET|SADD|PEXPIRE"), z.word("{t}n|{t}h|{t}m|{t}x"), "5"})
		}
		if reply := z.run(settlement, []string{"settle"}); reply[0] != ':' && settlement.PutOff() == nil {
			z.t.Fatalf("a settlement gets %q", reply)
		}
	}
}

// run runs a request as a head may: over damage and with too little budget, whose effects are dropped, and then in earnest.
func (z *fuzzer) run(r *Request, words []string) (reply []byte) {
	what := fmt.Sprintf("%.30q", words[:min(len(words), 30)])
	turn := kv.Turn{Position: view.Position{Seq: z.last + 1}, Time: z.now, Watches: &z.watches, Overdue: z.oneIn(2), Format: z.format}
	if z.oneIn(10) {
		turn.Doubt.Span = z.now
	}
	if z.oneIn(10) {
		turn.FullMember, turn.Exhausted = "n1", z.oneIn(2)
	}
	protocol := RESP2
	if !r.IsInternal() && z.oneIn(2) {
		protocol = RESP3
	}
	var effects kv.Batch
	for _, state := range []*worn{z.damaged(), z.damaged(), {Reader: z.state}} {
		brief := kv.Budget(z.below(30))
		turn.Budget = &brief
		r.Execute(state, turn, protocol, nil)
		turn.Budget = nil
		state.tooMuch = func() { z.t.Fatalf("%s reads without end", what) }
		if effects, reply = r.Execute(state, turn, protocol, nil); len(effects) > chain.MaxEffects {
			z.t.Fatalf("%s makes an entry of %d bytes", what, len(effects))
		}
	}
	if len(reply) == 0 || r.IsWrite() && len(reply) > 2*MaxWriteReply {
		z.t.Fatalf("%s has a reply of %d bytes", what, len(reply))
	}
	z.log(effects)
	return reply
}

// log does with an entry what its readers do.
func (z *fuzzer) log(effects kv.Batch) {
	if !ValidRows(effects) {
		z.t.Fatalf("a restore would refuse %.300q", effects)
	}
	z.last++
	z.state.Apply(effects)
	z.watches.Note(kv.Entry{Position: view.Position{Seq: z.last}, Effects: effects})
	Feed{}.appendEntry(nil, kv.Entry{Effects: effects})
	SettlementIn(effects)
	DeliveryIn(effects)
}

// damaged hides some fields, some whole keys, or all from some moment on, as a bad value, record or table does.
func (z *fuzzer) damaged() *worn {
	salt, share, left := uint32(z.below(256)), uint32(2+z.below(6)), z.below(12)
	return &worn{Reader: z.state, hides: []func(key, field []byte) bool{
		func(key, field []byte) bool {
			return crc32.Update(salt+uint32(len(key)), crc32.IEEETable, slices.Concat(key[:min(len(key), 16)], field))%share == 0
		},
		func(key, _ []byte) bool { return crc32.Update(salt, crc32.IEEETable, key)%share == 0 },
		func(_, _ []byte) bool { left--; return left < 0 },
	}[z.below(3)]}
}

// worn is a state that counts what is read of it, as a kv.Budget does, and may fail to show some of it.
type worn struct {
	kv.Reader
	hides   func(key, field []byte) bool
	work    int
	tooMuch func()
	// A kv.Memory sorts for every scan, and a request may make a million. The state does not change while it is worn.
	rows map[string][]kv.Op
	keys [][]byte
}

func (w *worn) shows(key, field, value []byte) bool {
	if w.work += 1 + len(value)>>10; w.work > 2*maxWork {
		w.tooMuch()
	}
	return w.hides == nil || !w.hides(key, field)
}

func (w *worn) Get(key, field []byte) ([]byte, bool) {
	if value, found := w.Reader.Get(key, field); w.shows(key, field, value) {
		return value, found
	}
	return nil, false
}

// FirstByte may work where Get does not.
func (w *worn) FirstByte(key, field []byte) (byte, bool) {
	if w.shows(key, field, nil) || w.work%2 == 0 {
		return w.Reader.FirstByte(key, field)
	}
	return 0, false
}

func (w *worn) Fields(key, from []byte, yield func(field, value []byte) bool) {
	rows, listed := w.rows[string(key)]
	if !listed {
		w.Reader.Fields(key, nil, func(field, value []byte) bool {
			rows = append(rows, kv.Op{Field: bytes.Clone(field), Value: value})
			return true
		})
		if w.rows == nil {
			w.rows = map[string][]kv.Op{}
		}
		w.rows[string(key)] = rows
	}
	first, _ := slices.BinarySearchFunc(rows, from, func(row kv.Op, from []byte) int { return bytes.Compare(row.Field, from) })
	for _, row := range rows[first:] {
		if shown := w.shows(key, row.Field, row.Value); shown && !yield(row.Field, row.Value) || !shown && w.work%2 != 0 { // Newer changes may still be listed.
			return
		}
	}
}

func (w *worn) Keys(from []byte, yield func(key []byte) bool) {
	if len(w.keys) == 0 || w.keys[0][0] != from[0] {
		w.keys = nil
		w.Reader.Keys(from[:1], func(key []byte) bool { w.keys = append(w.keys, bytes.Clone(key)); return true })
	}
	first, _ := slices.BinarySearchFunc(w.keys, from, bytes.Compare)
	for _, key := range w.keys[first:] {
		if !yield(key) {
			return
		}
	}
}

// A long write holds up its chain's others, and the limits on bytes do not count what is undone, or is read and not kept.
func TestAWritesWorkIsBounded(t *testing.T) {
	d := newDB(t)
	var large [][]string
	for i := range 7 {
		large = append(large, []string{"SETRANGE", fmt.Sprint("{t}", i), "1048575", "x"})
	}
	d.do(txnOf("fill", large...)...)
	d.do(txnOf("large", [][]string{{"GETDEL", "{t}0"}, {"GETDEL", "{t}1"}, {"GETDEL", "{t}2"}, {"GETDEL", "{t}3"}}...)...)
	d.want("DEL {t}4 {t}5 {t}6", ":3")
	var undone [][]string
	for i := range maxQueuedTxns {
		undone = append(undone, txnOf(strconv.Itoa(i), append(large, []string{"REQUIRE", "EQ", "1", "EXISTS", "{t}none"})...))
	}
	for name, words := range map[string][]string{
		"writes that are undone": execOf(nil, undone...),
		"a large receipt":        execOf(nil, slices.Repeat([][]string{txnOf("large", []string{"INCR", "{t}n"})}, maxQueuedTxns)...),
	} {
		if err := d.request.Parse(toArgs(words...)); err != nil {
			t.Fatal(err)
		}
		budget := kv.Budget(maxWork + maxWork/2)
		effects, reply := d.request.Execute(d.state, kv.Turn{Budget: &budget}, RESP2, nil)
		if len(effects) > 0 || !bytes.HasSuffix(reply, []byte(errTooMuchWork.Error()+"\r\n")) {
			t.Errorf("%s: the reply is %.100q, with %d units of work left", name, reply, budget)
		}
	}
}
