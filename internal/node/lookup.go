package node

import (
	"sync"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/protocol/chain"
)

// maxLookups is how many learners' entries a node reads from its disk at a time.
const maxLookups = 8

// lookups reads old entries for the replicas that ask for them, before the asked replica
// hears the request. A node that returns asks for those of all its chains at once. Read
// under each replica's lock, they would hold up its clients, the link and the lease rounds.
type lookups struct {
	semaphore chan struct{}
	underWay  sync.Map // by asker; a repeated request is dropped, which bounds the goroutines
}

type asker struct {
	node  string
	chain view.ChainID
	kind  chain.Kind
}

// needsLookup reports whether the message asks for entries that are only on disk.
func (r *replica) needsLookup(m *chain.Message) bool {
	return (m.Kind == chain.Fetch || m.Kind == chain.Want) && m.Last.Seq < r.disk.Applied()
}

// lookUp delivers such a message once its entries are at hand.
func (r *replica) lookUp(from string, m chain.Message) {
	n, who := r.node, asker{from, r.id, m.Kind}
	if _, repeated := n.lookups.underWay.LoadOrStore(who, true); repeated {
		return
	}
	m.Entries = nil // They belong to the link.
	n.background(func() {
		entries, withheld := r.readFor(&m), r.wouldReplayErased(&m)
		n.lookups.underWay.Delete(who)
		r.with(func(logic *chain.Replica) {
			r.lookedUp, r.withheld = entries, withheld
			logic.Receive(now(), from, &m)
			r.lookedUp, r.withheld = nil, false
		})
	})
}

func (r *replica) readFor(m *chain.Message) []kv.Entry {
	if m.Kind == chain.Fetch { // A Want takes no turn, since its chain is waiting for it.
		r.node.lookups.semaphore <- struct{}{}
		defer func() { <-r.node.lookups.semaphore }()
	}
	// The log of a node that crashed may end in entries that were never committed.
	if entries := r.disk.EntriesAfter(m.Last, m.Room()); len(entries) > 0 || m.Matched == m.Last {
		return entries
	}
	return r.disk.EntriesAfter(m.Matched, m.Room())
}

// wouldReplayErased reports whether a replica asks for entries that may hold what a purge has removed. It must take a snapshot
// instead. So must an empty one: a purge that is under way may have dealt with its node already, and not yet with this one.
func (r *replica) wouldReplayErased(m *chain.Message) bool {
	if m.Kind != chain.Fetch || m.Last.Seq > 0 && !r.disk.MissedPurge(m.Last.Seq) {
		return false
	}
	state := r.disk.Read()
	defer state.Close()
	erased := command.HasErased(state)
	return state.Err() == nil && erased
}

// Entries has to look for itself only if the asker's log ends in entries that were cut, or ours no longer reaches it.
func (h host) Entries(from view.Seq, maxBytes int) []kv.Entry {
	if h.withheld {
		return nil
	}
	if len(h.lookedUp) > 0 && h.lookedUp[0].Seq == from {
		return h.lookedUp
	}
	return h.disk.Entries(from, maxBytes)
}
