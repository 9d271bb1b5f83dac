package drill

import (
	"os"
	"slices"
	"strings"
	"time"

	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/history"
)

var crash = Drill{
	Name:    "crash",
	Summary: "SIGKILL a node's process on a machine that stays up: one node, two at once, and one that starts again at once",
	script: func(r *run) {
		slowest := []time.Duration{
			crashAndRestart(r, "one node", group{r.anyNode()}, false),
			crashAndRestart(r, "two nodes", r.shuffled(r.nodes())[:2], false),
			crashAndRestart(r, "a node that starts again at once", group{r.anyNode()}, true),
		}
		// With no proof, the last promise to the dead process would hold some write for 7/8 of a lease, each time.
		// A busy host may do the same to one crash, but not to all.
		if r.options.Aims && r.options.Noise == 0 {
			r.claim(history.Recovers, "a crash costs the writes less than a lease").Case(slices.Min(slowest) < r.leases(0.6), "the slowest took %v", slowest)
		}
	},
}

// crash leaves the processes' watchers alive, unlike kill.
func (r *run) crash(victims ...*cluster.Process) {
	for _, p := range victims {
		r.checkAlive(p)
	}
	group(victims).each((*cluster.Process).Crash)
	for _, p := range victims {
		r.store.Forget(p.Addr)
	}
	r.event(harm, "crash %v", group(victims))
}

// crashAndRestart returns how long the slowest write took.
func crashAndRestart(r *run, title string, victims group, atOnce bool) (slowest time.Duration) {
	others := r.nodes().without(victims...)
	heard, began := exitsHeard(others), history.Now()
	r.crash(victims...)
	if atOnce {
		r.start(victims...)
	}
	r.awaitWrites(history.Now())
	r.sleep(1.5) // for every write that the crash held up to end

	// A write that is sent to a starting node may wait until that has a map.
	var slowestElsewhere time.Duration
	for op := range r.opsSince(began) {
		if !isNewWrite(op) {
			continue
		}
		took := op.Return.Sub(op.Call)
		slowest = max(slowest, took)
		if !slices.ContainsFunc(victims, func(p *cluster.Process) bool { return p.Addr == op.Node }) {
			slowestElsewhere = max(slowestElsewhere, took)
		}
	}
	r.figure("The slowest write after a crash of "+title, "%v, and %v of those sent to other nodes",
		slowest.Round(time.Millisecond), slowestElsewhere.Round(time.Millisecond))
	heard = exitsHeard(others) - heard
	r.claim(history.Recovers, "a crashed node's mates get proof of its exit").Case(heard >= len(victims), "%d proofs came for %v", heard, victims)
	if !atOnce {
		r.awaitRemoval(victims...)
		r.start(victims...)
	}
	r.settle()
	return slowest
}

// exitsHeard counts the proofs that these nodes have logged.
func exitsHeard(nodes group) (count int) {
	for _, p := range nodes {
		log, _ := os.ReadFile(p.LogPath())
		count += strings.Count(string(log), "a node's process has exited")
	}
	return count
}
