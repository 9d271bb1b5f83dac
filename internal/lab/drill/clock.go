package drill

import (
	"time"

	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/fault"
)

// The probes' rentals are the test: none may go early, and each must go.
var clock = Drill{
	Name:       "clock",
	Summary:    "One node's clock jumps a year ahead and a year back, and then the node is left alone with its chains",
	nodes:      5,
	chains:     16,
	wrongClock: true,
	script: func(r *run) {
		const year = 365 * 24 * time.Hour
		nodes := r.shuffled(r.nodes())
		wrong, others := nodes[0], nodes[1:]
		for _, skew := range []time.Duration{year, -year, year} {
			r.sleep(2)
			r.skewClock(wrong, skew)
		}
		r.kill(wrong)
		r.start(wrong)
		r.settle()

		r.kill(others...)
		r.awaitWrites(r.declareLost(others...))
		r.sleep(2)
		r.start(others...)
	},
}

func (r *run) skewClock(p *cluster.Process, skew time.Duration) {
	r.board.Change([]string{p.Name}, func(_ string, f *fault.Faults) { f.ClockSkew = skew })
	r.event(harm, "set the clock of %s wrong by %v", p.Name, skew)
}
