package workload

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"time"
)

// unmeasured is the due time of an operation that has been recorded already.
const unmeasured = time.Duration(math.MinInt64)

// A recorder takes the figures of one Drive. Each lane locks it once a tick.
type recorder struct {
	workload *Workload
	start    time.Duration // what was due before this is warm-up

	mu             sync.Mutex
	total          [classes]*gauge
	interval       [classes]*gauge
	chains         [][classes]*gauge
	lag            *gauge
	errors         map[string]int64
	intervalErrors map[string]int64
	declines       int64
	repeats        int64
	slowest        []Request // the slowest first
}

func newRecorder(w *Workload, start time.Duration) *recorder {
	r := &recorder{
		workload:       w,
		start:          start,
		chains:         make([][classes]*gauge, w.store.Chains()),
		lag:            newGauge(intervalDigits),
		errors:         map[string]int64{},
		intervalErrors: map[string]int64{},
	}
	for c := range classes {
		r.total[c], r.interval[c] = newGauge(totalDigits), newGauge(intervalDigits)
		for i := range r.chains {
			r.chains[i][c] = newGauge(chainDigits)
		}
	}
	return r
}

// record takes attempts that have ended.
func (r *recorder) record(ops []*Op, willRetry func(*Op) bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, op := range ops {
		if op.due < r.start {
			continue
		}
		if op.err != "" {
			r.recordError(op)
			if willRetry(op) {
				continue
			}
		}
		r.finish(op)
	}
}

// abandon counts as failed the operations that were still being retried at the end.
func (r *recorder) abandon(ops []*Op, now time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, op := range ops {
		if op.due >= r.start {
			op.ended, op.troubled = now, true
			r.finish(op)
		}
	}
}

func (r *recorder) recordError(op *Op) {
	kind := prefix(op.err)
	op.troubled = op.troubled || kind != "MOVED"
	r.errors[kind]++
	r.intervalErrors[kind]++
	if hear := r.workload.config.OnError; hear != nil {
		hear(Failure{r.workload.born.Add(op.ended), op.Kind, op.Player.chain, op.Node, op.err})
	}
}

func (r *recorder) finish(op *Op) {
	c, took, failed := op.Kind.class(), op.ended-op.due, op.err != ""
	counted := took
	if failed || op.troubled {
		counted = max(took, 2*limits[c]) // or a store could meet the limits by failing fast
	}
	late := counted > limits[c]
	r.total[c].add(counted, late, failed)
	r.interval[c].add(counted, late, failed)
	r.chains[op.Player.chain][c].add(counted, late, failed)
	r.lag.add(op.sent-op.due, false, false)
	if op.outcome.declined {
		r.declines++
	}
	if op.twice && !failed {
		r.repeats++
	}
	if len(r.slowest) < maxExamples || ms(took) > r.slowest[maxExamples-1].Ms {
		r.slowest = slowest(append(r.slowest, Request{
			AtSeconds: (op.due - r.start).Seconds(),
			Ms:        ms(took),
			Kind:      op.Kind.String(),
			Chain:     op.Player.chain,
			Node:      op.Node,
			Attempts:  op.attempts,
			Error:     op.err,
		}))
	}
}

func slowest(requests []Request) []Request {
	slices.SortFunc(requests, func(a, b Request) int { return cmp.Compare(b.Ms, a.Ms) })
	return requests[:min(len(requests), maxExamples)]
}

// cut ends a step of the timeline.
func (r *recorder) cut(from, to time.Duration) Interval {
	fresh := [classes]*gauge{newGauge(intervalDigits), newGauge(intervalDigits)}
	r.mu.Lock()
	gauges, errors := r.interval, r.intervalErrors
	r.interval, r.intervalErrors = fresh, map[string]int64{}
	r.mu.Unlock()
	return Interval{
		AtSeconds: (from - r.start).Seconds(),
		Seconds:   (to - from).Seconds(),
		Reads:     r.summary(gauges[reads]),
		Writes:    r.summary(gauges[writes]),
		Errors:    errors,
	}
}

// report fills in the result once every lane has closed.
func (r *recorder) report(result *Result) {
	result.Reads, result.Writes = r.summary(r.total[reads]), r.summary(r.total[writes])
	result.Generator.Lag = r.summary(r.lag)
	result.Errors, result.Declines, result.Repeats, result.Slowest = r.errors, r.declines, r.repeats, r.slowest
	for id, gauges := range r.chains {
		result.Chains = append(result.Chains, Chain{id, r.summary(gauges[reads]), r.summary(gauges[writes])})
	}
	result.derive()
}

func (r *recorder) summary(g *gauge) Latency { return g.summary(r.workload.config.Parts > 1) }
