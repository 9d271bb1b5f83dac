package command

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
)

type doubtingClock struct {
	now   kv.Timestamp
	doubt kv.Doubt
}

func (c doubtingClock) TimeOfDay() (kv.Timestamp, kv.Doubt) { return c.now, c.doubt }

func TestAReadIsRefusedOnlyIfItWouldShowWhatMayBeOverdue(t *testing.T) {
	d := newDB(t)
	for _, command := range []string{"SET {t}due 1 PX 100", "SET {t}later 1 PX 9000", "SET {t}plain 1",
		"SET {t}renewed 1 PX 100", "PEXPIRE {t}renewed 9000", "SADD {t}set a", "PEXPIRE {t}set 100",
		"HSET {t}h due 1 later 1 plain 1", "HPEXPIRE {t}h 100 FIELDS 1 due", "HPEXPIRE {t}h 9000 FIELDS 1 later",
		"HSET {t}h 1 x FIELDS x", "HPEXPIRE {t}h 100 FIELDS 2 1 FIELDS", "HSET {t}whole a 1", "PEXPIRE {t}whole 100",
		"HSET {t}kept a 1", "HPEXPIRE {t}kept 100 FIELDS 1 a", "HPEXPIRE {t}kept 9000 FIELDS 1 a"} {
		d.say(command)
	}
	isRefused := func(command string, clock doubtingClock) bool {
		var r Request
		if err := r.Parse(toArgs(strings.Fields(command)...)); err != nil {
			t.Fatal(err)
		}
		return strings.HasPrefix(string(r.Read(d.state, clock, RESP2, nil)), "-UNAVAILABLE")
	}
	now := d.now + 5000
	outage := doubtingClock{now: now}
	for _, command := range []string{"GET {t}due", "MGET {t}plain {t}due", "EXISTS {t}due", "SISMEMBER {t}set a", "HGET {t}h due",
		"HMGET {t}h plain due", "HPEXPIRETIME {t}h FIELDS 1 due", "HLEN {t}h", "HGETALL {t}h", "HGET {t}whole a", "EVAL_RO return(1) 1 {t}due",
		"TAGSCAN {t} 0 COUNT 100", "TAGEXPORT {t}"} {
		if !isRefused(command, outage) {
			t.Errorf("%s shows what is past its deadline", command)
		}
		if !isRefused(command, doubtingClock{now: now, doubt: kv.Doubt{Span: 4901}}) {
			t.Errorf("%s shows what may be past its deadline", command)
		}
		if isRefused(command, doubtingClock{now: d.now + 99}) {
			t.Errorf("%s is refused before its deadline", command)
		}
	}
	for _, command := range []string{"GET {t}later", "GET {t}plain", "GET {t}renewed", "GET {t}missing", "HGET {t}h later",
		"HMGET {t}h plain missing", "HTTL {t}h FIELDS 1 later", "HPEXPIRETIME {t}h FIELDS 1 plain", "HGETALL {t}kept", "OUTCOME {t} id"} {
		if isRefused(command, outage) {
			t.Errorf("%s is refused", command)
		}
	}
}

func TestNoScanOrCountTakesInAnOverdueKey(t *testing.T) {
	d := newDB(t)
	for i := range 200 { // Their alarms ring early.
		d.say(fmt.Sprintf("SET renewed%d 1 PX 50", i))
		d.say(fmt.Sprintf("PEXPIRE renewed%d 9000", i))
	}
	d.say("SET due 1 PX 100")
	all, slot := view.Range{Last: view.SlotCount - 1}, view.SlotOf([]byte("due"))
	for clock, want := range map[doubtingClock]error{
		{now: d.now + 99}:  nil,
		{now: d.now + 100}: ErrOverdue,
		{now: d.now + 200, doubt: kv.Doubt{Span: 101}}: ErrUndecided,
	} {
		if got := AnyOverdueIn(d.state, clock, all); got != want {
			t.Errorf("a count at %+v: %v", clock, got)
		}
		if got := AnyOverdue(d.state, clock, toArgs("renewed1", "due")); got != want {
			t.Errorf("a scan at %+v: %v", clock, got)
		}
		if got := AnyOverdueIn(d.state, clock, view.Range{Last: slot - 1}); got != nil {
			t.Errorf("a count of other slots at %+v: %v", clock, got)
		}
	}
}

func TestAReadAtTheHeadHasItsOverdueKeysDeleted(t *testing.T) {
	d := newDB(t)
	d.say("SET due 1 PX 100")
	var r Request
	if err := r.Parse(toArgs("GET", "due")); err != nil {
		t.Fatal(err)
	}
	turn := kv.Turn{Time: d.now + 100, Overdue: true}
	effects, reply := r.Execute(d.state, turn, RESP2, nil)
	if r.PutOff() != ErrStillExpiring {
		t.Fatalf("the first try gives %q", reply)
	}
	d.state.Apply(effects)
	if effects, reply = r.Execute(d.state, turn, RESP2, nil); r.PutOff() != nil || effects != nil || string(reply) != "$-1\r\n" {
		t.Errorf("the second try gives %q", reply)
	}
}

func TestLookingForDeadlinesAllocatesNothing(t *testing.T) {
	d := newDB(t)
	d.say("SET plain 1")
	d.say("SET rental 1 PX 9000")
	var clock kv.Clock = d.now
	for _, key := range []string{"plain", "rental"} {
		var r Request
		if err := r.Parse(toArgs("GET", key)); err != nil {
			t.Fatal(err)
		}
		out := make([]byte, 0, 64)
		if n := testing.AllocsPerRun(100, func() { r.Read(d.state, clock, RESP2, out) }); n > 0 {
			t.Errorf("GET %s: %v allocations", key, n)
		}
	}
}

// quickClock errs late by 5 ms when it is asked roughly, and counts how often it is asked exactly.
type quickClock struct {
	now   kv.Timestamp
	asked int
}

func (c *quickClock) RoughTimeOfDay() kv.Timestamp { return c.now + 5 }

func (c *quickClock) TimeOfDay() (kv.Timestamp, kv.Doubt) {
	c.asked++
	return c.now, kv.Doubt{}
}

func TestAReadAsksForTheExactTimeOnlyNearADeadline(t *testing.T) {
	d := newDB(t)
	d.say("SET rental 1 PX 100")
	var r Request
	for _, test := range []struct {
		after   kv.Timestamp
		asked   int
		overdue bool
	}{{94, 0, false}, {99, 1, false}, {100, 1, true}} {
		if err := r.Parse(toArgs("GET", "rental")); err != nil {
			t.Fatal(err)
		}
		clock := &quickClock{now: d.now + test.after}
		if reply := r.Read(d.state, clock, RESP2, nil); clock.asked != test.asked || r.Overdue() != test.overdue {
			t.Errorf("after %d ms: %q, with %d looks at the clock", test.after, reply, clock.asked)
		}
	}
}
