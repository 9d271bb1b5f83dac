package drill

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/tallow-arcade/picket/internal/lab/history"
)

func at(seconds float64) history.Time { return history.Time(seconds * float64(time.Second)) }

func bareRun() *run {
	r := newRun(context.Background(), Options{})
	r.settings.Lease = time.Second
	return r
}

func TestNoiseLengthensALimitOnlyByItsStallsInThatSpan(t *testing.T) {
	r := bareRun()
	r.timeline.noise.add(standstill{at(9.5), at(10.2), "half before"})
	r.timeline.noise.add(standstill{at(11), at(11.3), "inside"})
	r.timeline.noise.add(standstill{at(20), at(20.8), "after"})
	r.timeline.hostStalls.add(standstill{at(10.5), at(11), "the host's"})
	for took, want := range map[time.Duration]bool{2000: true, 2490: true, 2510: false} {
		if got := r.inTime(at(10), took*time.Millisecond, 2*time.Second); got != want {
			t.Errorf("%d ms is in time: %t", took, got)
		}
	}
}

func TestOnlyALongStallOfTheHostExcusesARemoval(t *testing.T) {
	r := bareRun()
	r.timeline.hostStalls.add(standstill{at(10), at(10.6), "long"})
	r.timeline.hostStalls.add(standstill{at(20), at(20.45), "short"})
	r.timeline.noise.add(standstill{at(30), at(30.8), "the noise's"})
	for removal, want := range map[float64]bool{9.9: false, 10.55: true, 11.5: true, 11.7: false, 20.5: false, 30.7: false} {
		if got := r.hostExplains(at(removal)); got != want {
			t.Errorf("a removal at %v s is excused: %t", removal, got)
		}
	}
}

func TestAFailureEndsWithEveryFailedClaimAndTheStalls(t *testing.T) {
	r := bareRun()
	r.claim(history.Durable, "this holds").Case(true, "")
	r.claim(history.Durable, "this fails").Case(false, "in two\nlines")
	r.claim(history.Tested, "this has no case")
	r.timeline.hostStalls.add(standstill{at(3), at(3.6), "core 2"})
	var out strings.Builder
	(&Result{Findings: r.findings, timeline: r.timeline}).PrintFailures(&out)
	const want = `✗ this fails (1 of 1 failed)
    in two
    lines
✗ this has no case (never put to the test)
Stalls of the host: 1, of which the longest were
    core 2 for 600ms at 3.0s
`
	if out.String() != want {
		t.Errorf("got\n%s", &out)
	}
}
