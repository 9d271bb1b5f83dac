package drill

import (
	"github.com/tallow-arcade/picket/internal/lab/history"
)

var blackout = Drill{
	Name:    "blackout",
	Summary: "SIGKILL every process at once: at rest, in the middle of a repair, and again during the recovery",
	script: func(r *run) {
		r.kill(r.everyone()...)
		r.restartAll("a blackout")

		victim := r.anyNode()
		r.kill(victim)
		r.awaitRemoval(victim)
		r.start(victim)
		r.sleep(1 + r.random.Float64()/4) // about when it joins
		r.kill(r.everyone()...)
		r.restartAll("a blackout during a repair")

		for range 3 {
			r.kill(r.everyone()...)
			r.start(r.shuffled(r.everyone())...)
			r.sleep(0.5 + 2*r.random.Float64())
		}
		r.kill(r.everyone()...)
		r.restartAll("four blackouts in a row")
	},
}

func (r *run) restartAll(after string) {
	r.sleep(1)
	restarted := history.Now()
	r.start(r.shuffled(r.everyone())...)
	took := r.awaitWrites(restarted)
	r.figure("Writes resume after "+after, "%v", took)
	r.claim(history.Frozen, "every chain takes a write within %v of the restart", resumePromise).Case(r.inTime(restarted, took, resumePromise), "it took %v", took)
	r.settle()
}
