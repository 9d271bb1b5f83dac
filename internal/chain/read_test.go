package chain_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/cockroachdb/datadriven"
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
		if got := do(fmt.Sprint("a: GET {dirty}", width-1)); !strings.Contains(got, "TRYAGAIN") {
			t.Errorf("one of the %d keys in doubt gets %q", width, got)
		}
	}
}
