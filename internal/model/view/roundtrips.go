package view

import "time"

// RoundTrip is how long a message and its answer take between two regions, when nothing holds them up.
type RoundTrip struct {
	From  string        `json:"from"` // sorts before To
	To    string        `json:"to"`
	Takes time.Duration `json:"takes"`
}

// RoundTrips has each pair of regions that has been measured, in order.
type RoundTrips []RoundTrip

// Between returns the round trip between two regions, in either order. It is 0 inside a region, and for a node that names none.
func (trips RoundTrips) Between(a, b string) (trip time.Duration, known bool) {
	if SameRegion(a, b) {
		return 0, true
	}
	for _, t := range trips {
		if t.From == min(a, b) && t.To == max(a, b) {
			return t.Takes, true
		}
	}
	return 0, false
}

// RoundTrip returns the round trip between two nodes' regions. One that is not measured yet counts as the longest.
func (m *Map) RoundTrip(a, b string) time.Duration {
	if trip, known := m.RoundTrips.Between(m.Nodes[a].Region, m.Nodes[b].Region); known {
		return trip
	}
	return m.Settings.Distance.Trip
}

// NoteRoundTrip takes what one replica has measured to a node of a region. The quickest counts, so that no sick node passes for distance.
func (r *NodeReport) NoteRoundTrip(region string, trip time.Duration) {
	if SameRegion(region, r.Node.Region) {
		return
	}
	if r.RoundTrips == nil {
		r.RoundTrips = map[string]time.Duration{}
	}
	trip = trip.Truncate(time.Millisecond) // A report is sent again whenever it changes.
	if least, known := r.RoundTrips[region]; !known || trip < least {
		r.RoundTrips[region] = trip
	}
}

// SameRegion reports whether two regions are one. A node that names none is near to all.
func SameRegion(a, b string) bool { return a == b || a == "" || b == "" }

// Front returns the view's first member in a region, or "" if it has none there. That region's clients are told that it is the master.
func (m *Map) Front(v *View, region string) string {
	for i := range v.Members {
		if node := v.Members[i].Node; region == "" || SameRegion(m.Nodes[node].Region, region) {
			return node
		}
	}
	return ""
}
