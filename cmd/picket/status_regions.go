package main

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/tallow-arcade/picket/internal/net/control"
)

// regionRows has a row for each region that a node names.
func regionRows(s *control.Status) (rows []string) {
	nodes := map[string][]control.NodeStatus{}
	for _, n := range s.Nodes {
		if n.Region != "" {
			nodes[n.Region] = append(nodes[n.Region], n)
		}
	}
	regions := slices.Sorted(maps.Keys(nodes))
	for _, region := range regions {
		heads := 0
		for _, n := range nodes[region] {
			heads += n.Heads
		}
		var trips []string
		for _, other := range regions {
			if trip, known := s.RoundTrips.Between(region, other); known && other != region {
				trips = append(trips, fmt.Sprintf("%d ms to %s", trip.Milliseconds(), other))
			}
		}
		up := count(nodes[region], func(n control.NodeStatus) bool { return n.Up })
		rows = append(rows, fmt.Sprintf("%s\t%d\t%d\t%d\t%s", region, len(nodes[region]), up, heads, cmp.Or(strings.Join(trips, ", "), "-")))
	}
	return rows
}
