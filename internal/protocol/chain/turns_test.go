package chain_test

import (
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"
)

// startFullStar returns a star whose head has two full links, and holds two writes.
func startFullStar(t *testing.T) (*world, *node) {
	w := start(t, &datadriven.TestData{CmdArgs: []datadriven.CmdArg{{Key: "a"}, {Key: "b"}, {Key: "c"}, {Key: "star", Vals: []string{"true"}}}})
	a := w.node("a")
	a.excess = map[string]int{"b": 1, "c": 2}
	w.out.Reset()
	w.play(t, "a: INCR coins\na: INCR coins")
	w.expect(t, "a awaits its link to c\n")
	return w, a
}

func (w *world) expect(t *testing.T, want string) {
	t.Helper()
	w.settle()
	if got := w.out.String(); got != want {
		t.Errorf("got %q, want %q", got, want)
	}
	w.out.Reset()
}

func TestWritesTakeTurnsAtAFullLink(t *testing.T) { // W7
	w, a := startFullStar(t)
	for range 10 {
		w.wait(time.Second)
		a.LinkMoved(w.now, false)
	}
	w.expect(t, "")
	a.excess["b"] = 3
	a.LinkMoved(w.now, true)
	w.expect(t, "a awaits its link to b\na: INCR coins => :1\n")
	clear(a.excess)
	a.LinkMoved(w.now, true)
	w.expect(t, "a: INCR coins => :2\n")
}

func TestWritesBehindALinkThatStandsStillAreGivenUpInTime(t *testing.T) { // W7
	w, _ := startFullStar(t)
	w.wait(1450 * time.Millisecond)
	if got := w.out.String(); strings.Count(got, "=> UNAVAILABLE") != 2 {
		t.Errorf("got %s", got)
	}
}

func TestALinkThatMovesDoesNotHideAChainThatIsStuck(t *testing.T) { // W7
	w, a := startFullStar(t)
	w.play(t, "hold b disk")
	a.LinkMoved(w.now, true)
	for range 14 {
		w.wait(100 * time.Millisecond)
		a.LinkMoved(w.now, false)
	}
	if got := w.out.String(); !strings.Contains(got, "=> INDOUBT") || !strings.Contains(got, "=> UNAVAILABLE") {
		t.Errorf("got %s", got)
	}
}
