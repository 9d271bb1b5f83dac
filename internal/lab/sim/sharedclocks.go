package sim

import (
	"slices"
	"time"
)

const sharedClocksStory = 61

// sharingClocks is the story of machines that run several nodes each, and of which fewer than half have a wrong clock (E1).
// Right machines die and return, and then all lose their power and boot one by one. No rental may go early.
func (w *world) sharingClocks() {
	s := &w.shape
	s.machines = oneOf(w, 3, 3, 5)
	s.nodes = s.machines*2 + w.rand.IntN(3)
	s.settings.Chains, s.settings.Replicas = 4, s.machines
	s.firstSizes, s.lopsided, s.thinkTime = s.settings.Sizes(), false, time.Second
	w.boot()
	w.run(w.leases(3))
	w.checkMending()

	var wrong, right, dying []*node
	for i, n := range w.nodes {
		machine := i % s.machines
		if machine < s.machines/2 {
			wrong = append(wrong, n)
			continue
		}
		right = append(right, n)
		if machine > s.machines/2 {
			dying = append(dying, n)
		}
	}
	w.setClocks(wrong, w.clockError())
	w.run(w.leases(5))
	w.cutPowerOf(dying, w.leases(8))
	w.setClocks(wrong, w.clockError())
	w.rand.Shuffle(len(right), func(i, j int) { right[i], right[j] = right[j], right[i] })
	w.cutPowerOf(slices.Concat(wrong, right), w.leases(1))

	w.setClocks(wrong, 0)
	w.run(w.leases(1.5))
	w.runSure(w.leases(2))
}

func (w *world) clockError() time.Duration {
	return oneOf[time.Duration](w, -1, 1) * oneOf(w, 9*time.Second, 50*time.Minute, 48*time.Hour)
}

// setClocks does not mark the clocks as wrong, so the checks of rentals excuse nothing.
func (w *world) setClocks(nodes []*node, offBy time.Duration) {
	w.tracef("the time of day of %v is off by %v", nodes, offBy)
	for _, n := range nodes {
		n.clock.dayOffset = offBy
	}
}

// cutPowerOf starts the nodes again in order, and waits for the chains to mend.
func (w *world) cutPowerOf(nodes []*node, outage time.Duration) {
	w.tracef("%v lose their power", nodes)
	for _, n := range nodes {
		n.crash()
	}
	w.run(outage)
	for _, n := range nodes {
		w.tracef("%v starts", n)
		n.start()
		w.run(w.upTo(w.leases(1)))
	}
	w.run(w.leases(1))
	w.checkMending()
	w.run(w.leases(2))
}
