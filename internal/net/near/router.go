package near

import (
	"context"
	"crypto/tls"
	"hash/maphash"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/sys/wait"
)

const (
	// refreshGap keeps many failed requests from becoming as many refreshes.
	refreshGap = 50 * time.Millisecond
	// refreshPatience is how long one node has to give the layout before another is asked as well.
	refreshPatience = 200 * time.Millisecond

	// Overdue is how long a connection may be silent before the client looks for a failover. Waiting for
	// the connection to time out would cost twice as long as the failover itself.
	Overdue = 300 * time.Millisecond
	// RecheckEvery is how often it looks from then on.
	RecheckEvery = 100 * time.Millisecond
)

// Member is a node as CLUSTER SLOTS lists it.
type Member struct{ Addr, Zone, Region string }

// Range is the slots of one chain, and its members, head first. It has at least one.
type Range struct {
	First, Last view.Slot
	Members     []Member
}

// Options say how a Router reaches its cluster.
type Options[N Node] struct {
	Seeds []string // are asked when the nodes of the layout fail
	Zone  string   // the client's, or ""
	// RefreshEvery picks up the changes that cause no error, such as a new replica.
	RefreshEvery time.Duration

	NewNode func(Member) N
	Layout  func(ctx context.Context, addr string) ([]Range, error)
	// Probe returns how long the node took to answer, not counting any login.
	Probe func(context.Context, N) (time.Duration, error)
}

// Router follows a cluster's layout and the health of its nodes. It is safe for concurrent use.
// An old layout costs time but never a right answer, because a node forwards what it cannot serve.
type Router[N Node] struct {
	options Options[N]
	ctx     context.Context // ends with Close
	Close   context.CancelFunc

	adopting sync.Mutex
	layout   atomic.Pointer[layout[N]]
	stale    wait.Signal
	regions  regions
	median   atomic.Int64 // of the nodes' delays
}

// layout is never changed once published. A new one tells the Readers to choose again.
type layout[N Node] struct {
	ranges  []Range
	members [][]N                   // by range
	rangeOf *[view.SlotCount]uint16 // an index of ranges plus one, or 0
	nodes   []N
	byName  map[Member]N
}

// NewRouter starts with the given layout, which must have a chain, and keeps it up to date until Close.
func NewRouter[N Node](ranges []Range, options Options[N]) *Router[N] {
	r := &Router[N]{options: options, stale: wait.NewSignal()}
	r.ctx, r.Close = context.WithCancel(context.Background())
	r.layout.Store(new(layout[N]))
	r.adopt(ranges)
	r.measureRegions()
	go r.watchRegions()
	go r.followLayout()
	go r.watchDelays()
	return r
}

// NewReader returns a new choice of nodes.
func (r *Router[N]) NewReader() *Reader[N] { return &Reader[N]{router: r, seed: maphash.MakeSeed()} }

// Members returns the slot's members, head first, or nil if it knows of none. The caller must not change them.
func (r *Router[N]) Members(slot view.Slot) []N {
	l := r.layout.Load()
	if i := l.rangeOf[slot]; i > 0 {
		return l.members[i-1]
	}
	return nil
}

// Nodes returns every node of the layout. The caller must not change them.
func (r *Router[N]) Nodes() []N { return r.layout.Load().nodes }

// Any draws one of the nodes that are not down, or of all if all are. It avoids the one at the given address if it can.
func Any[N Node](nodes []N, butAddr string) N {
	if n := nodes[rand.IntN(len(nodes))]; !n.health().Down() && n.health().Addr != butAddr {
		return n
	}
	// Draw again. Taking the next in line would double that one's load.
	nodes = preferably(nodes, func(n N) bool { return !n.health().Down() })
	nodes = preferably(nodes, func(n N) bool { return n.health().Addr != butAddr })
	return nodes[rand.IntN(len(nodes))]
}

// Refresh asks for a new layout, and does not wait for it.
func (r *Router[N]) Refresh() { r.stale.Wake() }

// NotAMember ends the WOULDWAIT of a node that is not in the key's chain.
const NotAMember = "(this node is not in the key's chain)"

// WouldWait reports whether an error reply turns a read away after PICKET NOWAIT. If the node has left the read's chain, it asks
// for a new layout. That node would forward the reads without complaint, but only some dozens at a time, and it may have left for being slow.
func (r *Router[N]) WouldWait(reply string) bool {
	wouldWait := strings.HasPrefix(reply, "WOULDWAIT")
	if wouldWait && strings.HasSuffix(reply, NotAMember) {
		r.Refresh()
	}
	return wouldWait
}

// FailedOver is for a request whose reply is Overdue. It reports whether all chains have gone on without the node,
// so that its requests had better be sent elsewhere. If not, it has other nodes asked again.
// One chain is not enough: a healthy node that has left it may be forwarding the request, and serving others.
func (r *Router[N]) FailedOver(n N) bool {
	if !slices.Contains(r.Nodes(), n) {
		return true
	}
	r.Refresh()
	return false
}

// ResetOnClose is for a connection that may be given up. A reset tells the node at once
// to drop the requests that it has not run, where an orderly close would queue behind them.
func ResetOnClose(conn net.Conn) {
	if secure, ok := conn.(*tls.Conn); ok {
		conn = secure.NetConn()
	}
	if socket, ok := conn.(interface{ SetLinger(int) error }); ok {
		socket.SetLinger(0)
	}
}

// followLayout asks another node each time, since any one may be cut off, or be the one that has just died.
func (r *Router[N]) followLayout() {
	var asked string
	var failed atomic.Bool // a refresh has, so the seeds may know better
	for wait.Sleep(r.ctx, refreshGap) && r.stale.Wait(r.ctx, r.options.RefreshEvery) {
		n := Any(r.Nodes(), asked).health()
		if asked = n.Addr; failed.Swap(false) || n.Down() {
			candidates := append([]string{asked}, r.options.Seeds...)
			asked = candidates[rand.IntN(len(candidates))]
		}
		answered := make(wait.Signal)
		go func(addr string) {
			defer close(answered)
			if ranges, err := r.options.Layout(r.ctx, addr); err == nil && len(ranges) > 0 {
				r.adopt(ranges)
			} else {
				failed.Store(true)
			}
		}(asked)
		answered.Wait(r.ctx, refreshPatience)
	}
}

// adopt publishes a layout. A node that stays in it is the same N as before, so its health is remembered.
func (r *Router[N]) adopt(ranges []Range) {
	r.adopting.Lock()
	defer r.adopting.Unlock()
	earlier := r.layout.Load()
	if slices.EqualFunc(ranges, earlier.ranges, Range.equal) {
		return
	}
	l := &layout[N]{ranges: ranges, members: make([][]N, len(ranges)), rangeOf: new([view.SlotCount]uint16), byName: map[Member]N{}}
	for i, chain := range ranges {
		for _, member := range chain.Members {
			n, listed := l.byName[member]
			if !listed {
				if n, listed = earlier.byName[member]; !listed {
					n = r.options.NewNode(member)
				}
				l.byName[member], l.nodes = n, append(l.nodes, n)
			}
			l.members[i] = append(l.members[i], n)
		}
		for slot := chain.First; slot <= chain.Last; slot++ {
			l.rangeOf[slot] = uint16(i + 1)
		}
	}
	r.layout.Store(l)
}

func (a Range) equal(b Range) bool {
	return a.First == b.First && a.Last == b.Last && slices.Equal(a.Members, b.Members)
}
