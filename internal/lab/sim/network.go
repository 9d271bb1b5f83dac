package sim

import (
	"slices"
	"time"
)

// network loses, delays, repeats and reorders. It has no connections, so it does
// all that TCP can do when links break and are dialled again, and more.
type network struct {
	cuts   []*cut
	jammed *node   // if set, its links pass only small messages
	ailing *ailing // set only in the story of one sick node
	// The chances, for each message, while the network is flaky.
	loss, repeat, straggle float64
}

// cut drops what the nodes in from send to those in to. A nil node is the manager.
type cut struct{ from, to map[*node]bool }

func (w *world) linked(from, to *node) bool {
	return !slices.ContainsFunc(w.network.cuts, func(c *cut) bool { return c.from[from] && c.to[to] })
}

// transmit runs deliver at the other end, as often as the message arrives there.
func (w *world) transmit(from, to *node, deliver func()) {
	if !w.linked(from, to) || w.network.loss > 0 && w.chance(w.network.loss) {
		return
	}
	w.queue.push(event{at: w.now + w.network.ailing.stall(from, to) + w.echoing.linkDelay(from, to) + w.geography.oneWay(from, to) + w.hop(), node: to, run: deliver})
	if w.network.repeat > 0 && w.chance(w.network.repeat) {
		w.queue.push(event{at: w.now + w.geography.oneWay(from, to) + w.hop() + w.upTo(w.leases(oneOf(w, 0.01, 0.3, 3))), node: to, run: deliver})
	}
}

func (w *world) hop() time.Duration {
	if w.network.straggle > 0 && w.chance(w.network.straggle) {
		return w.upTo(w.leases(oneOf(w, 0.05, 0.3, 1, 3)))
	}
	return w.about(w.shape.latency)
}
