package main

import (
	"encoding/xml"
	"strings"
	"testing"

	"github.com/tallow-arcade/picket/internal/lab/workload"
)

func TestReportClaimsOnlyWhatWasFound(t *testing.T) {
	run := func(rate float64, steps ...bool) *workload.Result {
		r := &workload.Result{Config: workload.Config{Rate: rate}, OpsPerSecond: rate, WithinLimits: steps[0]}
		for _, within := range steps {
			r.Search = append(r.Search, workload.Step{WithinLimits: within})
		}
		return r
	}
	standings := []standing{{Title: "A & B", Runs: []*workload.Result{run(3000, true), run(9000, false), run(2000, true, false)}}}
	if got, want := table(standings, ""), "| A & B | 2,000 | under 9,000 to at least 3,000 |"; !strings.Contains(got, want) {
		t.Errorf("the table lacks %q:\n%s", want, got)
	}
	if err := xml.Unmarshal([]byte(chart(standings, "p99 < 5 ms")), new(struct{})); err != nil {
		t.Errorf("the chart is malformed: %v", err)
	}
}
