package chain_test

import (
	"strings"
	"testing"
)

func TestALongQueueRefusesWritesOnlyWhileEveryMemberAnswers(t *testing.T) {
	late := strings.Repeat("pause c\nwait 400ms\nresume c\n", 4)
	for trouble, refuses := range map[string]bool{"hold c disk": true, "pause c": false, late + "pause c": true} {
		w := startABC(t)
		script := trouble + "\n" + strings.Repeat("a: INCR coins\n", 100) + "wait 400ms\na: DECR coins"
		for line := range strings.SplitSeq(script, "\n") {
			if err := w.do(line); err != nil {
				t.Fatal(err)
			}
			w.settle()
		}
		if got := w.out.String(); (got == "a: DECR coins => TRYAGAIN the chain is overloaded\n") != refuses || !refuses && got != "" {
			t.Errorf("after %q: %q", trouble, got)
		}
	}
}
