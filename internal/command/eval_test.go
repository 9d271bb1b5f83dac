package command

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/tallow-arcade/picket/internal/command/script"
	"github.com/tallow-arcade/picket/internal/model/kv"
)

func evalOf(source string, keys ...string) []string {
	return append([]string{"EVAL", source, strconv.Itoa(len(keys))}, keys...)
}

// gives checks a reply, or its start if want ends in "...".
func (d *db) gives(want string, words ...string) {
	d.t.Helper()
	got := d.do(words...).String()
	if start, partly := strings.CutSuffix(want, "..."); got != want && (!partly || !strings.HasPrefix(got, start)) {
		d.t.Fatalf("%.200q: got %.300s, want %s", words, got, want)
	}
	d.checkCounts()
}

func TestAScriptIsAllOrNothing(t *testing.T) {
	d := newDB(t)
	d.do("SET", "{t}text", "x")
	for ending, want := range map[string]string{
		"error('boom')":                           "-ERR user_script:1: boom script: ...",
		"redis.call('incr', KEYS[2])":             "-ERR value is not an integer or out of range script: ...",
		"return redis.error_reply('SOLD out')":    "-SOLD out",
		"pcall(function() while true do end end)": "-ERR script exceeds its limit of 5 million steps...",
		"pcall(string.rep, 'x', 1e9)":             "-ERR script exceeds its limit of 32 MiB...",
		"local s = ('x'):rep(1e6) for i = 1, 9 do redis.pcall('set', '{t}' .. i, s) end": "-ERR request would write more than 8 MiB...",
	} {
		d.gives(want, evalOf("redis.call('incr', KEYS[1]) "+ending, "{t}n", "{t}text")...)
		if d.effects != nil {
			t.Errorf("%s has left effects", ending)
		}
	}
	d.gives(":2", evalOf("redis.call('incr', KEYS[1]) redis.pcall('mset', KEYS[1]) redis.pcall('incr', KEYS[2]) return redis.call('incr', KEYS[1])", "{t}n", "{t}text")...)
}

func TestTheKeysAndCommandsThatAScriptMayUse(t *testing.T) {
	d := newDB(t)
	const undeclared = "-ERR Script attempted to access a key that is not in KEYS..."
	d.gives(":1", evalOf("return redis.call('incr', KEYS[1] .. ':more')", "{t}n")...)
	d.gives(undeclared, evalOf("return redis.call('incr', '{u}n')", "{t}n")...)
	d.gives(undeclared, evalOf("return redis.call('incr', 't')", "{t}n")...) // It is in the slot, but an erasure would miss it.
	d.gives(undeclared, evalOf("return redis.call('incr', 'other')", "plain")...)
	d.gives(undeclared, evalOf("return redis.call('get', '{t}n')")...)
	d.gives(undeclared, "EVAL_RO", "return redis.call('get', '{t}other')", "1", "{t}n")
	d.gives("-CROSSSLOT...", evalOf("return 1", "a", "b")...)
	d.gives("-ERR Write commands are not allowed...", "EVAL_RO", "return redis.call('del', KEYS[1])", "1", "{t}n")
	d.gives("-ERR Write commands are not allowed...", evalOf("#!lua flags=no-writes\nreturn redis.call('del', KEYS[1])", "{t}n")...)
	if d.request.IsWrite() {
		t.Error("a script with no-writes goes to the head")
	}
	for _, call := range []string{"'eval', 'return 1', 0", "'tagerase', KEYS[1]", "'txn', KEYS[1]"} {
		d.gives("-ERR This Redis command is not allowed from script...", evalOf("return redis.call("+call+")", "{t}n")...)
	}
	d.gives("-ERR Unknown Redis command called from script...", evalOf("return redis.call('picket.watch', KEYS[1])", "{t}n")...)
	d.now = 1798000000123
	d.gives(`*["1798000000" "123000"]`, evalOf("return redis.call('time')")...)
	d.gives("-ERR Number of keys can't be greater...", "EVAL", "return 1", "2", "a")
	d.gives("-ERR Number of keys can't be negative", "EVAL", "return 1", "-1")
	d.gives("-ERR a TRANSFER's script needs a key...", "TRANSFER", "{t}", "id", "4", "GIVE", "{t}n", "{u}n", "1", "4", "EVAL", "return 1", "1", "{t}n")
	d.gives("-ERR 'get' cannot be a step of a TRANSFER...", "TRANSFER", "{t}", "id", "4", "GIVE", "{t}n", "{u}n", "1", "2", "GET", "{u}n")
}

