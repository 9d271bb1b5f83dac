package workload

import (
	"context"
	"math"
)

// Step is one rate that a search tried.
type Step struct {
	Rate            float64 `json:"rate"`
	WithinLimits    bool    `json:"within_limits"`
	ReadP99Ms       float64 `json:"read_p99_ms"`
	WriteP99Ms      float64 `json:"write_p99_ms"`
	OpsPerCPUSecond float64 `json:"ops_per_cpu_second"`
}

// Search looks for the highest rate within the limits, to 5%, in at most so many
// steps. It starts at the configured rate, and each step is a Drive with its own
// warm-up. It returns the best step's result, or the last one's if none passed.
func (w *Workload) Search(ctx context.Context, mostSteps int) *Result {
	const stride, precision = 1.4, 1.05
	var best *Result
	var steps []Step
	passed, failed := 0.0, math.Inf(1)
	for c := w.config; ; {
		result := w.drive(ctx, c)
		if best != nil && ctx.Err() != nil {
			break // a step that was cut short proves nothing
		}
		steps = append(steps, Step{c.Rate, result.WithinLimits, result.Reads.P99Ms, result.Writes.P99Ms, result.OpsPerCPUSecond})
		if result.WithinLimits || passed == 0 {
			best = result
		}
		if result.WithinLimits {
			passed = c.Rate
		} else {
			failed = c.Rate
		}
		if len(steps) >= mostSteps || failed <= passed*precision {
			break
		}
		switch {
		case passed == 0:
			c.Rate = math.Ceil(failed / stride)
		case math.IsInf(failed, 1):
			c.Rate = math.Ceil(passed * stride)
		default:
			c.Rate = math.Ceil(math.Sqrt(passed * failed))
		}
	}
	best.Search = steps
	return best
}
