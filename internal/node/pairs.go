package node

import "github.com/tallow-arcade/picket/internal/protocol/chain"

// pairHost is the node as a chain.PairHost.
type pairHost struct{ node *node }

func (h pairHost) Send(node string, m chain.Message) { h.node.cluster.Load().mesh.Send(node, &m) }
func (h pairHost) SlowDisk() bool                    { return h.node.slowDisk.Load() }
func (h pairHost) NearlyFull() bool                  { return h.node.store.NearlyFull() }
func (h pairHost) Exhausted() bool                   { return h.node.store.Exhausted() }

func (n *node) deliverToPairs(now chain.Time, from string, m *chain.Message) {
	if n.Deaf != nil {
		for r := range n.replicas() {
			if n.Deaf(from, r.id) {
				n.pairs.Disown(r.id)
			}
		}
	}
	if n.pairs.Receive(now, from, m) {
		n.pairNews.Wake()
	}
}