// A script's words lie in a buffer that its next command, or another player's script, writes over.
func TestAScriptsCommandsReachTheirOwnKeysWhateverRanBefore(t *testing.T) {
	d := newDB(t)
	for player := range 10 {
		wallet := fmt.Sprintf("{p%d}wallet", player)
		d.gives("+OK", "SET", wallet, "100")
		d.gives(":99", evalOf("return redis.call('decr', KEYS[1])", wallet)...)
		d.gives(`"99"`, "GET", wallet)
		d.gives(`"99"`, "EVAL_RO", "return redis.call('get', KEYS[1])", "1", wallet)
	}
	// These two tags share a slot.
	d.gives(":1", evalOf("redis.call('incr', KEYS[1]) return redis.call('incr', KEYS[2])", "{p1772}n", "{p4000}n")...)
	d.gives(`*["1" "1"]`, "MGET", "{p1772}n", "{p4000}n")
}

func TestAScriptsErrorCannotPassForTheClusters(t *testing.T) {
	d := newDB(t)
	for _, text := range []string{"MOVED 1 a:1", "INDOUBT x", "UNAVAILABLE x", "TRYAGAIN x", "BEHIND x", "ASKING price", "CLUSTERDOWN: x", "IDREUSED applied", "\\r\\nMOVED 1", ""} {
		d.gives("-ERR ...", evalOf("return {err = '"+text+"'}")...)
		d.gives("-ERR ...", txnOf("id "+text, evalOf("error({err = '"+text+"'})"))...)
	}
}

func TestAScriptAsAStepRunsOnce(t *testing.T) {
	d := newDB(t)
	const pull = "local n = math.random(1e12) redis.call('sadd', KEYS[1], n) return {n, {map = {a = {double = 0.5}}}}"
	txn := txnOf("pull", []string{"INCR", "{t}pulls"}, evalOf(pull, "{t}bag"), []string{"SMEMBERS", "{t}bag"}, []string{"GET", "{t}pulls"})
	first := d.do(txn...)
	drawn := first.items[1].items[0].text
	d.gives(fmt.Sprintf(`*[:1 *[:%s *["a" "0.5"]] *["%s"] "1"]`, drawn, drawn), txn...)
	d.gives(first.String(), "OUTCOME", "{t}", "pull")
	d.protocol = RESP3
	d.gives(fmt.Sprintf(`*[:1 *[:%s %%["a" ,0.5]] *["%s"] "1"]`, drawn, drawn), txn...)

	bySHA := toArgs(txn...)
	bySHA[7], bySHA[8] = []byte("evalsha"), []byte(script.SHA([]byte(pull)))
	var sources script.Sources
	if err := WithSources(bySHA, sources.Find); err != ErrNoScript {
		t.Fatal(err)
	}
	sources.Load([]byte(pull))
	d.protocol = RESP2
	if err := WithSources(bySHA, sources.Find); err != nil || string(d.append(nil, bySHA)) != string(d.append(nil, toArgs(txn...))) {
		t.Fatalf("the EVALSHA is not the same request: %v", err)
	}
	d.gives(":1", "SCARD", "{t}bag")
	txn[8] += " "
	d.gives("-IDREUSED applied...", txn...)

	refused := txnOf("short", []string{"INCR", "{t}pulls"}, evalOf("if redis.call('exists', KEYS[1]) == 0 then return {err = 'REFUSED no gems'} end", "{t}gems"))
	d.gives("-REFUSED no gems (TXN step 2)", refused...)
	d.do("SET", "{t}gems", "1")
	d.gives("-REFUSED no gems (TXN step 2)", refused...)
	d.gives(`"1"`, "GET", "{t}pulls")

	d.do("TAGERASE", "{t}")
	d.gives("-IDERASED applied...", "OUTCOME", "{t}", "pull")
}

