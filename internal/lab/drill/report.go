package drill

import (
	"bytes"
	_ "embed"
	"html/template"
	"math"
	"os"

	"github.com/tallow-arcade/picket/internal/lab/history"
	"github.com/tallow-arcade/picket/internal/lab/workload"
)

//go:embed report.html
var reportSource string

var reportTemplate = template.Must(template.New("report").Parse(reportSource))

type page struct {
	*Result
	Times   []label
	Events  []pageEvent
	Outages []band
	Heatmap template.URL
	Charts  []chart
}

type pageEvent struct {
	X, Seconds float64
	Kind       eventKind
	Text       string
}

type band struct{ X, Width float64 }

// WriteReport writes one HTML file that needs nothing else.
func (r *Result) WriteReport(path string) error {
	t := r.timeline
	a := axis{t.start, t.end}
	p := page{Result: r, Times: a.labels(), Outages: a.outages(t.samples), Heatmap: a.heatmap(r.Record), Charts: a.charts(t)}
	for _, e := range t.events {
		p.Events = append(p.Events, pageEvent{a.x(e.at), e.at.Sub(t.start).Seconds(), e.kind, e.text})
	}
	var html bytes.Buffer
	if err := reportTemplate.Execute(&html, p); err != nil {
		return err
	}
	return os.WriteFile(path, html.Bytes(), 0o644)
}

func (a axis) outages(samples []sample) (bands []band) {
	var began history.Time
	for i, s := range samples {
		switch {
		case !s.majority && began == 0:
			began = s.at
		case began != 0 && (s.majority || i == len(samples)-1):
			bands, began = append(bands, band{a.x(began), a.x(s.at) - a.x(began)}), 0
		}
	}
	return bands
}

func (a axis) charts(t *timeline) []chart {
	const blue, violet, amber, red, paleBlue, paleViolet = "#2563c9", "#8a3ffc", "#d98e04", "#d64545", "#9dbdf0", "#cdb0fa"
	status := func(name, colour string, value func(sample) int) series {
		return seriesOf(name, colour, t.samples, func(s sample) point {
			if s.views == 0 { // No manager answered.
				return point{s.at, math.NaN()}
			}
			return point{s.at, float64(value(s))}
		})
	}
	traffic := func(name, colour string, value func(interval) float64) series {
		return seriesOf(name, colour, t.intervals, func(i interval) point { return point{i.at, value(i)} })
	}
	served := func(l workload.Latency, i interval) float64 { return float64(l.Count-l.Failed) / i.Seconds }
	latency := func(ms float64) float64 {
		if ms == 0 { // Nothing ended.
			return math.NaN()
		}
		return ms
	}
	return []chart{
		a.linearChart("Views issued", status("in all", blue, func(s sample) int { return s.views })),
		a.linearChart("Chains, as the managers see them",
			status("short of a member", amber, func(s sample) int { return s.short }),
			status("not writable", red, func(s sample) int { return s.down })),
		a.linearChart("Store workload: reads a second", traffic("served", blue, func(i interval) float64 { return served(i.Reads, i) }),
			traffic("given up", red, func(i interval) float64 { return float64(i.Reads.Failed) / i.Seconds })),
		a.linearChart("Store workload: writes a second", traffic("served", violet, func(i interval) float64 { return served(i.Writes, i) }),
			traffic("given up", red, func(i interval) float64 { return float64(i.Writes.Failed) / i.Seconds })),
		a.latencyChart("Store workload: latency in ms, retries included",
			traffic("read median", paleBlue, func(i interval) float64 { return latency(i.Reads.P50Ms) }),
			traffic("read p99", blue, func(i interval) float64 { return latency(i.Reads.P99Ms) }),
			traffic("write median", paleViolet, func(i interval) float64 { return latency(i.Writes.P50Ms) }),
			traffic("write p99", violet, func(i interval) float64 { return latency(i.Writes.P99Ms) })),
	}
}
