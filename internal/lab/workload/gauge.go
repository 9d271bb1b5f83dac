package workload

import (
	"fmt"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

// The significant digits of each kind of histogram. Percentiles are rounded up,
// by at most 0.1%, 0.8% and 6%.
const (
	totalDigits    = 3
	intervalDigits = 2
	chainDigits    = 1
)

// A gauge takes the latencies of a set of operations.
type gauge struct {
	micros       *hdrhistogram.Histogram
	late, failed int64
}

const longestMicros = int64(time.Hour / time.Microsecond)

func newGauge(digits int) *gauge { return &gauge{micros: hdrhistogram.New(1, longestMicros, digits)} }

func (g *gauge) add(took time.Duration, late, failed bool) {
	g.micros.RecordValue(min(took.Microseconds(), longestMicros))
	if late {
		g.late++
	}
	if failed {
		g.failed++
	}
}

// summary returns the gauge's figures, with the histogram if they are to be merged.
func (g *gauge) summary(mergeable bool) Latency {
	at := func(percentile float64) float64 { return float64(g.micros.ValueAtPercentile(percentile)) / 1000 }
	l := Latency{Count: g.micros.TotalCount(), Late: g.late, Failed: g.failed}
	if l.Count == 0 {
		return l
	}
	l.P50Ms, l.P99Ms, l.P999Ms, l.MaxMs = at(50), at(99), at(99.9), float64(g.micros.Max())/1000
	if mergeable {
		encoded, _ := g.micros.Encode(hdrhistogram.V2CompressedEncodingCookieBase) // fails only for another cookie
		l.Histogram = string(encoded)
	}
	return l
}

// absorb adds a mergeable summary to the gauge.
func (g *gauge) absorb(l Latency) error {
	if l.Count == 0 {
		return nil
	}
	if l.Histogram == "" {
		return fmt.Errorf("a histogram of %d operations is missing", l.Count)
	}
	micros, err := hdrhistogram.Decode([]byte(l.Histogram))
	if err != nil {
		return fmt.Errorf("a histogram is damaged: %w", err)
	}
	g.merge(&gauge{micros, l.Late, l.Failed})
	return nil
}

func (g *gauge) merge(other *gauge) {
	g.micros.Merge(other.micros)
	g.late += other.late
	g.failed += other.failed
}

func ms(d time.Duration) float64 { return float64(d.Microseconds()) / 1000 }
