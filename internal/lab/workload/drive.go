package workload

import (
	"context"
	"math"
	"sync"
	"time"
)

// drainTime is how long Drive waits for the operations that are open at its end.
const drainTime = 2 * time.Second

// Drive runs the traffic for the warm-up and then the duration, or until ctx
// ends, and returns the figures. The result's Ledger is for Check to fill.
func (w *Workload) Drive(ctx context.Context) *Result { return w.drive(ctx, w.config) }

func (w *Workload) drive(ctx context.Context, c Config) *Result {
	rate := c.Rate * w.draw.share
	count := c.lanes(rate * c.highestFactor())
	laneRate := rate / float64(count)
	start := w.now() + c.Warmup
	end := time.Duration(math.MaxInt64)
	if c.Duration > 0 {
		end = start + c.Duration
	}

	var lanes sync.WaitGroup
	var rs recorders
	for i := range count {
		rs = append(rs, newRecorder(w, start))
		l := w.newLane(rs[i])
		lanes.Go(func() {
			if c.InFlight > 0 {
				l.saturate(ctx, (c.InFlight+i)/count, end)
			} else {
				l.pace(ctx, laneRate, start, end)
			}
			l.drain(drainTime)
		})
	}
	var job *JobResult
	if c.Job != "" {
		l := w.newLane(newRecorder(w, start))
		lanes.Go(func() { job = l.runJob(ctx, start, end) })
	}

	result := &Result{Config: c, Store: w.store.String(), Started: w.created.Add(start), LoadSeconds: w.loading.Seconds()}
	result.Generator.Lanes = count
	if c.InFlight == 0 {
		result.Generator.TickMs = ms(c.tick(laneRate))
	}
	if w.sleepUntil(ctx, start) {
		w.observe(ctx, rs, result, start, end)
	}
	lanes.Wait()
	rs.report(result)
	result.Job, result.Config.Hooks = job, Hooks{}
	return result
}

// observe cuts the timeline and meters the servers until the end.
func (w *Workload) observe(ctx context.Context, rs recorders, result *Result, start, end time.Duration) {
	const longestTimeline = 10_000 // a run with no duration keeps the latest intervals
	c := result.Config
	meter, ownCPU := startMeter(w.store, c.Part == 0 && !c.Unmetered), processCPU()
	minute, minuteBegan := newFigures(intervalDigits), start
	for from, running := start, true; running && from < end; {
		to := min(from+c.Interval, end)
		if running = w.sleepUntil(ctx, to); !running {
			to = w.now()
		}
		step := rs.cut()
		minute.merge(step)
		if to-minuteBegan >= time.Minute && c.Parts <= 1 && c.Duration > 0 {
			result.Minutes = append(result.Minutes, rs.interval(minute, minuteBegan, to))
			minute, minuteBegan = newFigures(intervalDigits), to
		}
		interval := rs.interval(step, from, to)
		result.Timeline = append(result.Timeline[max(0, len(result.Timeline)+1-longestTimeline):], interval)
		result.Operations += interval.Reads.Count - interval.Reads.Failed + interval.Writes.Count - interval.Writes.Failed
		result.Seconds = (to - start).Seconds()
		if c.OnInterval != nil {
			c.OnInterval(interval)
		}
		if c.Duration > 0 {
			w.progress("running", int((to - start).Milliseconds()), int(c.Duration.Milliseconds()))
		}
		from = to
	}
	result.Generator.CPUSeconds = (processCPU() - ownCPU).Seconds()
	result.Server = meter.stop()
}

func (w *Workload) sleepUntil(ctx context.Context, when time.Duration) bool {
	select {
	case <-time.After(when - w.now()):
		return true
	case <-ctx.Done():
		return false
	}
}

// pace is the open loop. Arrivals are a Poisson process that never waits for
// the store, so a stall shows in the latency of all that should have been sent.
func (l *lane) pace(ctx context.Context, rate float64, start, end time.Duration) {
	const (
		backlogSeconds = 2
		longestSleep   = 5 * time.Millisecond // retries wait for the lane to wake
	)
	w, c := l.workload, &l.workload.config
	highest := rate * c.highestFactor()
	writeRate := highest / (c.ReadsPerWrite + 1)
	backlog := [classes]int{reads: int(backlogSeconds * (highest - writeRate)), writes: int(backlogSeconds * writeRate)}
	rateAt := func(t time.Duration) float64 { return rate * c.factor(t-start) }
	after := func(t time.Duration) time.Duration {
		return t + time.Duration(l.random.ExpFloat64()/rateAt(t)*float64(time.Second))
	}
	alarm := newAlarm(w.now, highest*float64(max(c.Lanes, 1))) // many light lanes together are no light load
	defer alarm.close()

	for due := after(w.now()); due < end && ctx.Err() == nil; {
		now := w.now()
		for ; due <= now && due < end; due = after(due) {
			l.arrive(due, now, backlog)
		}
		l.conn.Flush()
		l.collect(now)
		l.conn.Flush() // the retries
		alarm.sleepUntil(max(now+c.tick(rateAt(now)), min(due, now+longestSleep)))
	}
}

// drain gives the open operations a while to finish, and closes the lane.
func (l *lane) drain(within time.Duration) {
	ctx, cancel := context.WithTimeout(context.Background(), within)
	defer cancel()
	l.awaitRoom(ctx, 1)
	l.close()
}

// saturate is the closed loop: each operation that finishes makes room for the next.
func (l *lane) saturate(ctx context.Context, inFlight int, end time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, end-l.workload.now())
	defer cancel()
	for l.awaitRoom(ctx, inFlight) {
		now := l.workload.now()
		if now >= end {
			return
		}
		l.arrive(now, now, [classes]int{inFlight, inFlight})
	}
}

// arrive begins the next operation, or drops it if the backlog is full. Each chain
// has some room of its own, so that one which is stuck cannot shut out the others.
func (l *lane) arrive(due, now time.Duration, backlog [classes]int) {
	const roomPerChain = 64
	if len(l.free) == 0 {
		l.free = append(l.free, new(Op))
	}
	op := l.free[len(l.free)-1]
	l.workload.choose(op, l.random, due)
	op.sent = now
	c := op.Kind.class()
	if l.open[c] >= backlog[c] && l.openByChain[c][op.Player.chain] >= roomPerChain {
		op.ended, op.err = now, Backlog+" the generator dropped it"
		l.recorder.record([]*Op{op}, func(*Op) bool { return false })
		return
	}
	l.free = l.free[:len(l.free)-1]
	l.workload.claim(op, l.random)
	op.begin(l.workload)
	l.send(op)
}
