package node

import (
	"maps"
	"slices"
	"time"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/protocol/chain"
	"github.com/tallow-arcade/picket/internal/sys/wait"
)

// measureUsage keeps n.usage, n.keys and n.blind up to date. It may have to wait for the disk, which a report must not.
func (n *node) measureUsage() {
	for wait.Sleep(n.ctx, wait.Round(time.Second)) {
		m := n.Map()
		if m == nil {
			continue
		}
		chains, keys, blind := n.server.TrafficByChain(m), int64(0), int64(0)
		for r := range n.replicas() {
			if members := n.View(r.id).Members; len(members) == 0 || members[0].Node != n.Info.Name || r.Status().Role != chain.Head {
				continue
			}
			usage := chains[r.id]
			usage.Chain, usage.Keys, usage.Bytes = r.id, r.countKeys(), max(r.disk.Bytes(), 1)
			chains[r.id], keys = usage, keys+usage.Keys
			if _, serves := m.SlotsOf(r.id); serves && r.hasBlindSpot() {
				blind++
			}
		}
		n.keys.Store(keys)
		n.blind.Store(blind)
		n.usage.Store(&view.Usage{Capacity: n.store.Capacity(), Chains: slices.Collect(maps.Values(chains))})
	}
}

// countKeys returns 0 while damage hides the count.
func (r *replica) countKeys() int64 {
	state := r.State()
	defer state.Close()
	if keys := command.Size(state); state.Err() == nil {
		return keys
	}
	return 0
}

// hasBlindSpot returns false while damage hides the answer, which status reports as damage.
func (r *replica) hasBlindSpot() bool {
	state := r.State()
	defer state.Close()
	found := command.HasBlindSpot(state)
	return state.Err() == nil && found
}

// yieldToClients tells the copies how many requests miss the limits of latency: 5 ms for a read, and 25 for a write.
func (n *node) yieldToClients() {
	var requests, late uint64
	for wait.Sleep(n.ctx, wait.Round(250*time.Millisecond)) {
		reads, writes := n.server.Latencies()
		all, slow := reads.Over(0)+writes.Over(0), reads.Over(5*time.Millisecond)+writes.Over(25*time.Millisecond)
		n.yield.Note(all-requests, slow-late)
		requests, late = all, slow
	}
}
