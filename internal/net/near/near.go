// Package near is a client's knowledge of a cluster: where each slot is (router.go), and which nodes
// are slow or down (health.go). The Go client and `picket bench` both route by it.
//
// A Reader chooses the replicas to read from: those in the client's own region and zone, that
// answer promptly, and no more of them than it needs. Every replica is current, so the choice
// is only about cost: bytes between zones are paid for, and fewer nodes mean fuller packets.
package near

import (
	"cmp"
	"hash/maphash"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tallow-arcade/picket/internal/model/view"
)

// few is how many nodes a client spreads its reads over even if fewer would hold every chain,
// so that a small cluster with few clients is still loaded evenly.
const few = 8

// Node is the caller's own handle on a node, which embeds a Health.
type Node interface {
	comparable
	health() *Health
}

// Reader is one client's choice. Each makes its own at random, so many load the nodes evenly.
// It is safe for concurrent use.
type Reader[N Node] struct {
	router   *Router[N]
	seed     maphash.Seed
	choosing sync.Mutex
	choice   atomic.Pointer[choice[N]]
	heat     heat
}

type choice[N Node] struct {
	of    *layout[N]
	nodes [][]candidate[N] // by range
}

// Pick returns a node to read the slot from, unless it knows of none.
func (r *Reader[N]) Pick(slot view.Slot) (node N, ok bool) {
	l, c := r.router.layout.Load(), r.choice.Load()
	if l.rangeOf[slot] == 0 {
		return node, false
	}
	if c == nil || c.of != l {
		c = r.choiceFor(l)
	}
	nodes := c.nodes[l.rangeOf[slot]-1]
	if r.heat.note(slot) {
		return nodes[rand.IntN(len(nodes))].node, true
	}
	return favourite(nodes, slot), true
}

// choiceFor has one of the callers choose, since that takes milliseconds in a large cluster.
func (r *Reader[N]) choiceFor(l *layout[N]) *choice[N] {
	r.choosing.Lock()
	defer r.choosing.Unlock()
	c := r.choice.Load()
	if c == nil || c.of != l {
		c = &choice[N]{of: l}
		for _, nodes := range r.choose(l.members) {
			c.nodes = append(c.nodes, candidatesOf(nodes))
		}
		r.choice.Store(c)
	}
	return c
}

// choose ranks the nodes in this reader's own order. It takes the first few, and then the first member
// of each chain that those do not hold. A chain's slots are spread over all its members that were taken.
func (r *Reader[N]) choose(chains [][]N) [][]N {
	byRank := func(a, b N) int { return cmp.Compare(maphash.Comparable(r.seed, a), maphash.Comparable(r.seed, b)) }
	eligible, anyChain := make([][]N, len(chains)), map[N]bool{}
	zone := r.router.options.Zone
	for i, members := range chains {
		up := preferably(members, func(n N) bool { return !n.health().Down() })
		quick := preferably(nearest(&r.router.regions, up), func(n N) bool { return n.health().state.Load() == prompt })
		eligible[i] = preferably(quick, func(n N) bool { return n.health().Zone == zone || zone == "" })
		for _, n := range eligible[i] {
			anyChain[n] = true
		}
	}
	all := slices.SortedFunc(maps.Keys(anyChain), byRank)

	taken := map[N]bool{}
	isTaken := func(n N) bool { return taken[n] }
	for _, n := range all[:min(few, len(all))] {
		taken[n] = true
	}
	for _, members := range eligible {
		if !slices.ContainsFunc(members, isTaken) {
			taken[slices.MinFunc(members, byRank)] = true
		}
	}
	for i, members := range eligible {
		eligible[i] = preferably(members, isTaken)
	}
	return eligible
}

// preferably returns the nodes that are good, or all of them if none is.
func preferably[N any](nodes []N, good func(N) bool) []N {
	bad := func(n N) bool { return !good(n) }
	if !slices.ContainsFunc(nodes, bad) {
		return nodes
	}
	if kept := slices.DeleteFunc(slices.Clone(nodes), bad); len(kept) > 0 {
		return kept
	}
	return nodes
}
