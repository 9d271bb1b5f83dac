package wire

import (
	"github.com/tallow-arcade/picket/internal/lab/workload"
	"github.com/tallow-arcade/picket/internal/net/near"
)

// route finds a node for the operation. If there is none, it fails the operation and returns nil.
func (s *Store) route(op *workload.Op, reader *near.Reader[*node]) *node {
	members := s.router.Members(op.Player.Slot)
	var n *node
	switch {
	case len(members) == 0:
	case op.Kind.IsWrite() || s.options.ReadFrom == Head:
		n = members[0]
	case s.options.ReadFrom == Tail:
		n = members[len(members)-1]
	case s.options.ReadFrom == Near && op.Node == "":
		n, _ = reader.Pick(op.Player.Slot)
	default: // A retry may go anywhere else.
		n = near.Any(members, op.Node)
	}
	if n != nil {
		op.Node = n.Addr
	}
	if n == nil || n.Down() {
		s.router.Refresh()
		op.Fail(errDown)
		return nil
	}
	return n
}
