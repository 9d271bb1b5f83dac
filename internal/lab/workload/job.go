package workload

import (
	"context"
	"math"
	"time"
)

// Job is a kind of traffic that runs beside the ordinary players', from the end of the warm-up.
// It has connections and figures of its own, so a run shows what it costs everyone else.
type Job string

const (
	// CreditAll credits every player once.
	CreditAll Job = "credit-all"
	// Logins has every player log in once, which reads all of their keys whole.
	Logins Job = "logins"
	// Collectors are a few more players, with huge inventories. At each turn one of
	// them reads the whole inventory and makes several purchases.
	Collectors Job = "collectors"
)

// The collectors' inventories grow by equal steps, from 20,000 items to 55,000.
const (
	collectors     = 8
	collectorItems = 20_000
	collectorStep  = 5_000
)

// JobResult is the figures of a Job. They are in no other part of the Result, though the servers' CPU time includes the job's.
type JobResult struct {
	// Turns counts the players that were credited or logged in, or the collectors' turns.
	Turns int `json:"turns"`
	// Seconds is how long it ran, which is less than the run if it reached every player.
	Seconds float64          `json:"seconds"`
	Reads   Latency          `json:"reads"`
	Writes  Latency          `json:"writes"`
	Errors  map[string]int64 `json:"errors"`
}

// turn returns the operations of the job's nth turn, or none if the job is finished.
func (l *lane) turn(n int) []*Op {
	const purchases, price = 4, 100
	w := l.workload
	ordinary := w.config.Players
	if w.config.Job == Collectors {
		p := &w.players[ordinary+n%collectors]
		ops := []*Op{{Kind: ReadInventory, Player: p}, {Kind: Credit, Player: p, Amount: purchases * price}}
		for range purchases {
			ops = append(ops, &Op{Kind: Purchase, Player: p, Amount: price, Item: l.random.IntN(len(p.items))})
		}
		return ops
	}
	if n >= ordinary && !w.config.JobAgain {
		return nil
	}
	// A prime stride reaches each player once, and not in the order in which they were written to disk.
	p := &w.players[n*math.MaxInt32%ordinary]
	if w.config.Job == Logins {
		return p.audit()
	}
	return []*Op{{Kind: Credit, Player: p, Amount: price}}
}

// runJob takes turns at an even rate, from start until the job is finished or the run ends. A job that is
// held up falls behind rather than skip a player, and its latency counts from when each turn was due.
func (l *lane) runJob(ctx context.Context, start, end time.Duration) *JobResult {
	const mostOpen, tick = 4096, 500 * time.Microsecond
	w, job := l.workload, new(JobResult)
	alarm := newAlarm(w.now, math.Inf(1))
	defer alarm.close()

	w.sleepUntil(ctx, start)
	for ops, due := l.turn(0), start; ops != nil && w.now() < end && ctx.Err() == nil; {
		now := w.now()
		for ; ops != nil && due <= now && l.open[reads]+l.open[writes] < mostOpen; ops = l.turn(job.Turns) {
			for _, op := range ops {
				op.due, op.sent = due, now
				op.begin(w)
				l.send(op)
			}
			job.Turns++
			due = start + time.Duration(float64(job.Turns)/w.config.JobRate*float64(time.Second))
		}
		l.conn.Flush()
		l.collect(now)
		l.free = l.free[:0] // each turn brings its own
		alarm.sleepUntil(now + tick)
	}
	l.drain(10 * drainTime) // All that it has open may be huge reads, which take seconds on a healthy store.

	var figures Result
	recorders{l.recorder}.report(&figures)
	job.Seconds, job.Reads, job.Writes, job.Errors = (w.now() - start).Seconds(), figures.Reads, figures.Writes, figures.Errors
	return job
}
