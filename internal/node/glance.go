package node

import (
	"unsafe"

	"github.com/tallow-arcade/picket/internal/model/view"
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

func (r *replica) Attach(g backend.Glance) {
	prefetch.Bytes(unsafe.Slice((*byte)(unsafe.Pointer(r.gate)), gateBytes))
	g.(*store.Glance).Attach(r.disk)
}

// gateBytes of a gate admit and confirm a read of a chain that has no dirty key.
const gateBytes = 48

func (n *node) Aim(spare backend.Glance, id view.ChainID, key []byte) backend.Glance {
	g, ok := spare.(*store.Glance)
	if !ok {
		g = new(store.Glance)
	}
	n.store.Aim(g, id, key)
	return g
}

func (r *replica) IsNewcomer(keys [][]byte) bool { return r.disk.IsNewcomer(keys) }

func (r *replica) FetchAtOnce(keys [][]byte) bool { return r.disk.FetchAtOnce(keys) }
