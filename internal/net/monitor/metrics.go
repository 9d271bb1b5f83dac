package monitor

import (
	"math"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tallow-arcade/picket/internal/net/transport"
)

// Metrics takes the values of one scrape. They are read from the process's own
// state at that moment, so no hot path pays for being watched.
//
// Names get the prefix "picket_". Labels are pairs of name and value.
type Metrics struct{ out chan<- prometheus.Metric }

// Gauge reports a value that may rise and fall.
func (m Metrics) Gauge(name, help string, value float64, labels ...string) {
	m.out <- prometheus.MustNewConstMetric(describe(name, help, labels), prometheus.GaugeValue, value)
}

// Flag reports a condition, as 1 or 0.
func (m Metrics) Flag(name, help string, holds bool, labels ...string) {
	value := 0.0
	if holds {
		value = 1
	}
	m.Gauge(name, help, value, labels...)
}

// Counter reports a value that only rises while the process runs.
func (m Metrics) Counter(name, help string, value uint64, labels ...string) {
	m.out <- prometheus.MustNewConstMetric(describe(name, help, labels), prometheus.CounterValue, float64(value))
}

// Histogram reports durations. counts is not cumulative, and has one more bucket than bounds.
func (m Metrics) Histogram(name, help string, bounds []time.Duration, counts []uint64, sum time.Duration, labels ...string) {
	var total uint64
	buckets := map[float64]uint64{}
	for i, count := range counts {
		if total += count; i < len(bounds) {
			buckets[bounds[i].Seconds()] = total
		}
	}
	m.out <- prometheus.MustNewConstHistogram(describe(name, help, labels), total, sum.Seconds(), buckets)
}

// Certificate reports how long the process's certificate lasts. Without TLS, that is for ever.
func (m Metrics) Certificate(network transport.Network) {
	remaining := math.Inf(1)
	if secure, ok := network.(transport.TLS); ok {
		remaining = time.Until(secure.Credentials.Expiry()).Seconds()
	}
	m.Gauge("certificate_remaining_seconds", "Time until this process's certificate, or its CA's, expires.", remaining)
}

func describe(name, help string, labels []string) *prometheus.Desc {
	byName := prometheus.Labels{}
	for i := 0; i < len(labels); i += 2 {
		byName[labels[i]] = labels[i+1]
	}
	return prometheus.NewDesc("picket_"+name, help, nil, byName)
}

type collector func(Metrics)

func (c collector) Describe(chan<- *prometheus.Desc)     {}
func (c collector) Collect(out chan<- prometheus.Metric) { c(Metrics{out}) }
