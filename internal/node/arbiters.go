package node

import (
	"sync"

	"github.com/tallow-arcade/picket/internal/chain"
	"github.com/tallow-arcade/picket/internal/control"
	"github.com/tallow-arcade/picket/internal/view"
)

// arbiterAsks gathers what the replicas ask of their arbiters in one tick (L5),
// so that each arbiter gets one request for all of this node's chains.
type arbiterAsks struct {
	client *control.ArbiterClient

	mu    sync.Mutex
	views []*view.View
	asked chain.Time // the earliest, since a promise counts from the asking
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
	if len(views) == 0 {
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
	m := n.Map()
	for to, refs := range wanted {
		addrs := []string{m.Nodes[to.Name].Addr}
		if to.Manager {
			addrs = n.session.Managers()
		}
		for _, addr := range addrs {
			request := control.ArbiterRequest{Cluster: m.Settings.Cluster, To: to, Asker: n.Info.Name, Views: refs, Lease: m.Settings.Lease}
			n.asks.client.Call(addr, request, func(promised []view.Ref) { n.onPromises(to, asked, request.Lease, promised) })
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

// newestView is View for a chain that another process has named, perhaps before this one has joined.
func (n *node) newestView(id view.ChainID) *view.View {
	if c := n.cluster.Load(); c != nil {
		return c.chains.view(id)
	}
	return nil
}
