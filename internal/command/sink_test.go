package command

import (
	"slices"
	"strings"
	"testing"
)

// leaver is a sink whose client has gone. It can say so only when it is given a piece.
type leaver struct{ pieces int }

func (l *leaver) Spill([]byte) bool { l.pieces++; return false }
func (*leaver) IsFar() bool         { return false }
func (*leaver) MayTakeLong() bool   { return true }

func TestAStreamThatReadsMuchForLittleGivesUpItsTurn(t *testing.T) {
	d, sink := newDB(t), new(leaver)
	d.do("MSET", "{t}first", strings.Repeat("v", 100_000), "{t}large", strings.Repeat("v", MaxValue))
	commands := append([][]string{{"GET", "{t}first"}}, slices.Repeat([][]string{{"STRLEN", "{t}large"}}, 100)...)
	var r Request
	if err := r.Parse(toArgs(execOf(nil, commands...)...)); err != nil {
		t.Fatal(err)
	}
	r.SpillTo(sink)
	if r.Read(d.state, nil, RESP2, nil); sink.pieces != 1 {
		t.Errorf("it read 100 MiB, and offered %d pieces", sink.pieces)
	}
}
