package node

import (
	"slices"
	"sync"

	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/control"
	"github.com/tallow-arcade/picket/internal/protocol/chain"
)

// arbiterAsks gathers what the replicas ask of their arbiters in one tick (L5),
// so that each arbiter gets one request for all of this node's chains.
type arbiterAsks struct {
	client *control.ArbiterClient

	mu    sync.Mutex
	views []*view.View
	asked chain.Time // the earliest, since a promise counts from the asking

	// These are of the last batch that was sent. Only the ticker uses them.
	sent   map[view.Ref]bool
	sentAt chain.Time
}

// fewNodes is how many nodes may all ask the same 18 arbiters at each beat. After a zone's
// loss, a thousand would keep 40 cores busy with that, and hold up the very failover that ends it.
const fewNodes = 64

// due reports whether a node of a larger cluster sends this batch: if it has a new view, or else three times a lease.
func (a *arbiterAsks) due(views []*view.View, asked, lease chain.Time) bool {
	if asked < a.sentAt+lease/3 && !slices.ContainsFunc(views, func(v *view.View) bool { return !a.sent[v.Ref()] }) {
		return false
	}
	a.sent, a.sentAt = map[view.Ref]bool{}, asked
	for _, v := range views {
		a.sent[v.Ref()] = true
	}
	return true
}

func (h host) AskArbiters(v *view.View, asked chain.Time) {
	a := &h.node.asks
	a.mu.Lock()
	defer a.mu.Unlock()
	if len(a.views) == 0 || asked < a.asked {
		a.asked = asked
	}
	a.views = append(a.views, v)
}

// askArbiters sends what has been gathered. It never blocks.
func (n *node) askArbiters() {
	n.asks.mu.Lock()
	views, asked := n.asks.views, n.asks.asked
	n.asks.views = nil
	n.asks.mu.Unlock()
	m := n.Map()
	if len(views) == 0 || len(m.Nodes) > fewNodes && !n.asks.due(views, asked, m.Settings.Lease) {
		return
	}

	anyManager := view.Arbiter{Manager: true}
	wanted := map[view.Arbiter][]view.Ref{}
	for _, v := range views {
		for _, name := range v.Arbiters.Witnesses {
			wanted[view.Arbiter{Name: name}] = append(wanted[view.Arbiter{Name: name}], v.Ref())
		}
		if len(v.Arbiters.Managers) > 0 {
			wanted[anyManager] = append(wanted[anyManager], v.Ref())
		}
	}
	for to, refs := range wanted {
		addrs := []string{m.Nodes[to.Name].Addr}
		if to.Manager {
			addrs = n.session.Managers()
		}
		for _, addr := range addrs {
			request := control.ArbiterRequest{Cluster: m.Settings.Cluster, To: to, Asker: n.Info.Name, Views: refs, Lease: m.Settings.Lease}
			n.asks.client.Call(addr, request.Packed(), func(promised []view.Ref) { n.onPromises(to, asked, request.Lease, promised) })
		}
	}
}

// onPromises serves every chain, so it waits for no replica's lock.
func (n *node) onPromises(by view.Arbiter, asked, lease chain.Time, promised []view.Ref) {
	c := n.cluster.Load()
	event := func(logic *chain.Replica) { logic.ArbiterPromised(now(), by, asked, lease) }
	for _, v := range promised {
		if r := c.replica(v.Chain); r != nil && !r.tryStep(event) && !r.mailbox.full() {
			r.post(event)
		}
	}
	n.flush()
}

// newestView returns a view that is newer than the one which another process has named, or nil. This one may not have joined yet.
func (n *node) newestView(named view.Ref) *view.View {
	if c := n.cluster.Load(); c != nil && c.chains.number(named.Chain) > named.Number {
		return c.chains.view(named.Chain)
	}
	return nil
}
