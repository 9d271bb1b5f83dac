package drill

import (
	"time"

	"github.com/tallow-arcade/picket/internal/lab/history"
)

var chaos = Drill{
	Name:    "chaos",
	Summary: "Storms of random faults that overlap, for as long as --for says",
	script: func(r *run) {
		var slowest time.Duration
		storms := 0
		for end := time.Now().Add(r.options.For); storms == 0 || time.Now().Before(end); storms++ {
			doomed := storm(r)
			calm := history.Now()
			r.mend()
			r.writeOffWiped(doomed...)
			took := r.awaitWrites(calm)
			slowest = max(slowest, took)
			r.claim(history.Frozen, "every chain takes a write within %v of a storm's end", resumePromise).Case(r.inTime(calm, took, resumePromise), "it took %v", took)
			// The promise needs one replica of each chain to survive, so the next
			// storm may destroy disks only once every chain has all its members again.
			r.awaitWhole()
		}
		r.figure("Storms", "%d; writes resumed within %v of each", storms, slowest)
	},
}

// storm draws only from the seed, so that a seed always gives the same faults. It returns those whose disks it may have wiped.
func storm(r *run) (doomed group) {
	// Disks are lost only on two nodes and one manager, which leaves each chain three good ones.
	doomed = append(r.shuffled(r.nodes())[:2], r.shuffled(r.managers())[0])
	harms := []func(){
		func() { r.kill(r.anyNode()) },
		func() { r.kill(r.shuffled(r.everyone())[:1+r.random.IntN(len(r.everyone()))]...) },
		func() { r.kill(r.shuffled(r.managers())[1:]...) },
		func() { r.restart(r.shuffled(r.everyone())[0]) },
		func() { p := r.shuffled(doomed)[0]; r.destroy(p); r.start(p) },
		func() { r.pause(r.shuffled(r.everyone())[0]) },
		func() { r.isolate(r.shuffled(r.everyone())[0]) },
		func() { r.partition(r.twoSides(r.everyone())) },
		func() { r.cutOneWay(r.twoSides(r.everyone())) },
		func() { pair := r.shuffled(r.nodes()); r.partition(pair[:1], pair[1:2]) },
		func() { r.slowLinks(r.anyNode(), r.leases(r.random.Float64()/2).Round(time.Millisecond)) },
		func() { r.slowDisk(r.anyNode(), r.leases(r.random.Float64()/2).Round(time.Millisecond)) },
		r.mend,
	}
	for range 2 + r.random.IntN(6) {
		harms[r.random.IntN(len(harms))]()
		r.sleep(3 * r.random.Float64() * r.random.Float64())
	}
	return doomed
}
