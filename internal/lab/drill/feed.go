package drill

import (
	"slices"

	"github.com/tallow-arcade/picket/internal/lab/history"
)

var feed = Drill{
	Name:    "feed",
	Summary: "Readers follow the change feed, and players are erased, through a storm and the loss of every disk in turn",
	nodes:   6, chains: 16, follows: true,
	script: func(r *run) {
		doomed := storm(r)
		r.mend()
		r.writeOffWiped(doomed...)
		r.awaitWhole()
		r.kill(r.nodes()...)
		r.mend()
		r.awaitWrites(history.Now())
		// In the end no replica has the feed's start but from a copy, and the probe reads each one's from there.
		for pair := range slices.Chunk(r.shuffled(r.nodes()), 2) {
			r.awaitWhole()
			for _, p := range pair {
				r.destroy(p)
			}
			r.start(pair...)
			r.awaitWrites(history.Now())
		}
	},
}
