package node

import (
	"github.com/tallow-arcade/picket/internal/protocol/chain"
	"github.com/tallow-arcade/picket/internal/server/backend"
	"github.com/tallow-arcade/picket/internal/store"
	"github.com/tallow-arcade/picket/internal/sys/leaseclock"
	"github.com/tallow-arcade/picket/internal/sys/prefetch"
)

// These are the parts of backend.Backend and backend.Replica that let reads be answered several at a time.

func (n *node) NoEarlierThanNow() chain.Time { return leaseclock.NoEarlierThanNow() }

func (r *replica) ConfirmAt(now chain.Time, ticket chain.Ticket) bool {
	return r.gate.Confirm(now, ticket)
}

func (r *replica) Aim(spare backend.Glance, key []byte) backend.Glance {
	g, ok := spare.(*store.Glance)
	if !ok {
		g = new(store.Glance)
	}
	prefetch.Line(r.gate)
	r.node.store.Aim(g, r.disk, r.id, key)
	return g
}

func (r *replica) IsNewcomer(keys [][]byte) bool { return r.disk.IsNewcomer(keys) }
