package chain_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/cockroachdb/datadriven"

	"github.com/tallow-arcade/picket/internal/protocol/chain"
)

// The gate takes a wide write to touch many keys that it does not, and a huge one to touch all.
func TestOnlyTheKeysOfAWriteInDoubtAreRefused(t *testing.T) {
	for _, width := range []int{1000, 10_000} {
		w := start(t, &datadriven.TestData{CmdArgs: []datadriven.CmdArg{{Key: "a"}, {Key: "b"}, {Key: "c"}, {Key: "witnesses", Vals: []string{"w"}}}})
		do := func(line string) string {
			w.out.Reset()
			if err := w.do(line); err != nil {
				t.Fatal(err)
			}
			w.settle()
			return w.out.String()
		}
		var write strings.Builder
		for i := range width {
			fmt.Fprintf(&write, " {dirty}%d 1", i)
		}
		do("pause c")
		do("a: MSET" + write.String())
		do("wait 3s")
		for i := range 100 {
			if got := do(fmt.Sprint("a: GET clean", i)); !strings.HasSuffix(got, "=> $-1\n") {
				t.Fatalf("beside a write of %d keys, a clean one gets %q", width, got)
			}
		}
		if got := do(fmt.Sprint("a: GET {dirty}", width-1)); !strings.Contains(got, "UNAVAILABLE") {
			t.Errorf("one of the %d keys in doubt gets %q", width, got)
		}
	}
}

func TestOnlyTheTagOfAWriteInDoubtIsRefused(t *testing.T) {
	w := start(t, &datadriven.TestData{CmdArgs: []datadriven.CmdArg{{Key: "a"}, {Key: "b"}, {Key: "c"}, {Key: "witnesses", Vals: []string{"w"}}}})
	do := func(line string) string {
		w.out.Reset()
		if err := w.do(line); err != nil {
			t.Fatal(err)
		}
		w.settle()
		return w.out.String()
	}
	do("a: SET {clean}wallet 500")
	do("pause c")
	const players = 50
	for i := range players {
		do(fmt.Sprintf("a: SET new-%d-of-{%[1]d} 1", i))
	}
	do("wait 3s")
	for _, read := range []string{"a: TAGSCAN %s 0", "b: TAGEXPORT %s"} {
		if got := do(fmt.Sprintf(read, "{clean}")); !strings.Contains(got, "{clean}wallet") {
			t.Errorf("a clean tag gets %q", got)
		}
		for i := range players {
			if got := do(fmt.Sprintf(read, fmt.Sprintf("any{%d}name", i))); !strings.Contains(got, "UNAVAILABLE") {
				t.Errorf("a tag with a key in doubt gets %q", got)
			}
		}
	}
}

// patientReader waits out a read's deadline in the world's time.
type patientReader struct{ *node }

func (p patientReader) Await(read chain.Read) {
	p.node.Await(p.now, read)
	p.wait(2 * p.settings.Lease)
}

func TestAMarkerInDoubtHoldsUpOnlyReadsOfTheLog(t *testing.T) {
	for doubt, scans := range map[string]bool{"view a b c": true, "a: SET color red": false} {
		w := start(t, &datadriven.TestData{CmdArgs: []datadriven.CmdArg{{Key: "a"}, {Key: "b"}, {Key: "c"}, {Key: "witnesses", Vals: []string{"w"}}}})
		for _, line := range []string{"a: SET color blue", "pause c", doubt, "view a b c", "wait 3s"} {
			if err := w.do(line); err != nil {
				t.Fatal(err)
			}
			w.settle()
		}
		for _, name := range []string{"a", "b"} {
			reader := patientReader{w.node(name)}
			if _, err := chain.AwaitScan(context.Background(), reader); (err == nil) != scans {
				t.Errorf("after %q, a scan at %s gets %v", doubt, name, err)
			}
			if _, err := chain.AwaitAnyKey(context.Background(), reader); !errors.Is(err, chain.ErrMemberMissing) {
				t.Errorf("after %q, a read of the log at %s gets %v", doubt, name, err)
			}
		}
	}
}
