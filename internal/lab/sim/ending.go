package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/protocol/plan"
)

const (
	endingStory                  = 150 // its stream of random draws
	firstEndingSeed, endingEvery = 21, 64
)

// ending is the story of a copy that returns after its chain has split, retired or gone (C9).
type ending struct {
	*moves
	chain *oracle
	slots view.Range // that the chain had when the node left
	away  *node
	// lost are the writes that only that node has, and knows to have committed.
	lost []kv.Entry
}

// endingAChain has the last chain go on without one member, mostly from old disks. Its slots then move, and the member returns.
func (w *world) endingAChain() {
	e := &ending{moves: w.bootForMoves()}
	defer e.tasks.stop()
	e.chain = w.chains[len(w.chains)-1]
	w.addNode(len(w.nodes)) // a spare
	if !w.runUntil(resumeWithin, e.isSettled) {
		return
	}
	old := map[*node]*stored{}
	for _, n := range w.nodes {
		old[n] = copyOf(n.disk.chains)[e.chain.id]
	}
	w.run(w.leases(2))
	if !e.loseMember(old) || !e.moveSlots() {
		return
	}
	if e.record().Retired && w.chance(0.4) {
		e.startOnEmptyDisks()
	}
	if e.record().Retired && w.chance(0.8) {
		e.spendFeed()
	}
	e.bringBack()
}

// bootForMoves starts the processes, and clients that follow slots.
func (w *world) bootForMoves() *moves {
	m := &moves{world: w, movers: map[*replica]*mover{}, tenures: map[view.ChainID]view.Tenure{}, decided: map[view.Move]bool{}}
	m.handed, m.releases, m.vouched = map[view.Move]view.Stage{}, map[release]bool{}, map[view.Move]time.Duration{}
	w.moves = m
	w.boot()
	for i := range 12 {
		key := fmt.Sprint("counter:", i*i*i)
		c := &counter{key: key, get: parse("GET " + key), incr: parse("INCR " + key), told: map[int]bool{}}
		m.counters = append(m.counters, c)
		m.keepAsking(c)
	}
	return m
}

func (e *ending) record() *plan.Chain { return e.manager.state.Chains[e.chain.id] }

// isSettled goes by the map, since the oracles stop following chains once disks are old.
func (m *moves) isSettled() bool {
	state := m.manager.state
	return m.manager.current != nil && len(state.Moves()) == 0 && len(state.Layout()) == state.Settings.Chains &&
		!slices.ContainsFunc(m.manager.current.Chains, func(entry *view.Entry) bool {
			a := entry.Assignment()
			return !a.Gone && (!a.Whole || len(a.Learners) > 0)
		})
}

func (e *ending) await(done func() bool) bool { return e.runUntil(e.leases(mendWithin), done) }

// loseMember stops everything, the clients for good, and reports whether the chain has become whole without one of its members.
func (e *ending) loseMember(old map[*node]*stored) bool {
	e.slots, _ = e.manager.state.SlotsOf(e.chain.id)
	e.away, e.relapsed = e.byName[oneOf(e.world, e.record().View.Members...).Node], true
	e.stopEverything()
	if kept := e.away.disk.chains[e.chain.id]; kept != nil {
		e.lost = slices.Clone(kept.entries[:kept.applied])
	}
	areOld := e.chance(0.75)
	for _, n := range e.nodes {
		if n == e.away {
			continue
		} else if areOld {
			e.putCopy(n, old[n])
		}
		n.start()
	}
	e.run(e.leases(1.5))
	e.declareLost(e.away)
	whole := e.await(func() bool { return e.isSettled() && !e.record().View.Names(e.away.info.Name) })
	e.lost = slices.DeleteFunc(e.lost, func(entry kv.Entry) bool {
		return len(entry.Effects) == 0 || !view.InGap(e.record().Gaps, entry.Position)
	})
	return whole
}

// putCopy gives a node that is down this copy of the chain, or none.
func (e *ending) putCopy(n *node, s *stored) {
	if s == nil {
		delete(n.disk.chains, e.chain.id)
	} else {
		n.disk.chains[e.chain.id] = s
	}
}

// moveSlots splits every chain or merges them all, and reports whether that has ended.
func (e *ending) moveSlots() bool {
	state := e.manager.state
	settings := state.Settings
	settings.Chains = oneOf(e.world, 1, 1, 1, 2*settings.Chains)
	e.tracef("the operator asks for %d chains", settings.Chains)
	e.keepMoving()
	return e.manager.command(func() ([]plan.Change, error) { return plan.Configure(state, settings) }) && e.await(e.isSettled)
}

// startOnEmptyDisks hides every copy of the retired chain for a while.
func (e *ending) startOnEmptyDisks() {
	e.tracef("chain %d's disks are empty for a while", e.chain.id)
	hidden := map[*node]*stored{}
	for range 2 {
		for _, n := range e.nodes {
			if n.up {
				n.crash()
				shown := n.disk.chains[e.chain.id]
				e.putCopy(n, hidden[n])
				hidden[n] = shown
				n.start()
			}
		}
		e.runDissolving(5)
	}
}

// spendFeed has the retired chain's feed run out. Nobody needs a copy of what its members have from then on, since they have handed it over.
func (e *ending) spendFeed() {
	e.await(e.isSettled)
	e.tracef("chain %d's feed runs out", e.chain.id)
	e.chain.feedSpent = true
	for _, m := range e.record().View.Members {
		for _, entry := range e.byName[m.Node].copyOf(e.chain.id) {
			e.chain.aside[entry.Position] = true
		}
	}
	if !e.await(func() bool { return e.record().Gone }) {
		e.fail(ChainsEnd, "chain %d stays, and the chains are %+v", e.chain.id, e.diagnose())
	}
	e.runDissolving(1)
}

// runDissolving runs for so many leases, while the nodes offer each replica of a chain that has gone to drop its copy.
func (e *ending) runDissolving(leases float64) {
	for end := e.now + e.leases(leases); e.now < end; e.run(20 * ms) {
		for _, r := range e.chain.replicas {
			if r.latest.Chain(e.chain.id).Gone {
				r.logic.Dissolve(r.time(), r.latest)
			}
		}
	}
}

// bringBack starts the node that was away, perhaps with a damaged log, and perhaps after its gap has been forgotten.
func (e *ending) bringBack() {
	if e.chance(0.3) {
		e.away.disk.spoil(2)
	}
	e.forgetsGaps = e.chance(0.25)
	e.tracef("%v starts on its true disk", e.away)
	e.away.start()
	e.runDissolving(8)
	switch kept := e.away.disk.chains[e.chain.id]; {
	case len(e.lost) > 0 && !e.forgetsGaps:
		e.checkHalted()
	case e.record().Gone && len(kept.log()) > 0 && !view.InGap(e.record().Gaps, kept.tip()):
		e.fail(ChainsEnd, "%v keeps its copy of chain %d, which ends at %v", e.away, e.chain.id, kept.tip())
	}
}

func (e *ending) checkHalted() {
	for _, share := range e.manager.state.Layout() {
		if halted := e.manager.current.Chain(share.Chain).Halted; !halted && share.Intersect(e.slots) != view.NoSlots {
			e.fail(HeirsHalt, "chain %d serves slots %v, and %v has another history of %v", share.Chain, share.Range, e.away, e.slots)
		}
	}
	if last := e.lost[len(e.lost)-1]; !e.chain.aside[last.Position] {
		e.fail(HeirsHalt, "%v has not set %v aside", e.away, last.Position)
	}
}
