package near

import (
	"hash/crc32"
	"sync/atomic"
	"time"

	"github.com/tallow-arcade/picket/internal/model/view"
)

// A member caches only the players whom it serves, and reads the disk for each that is new to it. So a slot's reads keep to
// one member, unless they are so many that they would load the members unevenly. journal/read-affinity.md has the figures.

// candidate is a node that a chain's reads may go to.
type candidate[N Node] struct {
	node N
	hash uint64 // of its address
}

func candidatesOf[N Node](nodes []N) []candidate[N] {
	candidates := make([]candidate[N], len(nodes))
	for i, n := range nodes {
		candidates[i] = candidate[N]{n, uint64(crc32.ChecksumIEEE([]byte(n.health().Addr)))}
	}
	return candidates
}

// favourite is rendezvous hashing. So all clients with the same candidates agree, and a node that comes or goes moves only its own slots.
func favourite[N Node](candidates []candidate[N], slot view.Slot) (node N) {
	const golden = 0x9e3779b97f4a7c15
	var highest uint64
	for _, c := range candidates {
		weight := (c.hash<<16 | uint64(slot)) * golden
		weight = (weight ^ weight>>32) * golden
		if weight >= highest {
			node, highest = c.node, weight
		}
	}
	return node
}

// A slot is hot from its hotReads'th read in a window, which is more than a login makes. A window
// ends after windowReads, or after windowTime: each of a small server's players has a large share of its reads.
const (
	hotReads    = 32
	windowReads = 4096
	windowTime  = time.Second
)

// heat counts a Reader's recent reads. Slots share the counts, and races may lose some: either costs only a miss.
type heat struct {
	all    atomic.Uint32
	began  atomic.Int64 // the window, since epoch
	bySlot [1024]atomic.Uint32
}

// note counts a read, and reports whether its slot is hot.
func (h *heat) note(slot view.Slot) bool {
	hot := h.bySlot[int(slot)%len(h.bySlot)].Add(1) >= hotReads
	if h.all.Add(1)%windowReads != 0 && (!hot || time.Since(epoch) < time.Duration(h.began.Load())+windowTime) {
		return hot
	}
	h.began.Store(int64(time.Since(epoch)))
	for i := range h.bySlot {
		h.bySlot[i].Store(0)
	}
	return false
}
