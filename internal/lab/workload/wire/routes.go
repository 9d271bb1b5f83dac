package wire

import (
	"math/rand/v2"

	"github.com/tallow-arcade/picket/internal/lab/workload"
	"github.com/tallow-arcade/picket/internal/near"
	"github.com/tallow-arcade/picket/internal/view"
)

// routes has each slot's members, head first. It is never changed once published.
type routes [view.SlotCount]*[]*node

// route finds a node for the operation. If there is none, it fails the operation and returns nil.
func (s *Store) route(op *workload.Op, reader *near.Reader[*node]) *node {
	members := *s.routes.Load()[op.Player.Slot]
	switch {
	case op.Kind.IsWrite() || s.options.ReadFrom == Head:
		members = members[:1]
	case s.options.ReadFrom == Tail:
		members = members[len(members)-1:]
	}
	n := members[rand.IntN(len(members))]
	if s.options.ReadFrom == Near && !op.Kind.IsWrite() && op.Node == "" { // A retry may go anywhere.
		if chosen, ok := reader.Pick(op.Player.Slot); ok {
			n = chosen
		}
	}
	if n.down.Load() {
		// Draw again among the living. Taking the next in line would double that one's load.
		living := 0
		for _, other := range members {
			if !other.down.Load() {
				if living++; rand.IntN(living) == 0 {
					n = other
				}
			}
		}
	}
	op.Node = n.addr
	if n.down.Load() {
		s.suspectRoutes()
		op.Fail(errDown)
		return nil
	}
	return n
}
