package drill

import (
	"fmt"
	"io"
	"math"
	"strings"

	"github.com/tallow-arcade/picket/internal/lab/history"
)

// announceFailures puts each claim on the timeline soon after its first failure, where it can be read beside the faults.
func (r *run) announceFailures() {
	for _, f := range r.findings {
		if f.Failures > 0 && len(f.Examples) > 0 && !r.announced[f] {
			r.announced[f] = true
			r.note("failed: %s: %s", f.Claim, f.Examples[0])
		}
	}
}

// PrintFailures writes all that is needed to judge a failed drill from the end of its output:
// each failed claim with its first cases, and then what stood still.
func (r *Result) PrintFailures(w io.Writer) {
	for _, f := range r.Findings {
		if f.Holds() {
			continue
		}
		fmt.Fprintf(w, "✗ %s (%s)\n", f.Claim, f.Tally())
		for _, example := range f.Examples {
			fmt.Fprintf(w, "    %s\n", strings.ReplaceAll(example, "\n", "\n    "))
		}
	}
	const ever = history.Time(math.MaxInt64)
	printStalls(w, "Stalls of the host", r.timeline.hostStalls.overlapping(0, ever), r.timeline.start)
	if r.Options.Noise != 0 {
		printStalls(w, "Stalls of the noise", r.timeline.noise.overlapping(0, ever), r.timeline.start)
	}
}
