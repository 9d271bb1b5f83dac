package node

import (
	"github.com/tallow-arcade/picket/internal/model/kv"
)

// Expect is part of backend.Replica.
func (r *replica) Expect(keys [][]byte) {
	r.logic.PrefetchFields()
	r.node.store.Expect(r.disk, r.id, keys)
}

func (h host) Underlay() kv.Reading { return h.disk.Underlay() }
