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

// A recorder takes one lane's figures. With one for all lanes, its lock would
// be the generator's limit.
type recorder struct {
	workload *Workload
	start    time.Duration // what ends before this is warm-up

	total       figures
	chains      [][classes]*gauge
	lag         *gauge
	declines    int64
	repeats     int64
	lateRepeats int64
	reasons     map[string]int64
	slowest     []Request // the slowest first

	mu       sync.Mutex // only interval is read while the lane runs
	interval figures
}

// figures are the operations and failed attempts of a stretch of time.
type figures struct {
	gauges [classes]*gauge
	errors map[string]int64
}

func newFigures(digits int) figures {
	return figures{[classes]*gauge{newGauge(digits), newGauge(digits)}, map[string]int64{}}
}

func (f figures) merge(other figures) {
	for c := range classes {
		f.gauges[c].merge(other.gauges[c])
	}
	for kind, count := range other.errors {
		f.errors[kind] += count
	}
}

func newRecorder(w *Workload, start time.Duration) *recorder {
	r := &recorder{
		workload: w,
		start:    start,
		total:    newFigures(totalDigits),
		interval: newFigures(intervalDigits),
		chains:   make([][classes]*gauge, w.store.Chains()),
		lag:      newGauge(intervalDigits),
		reasons:  map[string]int64{},
	}
	for i := range r.chains {
		r.chains[i] = newFigures(chainDigits).gauges
	}
	return r
}

// record takes attempts that have ended.
func (r *recorder) record(ops []*Op, willRetry func(*Op) bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, op := range ops {
		if op.ended < r.start || op.due == unmeasured {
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
		if op.due != unmeasured {
			op.ended, op.troubled = now, true
			r.finish(op)
		}
	}
}

func (r *recorder) recordError(op *Op) {
	kind := errorKind(op.err)
	op.troubled = op.troubled || kind != "MOVED"
	r.total.errors[kind]++
	r.interval.errors[kind]++
	if kind == "UNAVAILABLE" || kind == "TRYAGAIN" {
		r.reasons[op.err]++
	}
	if hear := r.workload.config.OnError; hear != nil {
		r.workload.mu.Lock()
		defer r.workload.mu.Unlock()
		hear(Failure{r.workload.created.Add(op.ended), op.Kind, op.Player.chain, op.Node, op.err})
	}
}

func (r *recorder) finish(op *Op) {
	c, took, failed := op.Kind.class(), op.ended-op.due, op.err != ""
	counted := took
	if failed || op.troubled {
		counted = max(took, 2*limits[c]) // or a store could meet the limits by failing fast
	}
	late := counted > limits[c]
	r.total.gauges[c].add(counted, late, failed)
	r.interval.gauges[c].add(counted, late, failed)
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

// recorders are those of one Drive.
type recorders []*recorder

// cut ends a step of the timeline.
func (rs recorders) cut() figures {
	sum := newFigures(intervalDigits)
	for _, r := range rs {
		taken := newFigures(intervalDigits)
		r.mu.Lock()
		taken, r.interval = r.interval, taken
		r.mu.Unlock()
		sum.merge(taken)
	}
	return sum
}

func (rs recorders) interval(sum figures, from, to time.Duration) Interval {
	return Interval{
		AtSeconds: (from - rs[0].start).Seconds(),
		Seconds:   (to - from).Seconds(),
		Reads:     rs.summary(sum.gauges[reads]),
		Writes:    rs.summary(sum.gauges[writes]),
		Errors:    sum.errors,
	}
}

// report fills in the result once every lane has closed.
func (rs recorders) report(result *Result) {
	sum := newRecorder(rs[0].workload, rs[0].start)
	for _, r := range rs {
		sum.total.merge(r.total)
		sum.lag.merge(r.lag)
		for id, gauges := range r.chains {
			figures{gauges: sum.chains[id]}.merge(figures{gauges: gauges})
		}
		for reason, count := range r.reasons {
			sum.reasons[reason] += count
		}
		result.Declines += r.declines
		result.Repeats += r.repeats
		result.LateRepeats += r.lateRepeats
		result.Slowest = slowest(append(result.Slowest, r.slowest...))
	}
	result.Reads, result.Writes = rs.summary(sum.total.gauges[reads]), rs.summary(sum.total.gauges[writes])
	result.Errors, result.Reasons, result.Generator.Lag = sum.total.errors, sum.reasons, rs.summary(sum.lag)
	for id, gauges := range sum.chains {
		result.Chains = append(result.Chains, Chain{id, rs.summary(gauges[reads]), rs.summary(gauges[writes])})
	}
	result.derive()
}

func (rs recorders) summary(g *gauge) Latency { return g.summary(rs[0].workload.config.Parts > 1) }
