package sim

import (
	"slices"
	"strings"

	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/protocol/chain"
	"github.com/tallow-arcade/picket/internal/protocol/plan"
)

const (
	exitsStory                 = 190 // its stream of random draws, and the next one
	firstExitsSeed, exitsEvery = 9, 128
)

// The checks of L13.
const (
	ExitsAreTrue  Check = "no replica reports the exit of a process that runs"
	ExitsAreQuick Check = "a process whose exit is proven is removed on that proof, and costs its chains no lease"
)

// playExits has nodes whose watchers prove their exits (L13): among all the usual faults, and then
// beside managers that forget or are rolled back, since such a removal has no notice (M11).
func playExits(seed uint64, options Options, result Result) Result {
	second := (*world).rollingBack
	if seed/exitsEvery%4 == 3 {
		second = (*world).forgetting
	}
	for i, story := range []func(*world){(*world).exiting, second} {
		if result.Failure != nil {
			break
		}
		w := newWorld(seed, exitsStory+uint64(i), options)
		w.tracef("story %d of proven exits begins", i+1)
		w.result, w.watched, w.pairsFrom = result, true, 0 // Before pairs, an ask did not name its process.
		result = w.play(func() { story(w) })
	}
	return result
}

func (w *world) exiting() {
	w.boot()
	w.injectFaults(append(slices.Clone(faults), (*world).crashNodes, (*world).refuseConnections, (*world).refuseConnections))
	w.endFaults()
	w.checkResumption()
	w.checkMending()
	w.checkMarket()
	w.shape.latency, w.shape.syncTime = ms, ms // so that a failover takes a small part of any lease
	w.checkSettling()
	w.checkQuickFailover()
}

// proveExit is the watcher of a process that is about to crash. It may die too, or be so slow that the node is back first.
func (n *node) proveExit() {
	if !n.watched || !n.up || n.chance(0.2) {
		return
	}
	process := n.pairs.Process()
	n.world.after(n.upTo(n.leases(oneOf(n.world, 0.001, 0.01, 0.3, 5, 12))), func() { n.tellOfExit(process) })
}

func (n *node) tellOfExit(process view.Incarnation) {
	n.tracef("the watcher of %v proves an exit", n)
	for _, to := range n.nodes {
		n.transmit(n, to, func() {
			for _, r := range to.replicas {
				r.logic.Exited(r.time(), n.info.Name, process)
				r.inspect()
				r.checkExits()
			}
			if n.up {
				n.checkPromises(n, to)
			}
		})
	}
}

// refuseConnections is a firewall that cuts nodes off, and answers for them as if nothing listened.
func (w *world) refuseConnections(victims []*node) {
	others := slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool { return slices.Contains(victims, n) })
	w.cutBothWays(victims, append(slices.Clone(others), nil), w.aWhile())
	for _, n := range others {
		n.after(w.hop(), func() {
			for _, r := range n.replicas {
				for _, victim := range victims {
					r.logic.Refused(r.time(), victim.info.Name)
					r.inspect()
					w.checkPromises(victim, n)
				}
				r.checkExits()
			}
		})
	}
}

// checkExits sees that the replica would tell the manager of no exit that has not happened.
func (r *replica) checkExits() {
	exited := r.logic.Report(r.time()).Exited
	for _, other := range r.oracle.replicas {
		if slices.Contains(exited, other.incarnation) {
			r.fail(ExitsAreTrue, "%v reports that of %v", r, other)
		}
	}
}

// checkQuickFailover has one process of a cluster at rest exit, with its last asks still on their way.
func (w *world) checkQuickFailover() {
	s := w.shape.settings
	if s.Replicas-1 < max(s.MinReplicas, s.Sizes().Quorum()) {
		return
	}
	n := w.byName[oneOf(w, oneOf(w, w.chains...).current.Members...).Node]
	process, asks, before := n.pairs.Process(), n.lastAsks(), w.manager.state
	w.watched = false
	n.crash()
	n.tellOfExit(process)
	w.after(4*w.shape.latency, asks)
	named := func(o *oracle) bool { return o.current.Names(n.info.Name) }
	if !w.runUntil(w.leases(0.75), func() bool { return !slices.ContainsFunc(w.chains, named) }) {
		w.fail(ExitsAreQuick, "chain %d still has %v", slices.IndexFunc(w.chains, named), n)
	}
	onProof := func(e plan.Event) bool { return strings.Contains(e.Reason, n.info.Name+" exited") }
	for id, was := range before.Chains {
		if history := w.manager.state.Chains[id].History; was.View.Names(n.info.Name) && !slices.ContainsFunc(history, onProof) {
			w.fail(ExitsAreQuick, "chain %d has the history %v", id, history)
		}
	}
}

// lastAsks returns a function that delivers the asks that the node's members could send now.
func (n *node) lastAsks() (deliver func()) {
	var asks []func()
	for _, r := range n.replicas {
		v := r.logic.View()
		ask := chain.Message{Kind: chain.Ask, Chain: v.Chain, From: r.incarnation, View: v.Number, Asked: n.time(),
			Lease: n.shape.settings.Lease, Term: uint64(n.pairs.Process())}
		for _, m := range v.Members {
			if mate := n.byName[m.Node].replica(v.Chain); mate != nil && mate != r {
				ask := ask
				ask.To = m.Incarnation
				asks = append(asks, func() { mate.receive(n.info.Name, &ask, nil) })
			}
		}
	}
	return func() {
		for _, ask := range asks {
			ask()
		}
	}
}
