package chain_test

import (
	"strings"
	"testing"

	"github.com/cockroachdb/datadriven"

	"github.com/tallow-arcade/picket/internal/model/kv"
)

// restoreStep brings a chain to a stage of a restore, and tells whoever waits for it.
type restoreStep struct {
	to   kv.Restoration
	done func()
}

func (restoreStep) Restores()                             {}
func (s restoreStep) Execute(kv.Reader, kv.Turn) kv.Batch { return kv.RestoreStep(s.to, nil) }

func (s restoreStep) Done(err error) {
	if err == nil {
		s.done()
	}
}

// The head answers the last step once that has committed. No member need have applied it by then, or heard of the commit.
func TestNoMemberRefusesOnceARestoreHasEnded(t *testing.T) {
	w := start(t, &datadriven.TestData{CmdArgs: []datadriven.CmdArg{{Key: "a"}, {Key: "b"}, {Key: "c"}}})
	do := func(lines ...string) string {
		for _, line := range lines {
			if err := w.do(line); err != nil {
				t.Fatal(err)
			}
			w.settle()
		}
		defer w.out.Reset()
		return w.out.String()
	}
	head := w.node("a")
	head.Write(w.now, restoreStep{kv.Restoration{Backup: "b"}, func() {}})
	if got := do("wait 1ms", "b: GET color", "a: SET color red"); strings.Count(got, "being restored") != 2 {
		t.Fatalf("amid a restore:\n%s", got)
	}

	do("hold c>b commit")
	ended := false
	head.Write(w.now, restoreStep{kv.Restoration{Backup: "b", Done: true}, func() {
		ended = true
		w.node("a").later("client", func() { head.request("SET size 7") })
	}})
	got := do("wait 1ms", "b: GET color", "release")
	if !ended || !strings.Contains(got, "GET color => $-1") || !strings.Contains(got, "SET size 7 => +OK") {
		t.Errorf("the restore has ended: %t, and then:\n%s", ended, got)
	}
}
