package sim

import "github.com/tallow-arcade/picket/internal/protocol/chain"

// work counts the replicas' ticks, and the messages between nodes.
type work struct{ ticks, chainMessages, pairMessages int }

// pairHost is the chain.PairHost of one node.
type pairHost struct{ *node }

func (h pairHost) SlowDisk() bool   { return h.disk.slow }
func (h pairHost) NearlyFull() bool { return false }
func (h pairHost) Exhausted() bool  { return false }

func (h pairHost) Send(name string, m chain.Message) {
	to := h.byName[name]
	h.work.pairMessages++
	if r := to.replica(m.Chain); m.Kind == chain.Withdraw && r != nil {
		h.reachIf(r.place() >= 0 && !h.replica(m.Chain).logic.View().Names(name), Withdrawn)
	}
	if !h.passes(h.node, to, &m) {
		return
	}
	h.transmit(h.node, to, func() {
		if h.options.Verbose {
			h.tracef("    %v <- %v: %s chain=%d term=%d", to, h.node, describe(&m), m.Chain, m.Term)
		}
		if flaky := h.network.loss+h.network.straggle > 0; flaky && h.chance(0.02) { // as if a replica had been slow to take a tick
			to.pairs.Disown(oneOf(h.world, h.chains...).id)
		}
		if to.pairs.Receive(to.time(), h.info.Name, &m) {
			to.tickWithin(to.upTo(2 * ms))
		}
		if m.Kind == chain.PairAsk {
			h.checkPromises(h.node, to)
		} else {
			h.checkPromises(to, h.node)
		}
	})
}

// checkPromises catches a wrong count at once. It would do harm only if the asker were removed just then.
func (w *world) checkPromises(asker, giver *node) {
	for _, r := range asker.replicas {
		if g := giver.replica(r.oracle.id); g != nil && r.logic.Overcounts(r.time(), g.logic, g.time()) {
			w.fail(PromiseKept, "%v counts on %v", r, g)
		}
	}
}