func TestSourcesCannotMakeARequestHuge(t *testing.T) {
	var sources script.Sources
	source := make([]byte, script.MaxSource)
	sources.Load(source)
	var steps [][]string
	for range 100 {
		steps = append(steps, []string{"EVALSHA", script.SHA(source), "0"})
	}
	if err := WithSources(toArgs(txnOf("id", steps...)...), sources.Find); err != errRequestTooLarge {
		t.Error(err)
	}
}

func TestScriptsInAnExec(t *testing.T) {
	d, incr := newDB(t), []string{"INCR", "{t}n"}
	d.gives("*[:1 -NO way :2]", execOf(nil, incr, evalOf("redis.call('incr', KEYS[1]) return {err = 'NO way'}", "{t}n"), evalOf("return redis.call('incr', KEYS[1])", "{t}n"))...)
	long := evalOf("for i = 1, 3e6 do end")
	d.gives("-EXECABORT Transaction discarded because of: ERR script exceeds its limit of 5 million steps...", execOf(nil, incr, long, long)...)
	d.gives(`"2"`, "GET", "{t}n")
}

func TestALongScriptLeavesTheReplicasLock(t *testing.T) {
	for _, source := range []string{"while true do end", "return #('x'):rep(3e7)", "while true do redis.pcall('get', KEYS[1]) end", strings.Repeat(" ", 20000)} {
		var r Request
		if err := r.Parse(toArgs(txnOf("id", evalOf(source, "{t}n"))...)); err != nil {
			t.Fatal(err)
		}
		budget := kv.Budget(1024)
		if effects, reply := r.Execute(kv.NewMemory(), kv.Turn{Budget: &budget}, RESP2, nil); !budget.Spent() || effects != nil || reply != nil {
			t.Errorf("%.40s: %q, with %d left", source, reply, budget)
		}
	}
}

func TestAScriptNeverSeesWhatIsOverdue(t *testing.T) {
	const look = "redis.call('incr', KEYS[1]) return {redis.pcall('get', KEYS[2]), redis.pcall('get', '{t}a'), redis.pcall('hlen', '{t}b')}"
	start := func() *db {
		d := newDB(t)
		d.do("SET", "{t}declared", "1", "PX", "10")
		d.do("SET", "{t}a", "1", "PX", "10")
		d.do("HSET", "{t}b", "stays", "1", "goes", "1")
		d.do("HPEXPIRE", "{t}b", "10", "FIELDS", "1", "goes")
		d.now += 20
		return d
	}
	d := start()
	d.overdue = true
	d.gives("*[*[nil($-1) nil($-1) :1]]", txnOf("id", evalOf(look, "{t}n", "{t}declared"))...)
	d.gives(`"1"`, "GET", "{t}n")

	d = start() // What a failed script has found expired must stay so.
	d.overdue = true
	d.gives("-GONE away", evalOf("if not redis.call('get', '{t}a') then return {err = 'GONE away'} end", "{t}n")...)
	d.gives(":0", "EXISTS", "{t}a")

	d = start()
	d.doubt = kv.Doubt{Span: 1000, Bound: kv.Contested}
	for _, source := range []string{"pcall(redis.call, 'get', '{t}a')", "redis.pcall('time')", "redis.pcall('set', KEYS[1], 1, 'px', 5000)"} {
		d.gives("-UNAVAILABLE...", txnOf("id", evalOf(source, "{t}n"))...)
		if d.effects != nil || d.request.PutOff() == nil {
			t.Errorf("%s has not been put off", source)
		}
	}
	d.gives("-UNAVAILABLE...", "EVAL_RO", "return pcall(redis.call, 'pttl', KEYS[1])", "1", "{t}a")

	d = start() // With too many such keys it waits for the head, and keeps its ID.
	for i := range 100 {
		d.do("SET", fmt.Sprint("{t}", i), "1", "PX", "1")
	}
	d.now, d.overdue = d.now+5, true
	count := txnOf("id", evalOf("local n = 0 for i = 0, 99 do n = n + redis.call('exists', '{t}' .. i) end return n", "{t}n"))
	for range 3 {
		d.gives("-UNAVAILABLE...", count...)
	}
	d.gives("*[:0]", count...)
}

