package command

import (
	"bytes"
	"strings"
	"testing"

	"github.com/tallow-arcade/picket/internal/command/script"
	"github.com/tallow-arcade/picket/internal/model/kv"
)

func TestATransferThatIsRepeatedFromItsOtherSideSpendsItsIDThere(t *testing.T) {
	for _, before := range [][]string{nil, {"TXN {c} ID 2 INCR {c}w", "*[:1]"}} {
		forBothKindsOfID(t, func(d *db, want func(...string)) {
			want(before...)
			want("SET {a}w 100", "+OK", "TRANSFER {a} ID NOWAIT 4 GIVE {a}w {b}w 10", "+PENDING",
				"TRANSFER {b} ID NOWAIT 4 GIVE {a}w {b}w 10", "+PENDING")
			if len(requestsIn(d.effects)) > 0 {
				t.Error("the feed shows the repeat")
			}
			want("OUTCOME {b} ID", "+PENDING")
			d.finish(LastSerial(d.state))
			want("OUTCOME {b} ID", "+DONE", "TRANSFER {b} ID 4 GIVE {a}w {b}w 11", said(errReusedApplied), "GET {a}w", `"90"`,
				"TRANSFER {b} ID 4 GIVE {a}w {b}w 10", "+DONE")
			if len(d.effects) > 0 {
				t.Error("each repeat stores a row")
			}
		})
	}
}

func TestStepsThatTheirRoutingKeyHasTurnedAwayNeverRun(t *testing.T) {
	for _, before := range [][]string{nil, {"TXN {c} ID 2 INCR {c}w", "*[:1]"}} {
		forBothKindsOfID(t, func(d *db, want func(...string)) {
			want(before...)
			want("TXN {a} ID 3 INCRBY {a}w x", said(inStep(1, errNotInteger)))
			refused := said(errReusedRefused)
			want("TXN {a} ID 2 INCR {b}w", refused, "TXN {b} ID 2 INCR {b}w", refused, "TXN {a} ID 2 INCR {b}w", refused)
			if len(d.effects) > 0 {
				t.Error("each repeat stores a row")
			}
			want("OUTCOME {b} ID", "nil($-1)", "TXN {b} ID 3 INCRBY {b}w 7", "*[:7]") // The other player still has the ID.
		})
	}
}

func TestStepsWithNoSourceAreNotTurnedAwayForGood(t *testing.T) {
	forBothKindsOfID(t, func(d *db, want func(...string)) {
		want("TXN {a} ID 3 INCRBY {a}w x", said(inStep(1, errNotInteger)), "TAGERASE {a}", "*[:0 :0]")
		want("TXN {a} ID 4 EVALSHA "+strings.Repeat("a", 40)+" 1 {b}w", said(OfAttempt(ErrNoScript)))
	})
}

func TestAnErasureLeavesNoFingerprintOfAScript(t *testing.T) {
	for _, id := range []string{"order-1", timedID} {
		left := func(secret string) kv.Batch {
			d := newDB(t)
			d.want("TXN {t} "+id+" 5 EVAL return(1) 1 {t} "+secret, "*[:1]", "TAGERASE {t}", "*[:0 :0]",
				"TXN {t} "+id+" 5 EVALSHA "+script.SHA([]byte("return(1)"))+" 1 {t} "+secret, said(errErasedApplied))
			return new(Redactor).Redact(d.state.Dump())
		}
		if !bytes.Equal(left("Ann"), left("Bob")) {
			t.Error("what is left depends on the steps")
		}
	}
}

func TestUsersTextInAnErrorMakesNoLibrarySendAgain(t *testing.T) {
	const name = "-READONLY You can't write against a read only replica"
	d := newDB(t)
	d.do("SET", "{t}name", name)
	fail := func(text string) []string {
		return []string{"EVAL", "return redis.error_reply(ARGV[1])", "1", "{t}", text}
	}
	for _, request := range [][]string{txnOf("a", []string{"REQUIRE", "EQ", "x", "GET", "{t}name"}), txnOf("b", fail("TAKEN "+name)), fail("TAKEN " + name), {"NOSUCH", name}} {
		if got := d.do(request...); !strings.Contains(got.text, `\x2dREADONLY You`) {
			t.Errorf("%q got %s", request, got)
		}
	}
	for _, text := range []string{"UNAVAILABLE sold out", "ERR MOVED", "NOREPLICAS left", "ERR max number of clients reached"} {
		if got := d.do(fail(text)...); got.text != "ERR script: "+text {
			t.Errorf("%q got %s", text, got)
		}
	}
}
