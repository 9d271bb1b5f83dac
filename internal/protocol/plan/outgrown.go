package plan

import (
	"slices"
	"time"

	"github.com/tallow-arcade/picket/internal/model/view"
)

const (
	// A chain is split once it is over largestChain, which takes under a minute to copy. So it is if it takes a tenth of an
	// average disk, since disks could not be evened out in such steps, unless it is under leastToSplit.
	largestChain = 8 << 30
	leastToSplit = 256 << 20
	// shrinkFor is how long the rows that a chain has given away may still count toward its size.
	shrinkFor = 10 * time.Minute

	// A chain is hot from hotRate requests a second, if it has most of the cluster's. In a large cluster less will do:
	// hotTimes those of an average chain, and enough for each replica to be half of what an average node does.
	hotRate  = 2000
	hotShare = 0.55
	hotTimes = 4
)

// splitOutgrown returns the changes that split one chain which has become too large or too hot, if there is one.
func (p *planner) splitOutgrown(s *State) []Change {
	var requests, nodes, disks float64
	for _, n := range p.nodes {
		if capacity := n.capacity[diskGauge]; capacity > 0 {
			disks, nodes = disks+capacity, nodes+1
		}
	}
	if nodes == 0 || slices.ContainsFunc(p.chains, (*draft).restoring) {
		return nil
	}
	for _, c := range p.chains {
		requests += c.weight.requests.median
	}
	large := min(max(disks/nodes/10, leastToSplit), largestChain)
	hot := max(hotRate, requests*min(hotShare, max(hotTimes/float64(p.settings.Chains), float64(p.settings.Replicas)/(2*nodes))))
	for _, c := range p.chains {
		w := c.weight
		var at view.Slot
		switch {
		case !w.requests.enough():
		case w.requests.median > hot && float64(w.Reads+w.Writes) > hot && w.cut > w.slots.First:
			at = w.cut
		case float64(w.Bytes) > large && p.now.Sub(w.reshapedAt) > shrinkFor:
			at = w.slots.First + view.Slot(w.slots.Len()/2)
		}
		if at > w.slots.First && c.mayMove() && len(s.Moves()) < maxMoves/8 && p.couldPlace(c.bytesOf(view.Range{First: at, Last: w.slots.Last})) {
			// It is refused while an operator's splits or merges are under way.
			if changes, _ := Split(s, c.View.Chain, at); len(changes) > 0 {
				return changes
			}
		}
	}
	return nil
}
