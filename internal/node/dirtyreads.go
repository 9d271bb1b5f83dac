package node

import (
	"sync"

	"github.com/tallow-arcade/picket/internal/net/peer"
	"github.com/tallow-arcade/picket/internal/protocol/chain"
)

// maxHeldReads is far more than a turn brings, unless a key is hot. The reads of a hot key share their questions anyway.
const maxHeldReads = 64

// heldReads are dirty reads that wait for the end of the turn before their replicas hear of them.
//
// Just after an exchange, a star's keys are dirty only until commits come that are already on their way. A question to
// the tail would cost two packets, and its answer would seldom be first. A read that is still dirty then asks as usual.
type heldReads struct {
	mu    sync.Mutex
	reads []heldRead
}

type heldRead struct {
	replica *replica
	read    chain.Read
}

// add reports whether there was room. If so, the caller must see that release follows.
func (h *heldReads) add(r *replica, read chain.Read) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	if len(h.reads) == maxHeldReads {
		return false
	}
	h.reads = append(h.reads, heldRead{r, read})
	return true
}

// release gives the reads to their replicas, and waits for none of those. It leaves their questions queued.
func (h *heldReads) release() {
	h.mu.Lock()
	reads := h.reads
	h.reads = nil
	h.mu.Unlock()
	for _, held := range reads {
		held.replica.logic.PrefetchFields()
	}
	for _, held := range reads {
		await := func(logic *chain.Replica) { logic.Await(now(), held.read) }
		if !held.replica.tryStep(await) {
			held.replica.post(await)
		}
	}
}

func (r *replica) Await(read chain.Read) {
	if n := r.node; n.expectsCommits(r) && n.rounds.reads.add(r, read) {
		n.rounds.turnsEnd.Wake()
		return
	}
	r.logic.PrefetchFields()
	r.step(func(logic *chain.Replica) { logic.Await(now(), read) })
	r.node.flushSoon()
}

// expectsCommits reports whether the replica's marks have just left for a tail that answers them at once.
func (n *node) expectsCommits(r *replica) bool {
	return n.cluster.Load().mesh.Pace() == peer.ByTurn && n.View(r.id).Star
}
