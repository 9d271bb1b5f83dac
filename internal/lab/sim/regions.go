package sim

import (
	"maps"
	"slices"
	"time"

	"github.com/tallow-arcade/picket/internal/model/view"
)

var regionNames = []string{"east", "north", "west"}

// geography is the matrix of delays. Every story but spanningRegions has none, and one region with no name.
type geography struct {
	trips    view.RoundTrips
	leaderIn string
	// The round trips to the slow region, if there is one, take slowTrip. The managers commit without it.
	slow     string
	slowTrip time.Duration
}

func (g *geography) regionOf(machine int) string {
	if g.trips == nil {
		return ""
	}
	return regionNames[machine%len(regionNames)]
}

// oneWay is what distance adds to a hop. A nil node is the manager.
func (g *geography) oneWay(from, to *node) time.Duration {
	where := func(n *node) string {
		if n == nil {
			return g.leaderIn
		}
		return n.info.Region
	}
	trip, _ := g.trips.Between(where(from), where(to))
	if trip > 0 && (where(from) == g.slow || where(to) == g.slow) {
		trip = g.slowTrip
	}
	return trip / 2
}

// commit is what distance adds to a decision of the managers, at worst (M3).
func (g *geography) commit() (took time.Duration) {
	for _, trip := range g.trips {
		took = max(took, 3*trip.Takes)
	}
	return took
}

// entriesPerRead is few, so that catching up takes many messages. Between regions it must still be more than the clients write in a round trip.
func (g *geography) entriesPerRead() view.Seq {
	if g.trips == nil {
		return 8
	}
	return 24
}

// spanningRegions is the story of three regions, one of which is lost and returns (M9).
func (w *world) spanningRegions() {
	trips := oneOf(w, [3]time.Duration{80 * ms, 160 * ms, 220 * ms}, [3]time.Duration{240 * ms, 200 * ms, 130 * ms}, [3]time.Duration{12 * ms, 50 * ms, 60 * ms})
	w.geography.trips = view.RoundTrips{
		{From: "east", To: "north", Takes: trips[0]}, {From: "east", To: "west", Takes: trips[1]}, {From: "north", To: "west", Takes: trips[2]}}
	w.geography.leaderIn = oneOf(w, regionNames...)
	w.shape.settings.Lease, w.shape.latency, w.shape.lopsided = time.Second, oneOf(w, ms/5, 4*ms), false
	w.shape.settings.MinReplicas, w.shape.settings.RequestRetention = 1, 24*time.Hour
	w.shape.firstSizes, w.shape.keptEntries = w.shape.settings.Sizes(), oneOf[view.Seq](w, 30, 1<<20)
	w.boot()
	w.panel.witnesses = slices.Sorted(maps.Keys(w.byName)) // The leader spreads them over the regions.
	w.checkSettling()
	for name, standing := range w.manager.state.Standings {
		if standing.Strikes > 0 {
			w.fail(Recovers, "%s was taken for sick, though it is only far away", name)
		}
	}
	if w.shape.settings.Replicas >= len(regionNames) && w.shape.machines >= len(regionNames) {
		w.loseRegion(oneOf(w, regionNames...))
		w.checkResumption()
	}
	if w.chance(0.5) {
		w.injectFaults(faults)
	}
	w.endFaults()
	w.checkMending()
	w.checkResumption()
	if w.shape.settings.Replicas >= len(regionNames) && w.shape.machines >= len(regionNames) {
		w.checkSettling()
		oneOf(w, w.slowRegion, w.jamNode)()
	}
}

// loseRegion cuts a region off or kills it, until the faults end.
func (w *world) loseRegion(region string) {
	const untilTheEnd = time.Hour
	inside := slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool { return n.info.Region != region })
	outside := slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool { return n.info.Region == region })
	w.tracef("the region %s is lost", region)
	if w.chance(0.5) {
		w.cutBothWays(inside, append(outside, nil), untilTheEnd)
	} else {
		for _, n := range inside {
			n.crash()
			w.until(untilTheEnd, n.restart)
		}
	}
	if w.geography.leaderIn == region {
		w.manager.loseMajority()
		w.run(w.about(w.leases(2)))
		w.geography.leaderIn = oneOf(w, outside...).info.Region
		w.manager.elect()
	}
}
