package plan

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

// A region that is out nearly always comes back with its disks. To replace its members would copy up to two fifths
// of all data onto the nodes that now bear its load, and then back over the ocean. So chains keep its places (C6).

// regionWait outlasts the longest outages that clouds have had.
const regionWait = 24 * time.Hour

// noteOutages marks the regions most of whose nodes are out of touch. One stays
// marked for node-wait after most have returned, since the others are probably starting.
func (p *planner) noteOutages(seen *Observations) {
	if len(p.regions) < 2 {
		return
	}
	type count struct{ all, unreached, away int }
	counts := make(map[string]count, len(p.regions))
	for _, n := range p.nodes {
		if c := counts[n.Region]; !n.Lost && !n.Drained {
			counts[n.Region] = count{c.all + 1, c.unreached + compareFlags(true, n.reached), c.away + compareFlags(n.away, false)}
		}
	}
	for name, c := range counts {
		if 2*c.away > c.all {
			seen.regionOutAt[name] = p.now
		}
		p.regions[name].out = 2*c.unreached > c.all || p.now.Sub(seen.regionOutAt[name]) < p.settings.NodeWait
	}
}

// outWithRegion returns the absent members whose places are kept because their region is out.
func (c *draft) outWithRegion() []*node {
	if len(c.regions) < 2 || !c.now.Before(c.regionWaitEnds()) {
		return nil
	}
	return without(c.absentees(), func(n *node) bool { return !n.region.out })
}

func (c *draft) regionWaitEnds() time.Time {
	return c.local(c.Vacated).Add(max(regionWait, c.settings.NodeWait))
}

// strength is how many members the chain is repaired to for now.
func (c *draft) strength() int {
	return max(c.settings.Replicas-len(c.outWithRegion()), c.safeSize())
}

// atHome returns those of the members that are in the home region, or all of them if none is.
func (c *draft) atHome(nodes []*node) []*node {
	if home := without(nodes, func(n *node) bool { return n.Region != c.settings.HomeRegion }); len(home) > 0 && c.settings.HomeRegion != "" {
		return home
	}
	return nodes
}

// checkHome says why the heads cannot be sent to a region.
func (s *State) checkHome(region string) error {
	if region == "" || region == s.Settings.HomeRegion {
		return nil
	}
	known := map[string]bool{}
	for _, n := range s.Nodes {
		known[n.Region] = true
	}
	switch delete(known, ""); {
	case len(known) == 0:
		return fmt.Errorf("no node is in region %q; start the nodes with --region", region)
	case !known[region]:
		return fmt.Errorf("no node is in region %q; the regions are %s", region, strings.Join(slices.Sorted(maps.Keys(known)), ", "))
	}
	return nil
}