func TestAFullDiskTakesAScriptThatOnlyDeletes(t *testing.T) {
	d := newDB(t)
	d.do("SET", "{t}lock", "me")
	for _, test := range []struct {
		words []string
		want  string
	}{
		{evalOf("return redis.call('get', KEYS[1])", "{t}lock"), "$2"},
		{evalOf("redis.call('del', KEYS[1]) return redis.call('set', '{t}other', 1)", "{t}lock"), "-NOSPACE"},
		{txnOf("id", evalOf("redis.call('del', KEYS[1]) return ('x'):rep(1e6)", "{t}lock")), "-NOSPACE"},
		{txnOf("id", []string{"GET", "{t}lock"}, []string{"DEL", "{t}lock"}), "-NOSPACE"},
		{evalOf("if redis.call('get', KEYS[1]) == 'me' then return redis.call('del', KEYS[1]) end", "{t}lock"), ":1"},
	} {
		if err := d.request.Parse(toArgs(test.words...)); err != nil {
			t.Fatal(err)
		}
		effects, reply := d.request.Execute(d.state, kv.Turn{FullMember: "n1"}, RESP2, nil)
		if !strings.HasPrefix(string(reply), test.want) || (effects != nil) != (test.want == ":1") {
			t.Errorf("%q: %.100q, with %d bytes of effects", test.words, reply, len(effects))
		}
	}
}

// The head throws a run away if it spends the budget, or its reply outgrows its room. A rare prize with a long reply must not be drawn again.
func TestDrawsAreFairAndTheSameInEachRunOfARequest(t *testing.T) {
	const requests, sides = 6000, 6
	d, counts := newDB(t), map[string]int{}
	for range requests {
		first := d.append(nil, toArgs(evalOf("return math.random(6)")...))
		if _, again := d.request.Execute(d.state, kv.Turn{}, RESP2, nil); string(again) != string(first) {
			t.Fatalf("%q, and then %q", first, again)
		}
		counts[string(first)]++
	}
	for side := range sides {
		if n := counts[fmt.Sprintf(":%d\r\n", side+1)]; n < 800 || n > 1200 { // about 7 standard deviations
			t.Errorf("%d came up %d times", side+1, n)
		}
	}
}

// Past script.LongAfter a script may wait for others, which one under the replica's lock must never do. So the budget has to hear of every step.
func TestFailedScriptsSpendTheBudget(t *testing.T) {
	d, fails := newDB(t), evalOf("error('no')"+strings.Repeat(" ", script.MaxSource/2))
	d.gives("-ERR user_script:1: no...", fails...) // Now it is compiled.
	var r Request
	if err := r.Parse(toArgs(execOf(nil, slices.Repeat([][]string{fails}, 10)...)...)); err != nil {
		t.Fatal(err)
	}
	budget := kv.Budget(1024)
	if r.Execute(d.state, kv.Turn{Budget: &budget}, RESP2, nil); !budget.Spent() {
		t.Errorf("%d is left", budget)
	}
}
