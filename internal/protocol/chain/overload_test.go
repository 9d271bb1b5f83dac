package chain_test

import (
	"fmt"
	"strings"
	"testing"
)

// The writes behind a long one wait for many times their patience (W7).
func TestAQueueThatMovesRefusesNothing(t *testing.T) {
	w := startABC(t)
	script := "hold a long\na: long INCR coins\n" + strings.Repeat("a: INCR coins\n", 100) + "wait 5s\nrelease"
	w.play(t, script)
	if got := w.out.String(); strings.Contains(got, "UNAVAILABLE") || strings.Contains(got, "INDOUBT") || !strings.HasSuffix(got, "=> :101\n") {
		t.Errorf("got ...%s", got[max(len(got)-200, 0):])
	}
}

func TestAQueueThatStandsStillIsGivenUpInTime(t *testing.T) {
	w := startABC(t)
	big := "a: SET k " + strings.Repeat("x", 1<<20) + "\n"
	w.play(t, "hold c disk\n"+strings.Repeat(big, 5)+"a: INCR coins\nwait 1450ms")
	got := w.out.String()
	if strings.Count(got, "INDOUBT") != 4 || !strings.Contains(got, "a: INCR coins => UNAVAILABLE the chain has committed nothing") {
		t.Errorf("got %s", strings.ReplaceAll(got, "x", ""))
	}
}

// The server sets no deadline of its own on a read that a replica holds, so the promised 1.5 s rests on this (W7).
func TestADirtyReadThatGetsNoAnswerIsGivenUpInTime(t *testing.T) {
	w := startABC(t)
	w.play(t, "hold c disk\nhold c>b answer\na: SET k v\nb: GET k\nwait 1450ms")
	if got := w.out.String(); !strings.Contains(got, "b: GET k => UNAVAILABLE the chain has committed nothing") {
		t.Errorf("got %s", got)
	}
}

func TestAMembersQuestionsInFlightAreBounded(t *testing.T) { // R3
	w := startABC(t)
	w.play(t, "hold c disk\nhold c>b answer\na: SET k v\n"+strings.Repeat("b: GET k\n", 100)+"answers c")
	if got := w.out.String(); got != "c has answered 64 questions\n" {
		t.Errorf("got %s", got)
	}
}

func (w *world) play(t *testing.T, script string) {
	for line := range strings.SplitSeq(script, "\n") {
		if err := w.do(line); err != nil {
			t.Fatal(err)
		}
		w.settle()
	}
}

// The head keeps a huge entry out of its overlay, and the gate does not list its keys.
func TestNothingOverlooksAHugeEntry(t *testing.T) {
	huge := "a: SADD s"
	for i := range 9000 {
		huge += fmt.Sprint(" ", i)
	}
	for name, story := range map[string]struct{ script, want string }{
		"a write behind it":        {"hold c disk\n" + huge + "\na: SADD s 7 new\nrelease", "a: SADD s 7 new => :1"},
		"a write to the next head": {"hold b apply\n" + huge + "\nview b c\nwait 200ms\nb: SADD s 7 new\nrelease", "b: SADD s 7 new => :1"},
		"a read where it is dirty": {"hold c>b commit\n" + huge + "\nb: SCARD s", "b: SCARD s => :9000"},
	} {
		w := startABC(t)
		w.play(t, story.script)
		if got := w.out.String(); !strings.Contains(got, story.want) {
			t.Errorf("%s: got ...%s", name, got[max(len(got)-80, 0):])
		}
	}
}
