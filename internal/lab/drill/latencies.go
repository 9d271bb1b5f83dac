package drill

import (
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

// latencies are in microseconds.
type latencies struct{ *hdrhistogram.Histogram }

func newLatencies() latencies { return latencies{hdrhistogram.New(1, 2*patience.Microseconds(), 2)} }

func (l latencies) add(took time.Duration, count int) {
	l.RecordValues(took.Microseconds(), int64(count))
}

func (l latencies) ms(percentile float64) float64 {
	return float64(l.ValueAtQuantile(percentile)) / 1000
}
