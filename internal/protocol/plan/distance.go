package plan

import (
	"maps"
	"slices"
	"time"

	"github.com/tallow-arcade/picket/internal/model/view"
)

// A round trip is recorded anew once it is off by more than leastTripChange and one part in tripChangeOneIn, so that jitter makes no maps.
const (
	leastTripChange = 2 * time.Millisecond
	tripChangeOneIn = 16
)

// measure records the round trips between regions, and the Distance that follows from them, if they have changed (M9).
func measure(s *State, seen *Observations, now time.Time) []Change {
	named := map[string]bool{}
	for _, n := range s.Nodes {
		if n.Region != "" && !n.Lost {
			named[n.Region] = true
		}
	}
	regions := slices.Sorted(maps.Keys(named))
	var next Measurement
	for i, from := range regions {
		for _, to := range regions[i+1:] {
			trip, known := s.RoundTrips.Between(from, to)
			if latest, ok := seen.roundTrip(s, from, to, now); ok && (!known || (latest-trip).Abs() > max(leastTripChange, trip/tripChangeOneIn)) {
				trip, known = latest, true
			}
			if known {
				next.RoundTrips = append(next.RoundTrips, view.RoundTrip{From: from, To: to, Takes: trip})
			}
		}
	}
	next.Distance = distanceOf(len(regions), next.RoundTrips)
	if next.Distance == s.Settings.Distance && slices.Equal(next.RoundTrips, s.RoundTrips) {
		return nil
	}
	return []Change{{Measurement: &next}}
}

// Measurement replaces what is known of the distances between regions. Only the planner makes one.
type Measurement struct {
	RoundTrips view.RoundTrips `json:"round_trips,omitempty"`
	Distance   view.Distance   `json:"distance,omitzero"`
}

// roundTrip returns the median of what the two regions' nodes have measured.
func (o *Observations) roundTrip(s *State, a, b string, now time.Time) (trip time.Duration, measured bool) {
	other := map[string]string{a: b, b: a}
	var trips []time.Duration
	for name, h := range o.nodes {
		if trip, ok := h.report.RoundTrips[other[h.report.Node.Region]]; ok && o.Reaches(s, name, now) {
			trips = append(trips, trip)
		}
	}
	if len(trips) == 0 {
		return 0, false
	}
	slices.Sort(trips)
	return trips[(len(trips)-1)/2], true
}

// distanceOf takes a lap for one of the longest crossings for each region. That is exact for two regions or three, and a bound for more.
func distanceOf(regions int, trips view.RoundTrips) view.Distance {
	if regions < 2 {
		return view.Distance{}
	}
	if len(trips) == 0 {
		return view.Unmeasured.Distance
	}
	var sorted []time.Duration
	for _, t := range trips {
		sorted = append(sorted, t.Takes)
	}
	slices.Sort(sorted)
	slices.Reverse(sorted)
	distance := view.Distance{Trip: sorted[0]}
	for crossing := range regions {
		distance.Lap += sorted[crossing%len(sorted)] / 2
	}
	return distance
}
