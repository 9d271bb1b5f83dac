package drill

import (
	"context"
	"strings"
	"time"

	"github.com/tallow-arcade/picket/internal/lab/history"
	"github.com/tallow-arcade/picket/internal/lab/workload"
)

var overload = Drill{
	Name:    "overload",
	Summary: "Offer twice the load that the cluster can carry",
	nodes:   5,
	// With one core for each node, one machine can generate more than they can serve.
	threads: func(int) int { return 1 },
	script: func(r *run) {
		before := r.status()
		capacity := measureCapacity(r)
		r.sleep(2)

		began := history.Now()
		offer := func() (result *workload.Result) {
			r.event(harm, "offer %.0f operations a second", 2*capacity)
			r.beside("the flood", func() {
				result = r.flood(15*time.Second, func(c *workload.Config) { c.Rate = 2 * capacity })
			})
			return result
		}
		result := offer()
		if result.OpsPerSecond > 1.5*capacity { // Something else had the cores while it was measured.
			capacity = result.OpsPerSecond
			result = offer()
		}
		r.figure("Operations a second", "%.0f at most, %.0f of %.0f under overload", capacity, result.OpsPerSecond, 2*capacity)
		r.figure("Errors under overload", "%v", result.Errors)
		r.claim(history.Tested, "the cluster could not carry what was offered").
			Case(result.OpsPerSecond < 0.9*2*capacity, "it served %.0f of %.0f a second", result.OpsPerSecond, 2*capacity)
		expectPromptAnswers(r, began)
		r.expectService(r.claim(history.Recovers, "every chain serves with no error during the overload"), everyChain(before), began)
		expectBoundedMemory(r)

		const recovery = 5 * time.Second
		r.wait(recovery)
		recovered := history.Now()
		r.sleep(2)
		r.expectNoRemoval("no healthy member is removed", before)
		r.expectService(r.claim(history.Recovers, "every chain serves with no error %v after the overload", recovery), everyChain(r.status()), recovered)
	},
}

// measureCapacity doubles the load until the cluster falls well behind it. The
// closed loop alone finds too little, since a busier node batches more.
func measureCapacity(r *run) float64 {
	const step = 3 * time.Second
	capacity := r.flood(step, func(c *workload.Config) { c.InFlight = 4096 }).OpsPerSecond
	for {
		offered := 2 * capacity
		served := r.flood(step, func(c *workload.Config) { c.Rate = offered }).OpsPerSecond
		if capacity = max(capacity, served); served < 0.75*offered {
			return capacity
		}
	}
}

// flood drives other players than the run's own, with two reads for each write
// so that the disks are pressed too. Their ledger is checked with the run's.
func (r *run) flood(length time.Duration, shape func(*workload.Config)) *workload.Result {
	config := r.workloadConfig()
	config.Seed, config.ReadsPerWrite, config.Duration = 1+r.random.Uint64N(1<<48), 2, length
	shape(&config)
	var end time.Time
	var served history.Finding
	config.OnError = func(f workload.Failure) { served.Case(isOwnDoing(f, end), "%s at %s: %s", f.Kind, f.Node, f.Error) }
	ctx, cancel := context.WithTimeout(r.ctx, patience)
	defer cancel()
	players, err := workload.Load(ctx, r.store, config)
	r.must(err)
	r.players = append(r.players, players)
	end = time.Now().Add(config.Warmup + length)
	result := players.Drive(ctx)
	served.Cases += int(result.Operations)
	addCases(r.claim(history.Recovers, "the flood itself gets no error"), &served)
	r.event(cure, "the flood is over: %.0f operations a second were served", result.OpsPerSecond)
	return result
}

// isOwnDoing tells the generator's word for what it never sent, and for what it abandoned when it closed its connections at the end.
func isOwnDoing(f workload.Failure, end time.Time) bool {
	kind, _, _ := strings.Cut(f.Error, " ")
	return kind == workload.Backlog || f.At.After(end) && (kind == workload.Dropped || kind == workload.Timeout)
}

func expectPromptAnswers(r *run, since history.Time) {
	var slowest time.Duration
	refused := 0
	for op := range r.opsSince(since) {
		slowest = max(slowest, op.Return.Sub(op.Call))
		if op.Outcome == history.TryAgain {
			refused++
		}
		if r.options.Aims {
			r.claim(history.Recovers, "every probe is answered in time").Case(op.Outcome != history.Unanswered, "%v", op)
		}
	}
	r.figure("Probes under overload", "%d got UNAVAILABLE; the slowest took %v", refused, slowest.Round(time.Millisecond))
}

func expectBoundedMemory(r *run) {
	const limitMiB = cacheMiB + 1024
	peak := 0
	for _, p := range r.nodes() {
		used, err := memoryMiB(p, "VmHWM")
		r.must(err)
		peak = max(peak, used)
	}
	r.figure("Peak memory of a node", "%d MiB", peak)
	r.claim(history.Recovers, "no node takes more memory than its cache and 1 GiB").Case(peak <= limitMiB, "one took %d MiB", peak)
}
