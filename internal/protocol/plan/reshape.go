package plan

import (
	"container/heap"
	"slices"

	"github.com/tallow-arcade/picket/internal/model/view"
)

// This file works out which splits and merges lead from one layout to a number of chains. A split gives a chain's upper
// slots to a new chain, and a merge gives all of a chain's to the one before it. So a chain keeps its first slot for life,
// and no slot moves only to shift a boundary (journal/slot-map.md).

// splitsToward returns a split for each chain that needs one: its ID, and the slots that it is to give away.
// A chain that is to become several gives away half of those at first, so that both parts can go on side by side.
func splitsToward(layout view.Layout, chains int) (splits []view.Share) {
	widest := make(cuts, len(layout))
	for i, share := range layout {
		widest[i] = cut{share, 1}
	}
	heap.Init(&widest)
	for range chains - len(layout) {
		widest[0].parts++
		heap.Fix(&widest, 0)
	}
	slices.SortFunc(widest, func(a, b cut) int { return int(a.First) - int(b.First) })
	for _, c := range widest {
		if c.parts > 1 {
			c.First = c.Last + 1 - view.Slot(c.Len()*(c.parts/2)/c.parts)
			splits = append(splits, c.Share)
		}
	}
	return splits
}

// cut is a chain, and how many it is to become.
type cut struct {
	view.Share
	parts int
}

// cuts is a heap of fixed size, with the widest parts first.
type cuts []cut

func (h cuts) Len() int      { return len(h) }
func (h cuts) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h cuts) Push(any)      {}
func (h cuts) Pop() any      { return nil }

func (h cuts) Less(i, j int) bool {
	a, b := h[i].Len()*h[j].parts, h[j].Len()*h[i].parts
	return a > b || a == b && h[i].First < h[j].First
}

// mergesToward returns the places in the layout of the chains that are to join the one before them.
// It keeps the boundaries that are nearest to those of an even layout, so merging undoes splitting.
func mergesToward(layout view.Layout, chains int) (merges []int) {
	next := 1
	for kept := 1; kept < chains; kept++ {
		ideal := int(view.EvenSlots(view.ChainID(kept), chains).First)
		for len(layout)-next > chains-kept && int(layout[next+1].First)-ideal < ideal-int(layout[next].First) {
			merges = append(merges, next)
			next++
		}
		next++
	}
	for ; next < len(layout); next++ {
		merges = append(merges, next)
	}
	return merges
}
