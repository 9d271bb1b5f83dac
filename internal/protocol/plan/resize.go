package plan

import (
	"fmt"

	"github.com/tallow-arcade/picket/internal/model/view"
)

// This file is L8. The settings only say what sizes the chains are to have. Each
// takes them up with a view of its own, and until that has opened, the old ones count too.

// binding returns the sizes that the next view must respect: the largest of any view that may be in use.
func (c *draft) binding() view.Sizes {
	newest := c.settings.SizesOf(&c.View)
	return view.Sizes{
		Replicas:    max(newest.Replicas, c.OutgoingSizes.Replicas),
		MinReplicas: max(newest.MinReplicas, c.OutgoingSizes.MinReplicas),
	}
}

// resized reports whether the newest view has the sizes of the settings.
func (c *draft) resized() bool { return c.settings.SizesOf(&c.View) == c.settings.Sizes() }

// resize issues a view of the same members with other sizes. The newest view must be open, so that no more than two sets are in use.
// A size is raised only once the chain has so many members, or it would count as short, or take no writes, while it grows.
func (c *draft) resize() bool {
	was, wanted := c.settings.SizesOf(&c.View), c.settings.Sizes()
	reachable := func(was, wanted int) int {
		if wanted > was && wanted > len(c.members) {
			return was
		}
		return wanted
	}
	next := view.Sizes{Replicas: reachable(was.Replicas, wanted.Replicas), MinReplicas: reachable(was.MinReplicas, wanted.MinReplicas)}
	next.Replicas = max(next.Replicas, next.MinReplicas) // Or the chain could be whole, and yet take no writes.
	if next == was {
		return false
	}
	if c.issue(c.everyone(), nil, fmt.Sprintf("replicas is now %d, and min-replicas %d", next.Replicas, next.MinReplicas)); c.issued {
		c.View.Sizes, c.OutgoingSizes = next, was
	}
	return true
}
