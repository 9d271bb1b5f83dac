package sim

import (
	"slices"
	"strings"
	"time"

	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/protocol/plan"
)

// This file has the story of stepping aside (A1 to A8). The seed picks its scene, and not chance, so that
// a seed which catches a mutant goes on doing so.

// The story's checks.
const (
	LateSteps   Check = "a node that is late beside its peers steps aside, and no write is in doubt for that"
	AlikeStay   Check = "nodes that are slow together all keep their places"
	FloorKept   Check = "no chain goes below three members for lateness, and at most two nodes are aside"
	TermServed  Check = "a node that has stepped aside returns only once it has been quick for its term"
	ReturnsCalm Check = "a node that is aside for a moment returns with no copy, and with one view for each chain"
	SickGoes    Check = "a node that stays late is replaced"
)

// One in asideEvery of the first asideSeeds has the story.
const (
	asideStory     = 64
	asideEvery     = 16
	firstAsideSeed = 9
	asideSeeds     = 768
)

var asideScenes = []func(*world){
	(*world).stallOneDisk, (*world).stallAgainAndAgain, (*world).slowAllAlike, (*world).slowOneDisk, (*world).slowOneNode,
	(*world).pauseOneNode, (*world).stallAtTheFloor, (*world).slowThreeDisks, (*world).loseMajorityWithANodeAside,
	(*world).stallAmidFaults, (*world).stallAmidMoves, (*world).stallInRegions, (*world).stallAHeadThatIsAhead,
	(*world).stayLate, (*world).stealCores,
}

func (w *world) steppingAside() {
	w.echoing = &echoing{watchers: map[*node]*watcher{}, ailments: map[*node]ailment{}}
	asideScenes[w.result.Seed/asideEvery%uint64(len(asideScenes))](w)
}

// bootQuiet starts a quick cluster, and lets its nodes learn each other's pace. It returns the head of a chain, and then its other members.
func (w *world) bootQuiet(nodes int) (members []*node) {
	w.shape.nodes, w.shape.machines, w.shape.lopsided = nodes, nodes, false
	w.shape.settings.Lease, w.shape.settings.MinReplicas = time.Second, 1
	w.shape.firstSizes, w.shape.latency, w.shape.syncTime = w.shape.settings.Sizes(), ms/5, oneOf(w, ms/5, 2*ms)
	w.shape.thinkTime, w.shape.copyTime, w.shape.keptEntries = 60*ms, 100*ms, 1<<20
	w.boot()
	w.run(4 * time.Second)
	w.checkSettling()
	for _, name := range w.chains[0].current.Nodes() {
		members = append(members, w.byName[name])
	}
	return members
}

func (w *world) ail(n *node, a ailment) {
	w.tracef("%v ails: %+v", n, a)
	w.echoing.ailments[n] = a
}

func (w *world) stall(n *node, lasts time.Duration) { w.ail(n, ailment{stalledUntil: w.now + lasts}) }

func (w *world) isMember(n *node) bool {
	return slices.ContainsFunc(w.manager.state.Chains, func(c *plan.Chain) bool { return c.View.Names(n.info.Name) })
}

func (w *world) views() (sum int) {
	for _, c := range w.manager.state.Chains {
		sum += int(c.View.Number)
	}
	return sum
}

// checkStepsAside requires that the node is out of every chain within the limit, on its own word.
func (w *world) checkStepsAside(n *node, limit time.Duration) {
	if !w.runUntil(limit, func() bool { return !w.isMember(n) }) || w.manager.state.Standings[n.info.Name].Aside == "" {
		w.fail(LateSteps, "%v has not after %v: %+v", n, limit, w.manager.state.Standings[n.info.Name])
	}
}

func (w *world) checkStaysOut(n *node, span time.Duration) {
	if w.runUntil(span, func() bool { return w.isMember(n) }) {
		w.fail(TermServed, "%v is back after %+v", n, w.manager.state.Standings[n.info.Name])
	}
}

func (w *world) stallOneDisk() {
	members := w.bootQuiet(7)
	sick, lasts, before := oneOf(w, members[0], members[0], members[2], members[4]), oneOf(w, 2*time.Second, 4*time.Second), w.manager.state
	if w.result.Seed < asideEvery {
		sick, lasts = members[0], 4*time.Second // for the mutants of A5 and A7
	}
	doubted := w.result.Reached[InDoubt]
	w.result.Reached[InDoubt] = false
	ends := w.now + lasts
	w.stall(sick, lasts)
	w.checkStepsAside(sick, time.Second)
	since := w.now
	if !w.runUntil(ends-w.now, func() bool { return w.chains[0].servedSince(since) }) {
		w.fail(LateSteps, "chain 0 serves nothing while the disk of %v stalls", sick)
	}
	w.checkStaysOut(sick, ends+900*ms-w.now)
	w.run(10 * time.Second)
	if w.result.Reached[InDoubt] {
		w.fail(LateSteps, "a write has ended in doubt")
	}
	w.reachIf(doubted, InDoubt)
	for id, was := range before.Chains {
		want := was.View.Number
		if was.View.Names(sick.info.Name) {
			want += 2
		}
		if is := &w.manager.state.Chains[id].View; is.Number != want || !slices.Equal(slices.Sorted(slices.Values(is.Nodes())), slices.Sorted(slices.Values(was.View.Nodes()))) {
			w.fail(ReturnsCalm, "chain %d went from %v to %v", id, was.View, is)
		}
	}
}

// stallAHeadThatIsAhead has a head step aside with entries that no mate has got (A5). The first is then fed those that
// took their places. The second hears from no mate until their logs have moved on, and so needs a snapshot.
func (w *world) stallAHeadThatIsAhead() {
	w.bootQuiet(7)
	w.shape.keptEntries = 6
	for _, deafFor := range []time.Duration{0, 600 * ms} {
		o := w.chains[0]
		head := w.byName[o.current.Members[0].Node]
		itself, others := set([]*node{head}), set(w.nodes)
		w.stall(head, 500*ms)
		w.runUntil(time.Second, func() bool { return w.echoing.lateness(head).Cause != "" })
		w.network.cuts = []*cut{{from: itself, to: others}}
		for _, a := range o.accounts {
			a.newOrder().send()
			a.peek()
		}
		for end := w.now + time.Second; w.isMember(head) && w.now < end; {
			w.run(ms / 20) // The cut must not take its hand-back.
		}
		w.checkStepsAside(head, time.Second)
		w.network.cuts = []*cut{{from: others, to: itself}}
		w.run(deafFor)
		w.network.cuts = nil
		w.checkMending()
		w.run(17 * time.Second) // Until then its stall counts as noise.
	}
}

// stallAgainAndAgain sees that the third term is four times the first.
func (w *world) stallAgainAndAgain() {
	sick := oneOf(w, w.bootQuiet(5)...)
	for range 2 {
		w.stall(sick, time.Second)
		w.checkStepsAside(sick, time.Second)
		w.checkMending()
		w.run(11 * time.Second) // or it would be late for its pauses
	}
	w.stall(sick, time.Second)
	w.checkStepsAside(sick, time.Second)
	w.checkStaysOut(sick, 3800*ms)
	w.checkMending()
}

func (w *world) slowAllAlike() {
	w.bootQuiet(7)
	before := w.views()
	for _, a := range []ailment{{stalledUntil: w.now + 800*ms}, {syncTakes: 30 * ms}, {linksTake: 20 * ms}, {awaitsCore: 2 * time.Second}} {
		for _, n := range w.nodes {
			w.ail(n, a)
		}
		w.run(3 * time.Second)
	}
	w.ail(oneOf(w, w.nodes...), ailment{awaitsCore: 2 * time.Second, syncTakes: 22 * ms}) // In that crowd, it has a burst of work.
	w.run(3 * time.Second)
	clear(w.echoing.ailments)
	w.run(2 * time.Second)
	w.ail(oneOf(w, w.nodes...), ailment{usesCore: time.Second, awaitsCore: 2 * time.Second}) // It is only the busiest.
	w.run(4 * time.Second)
	if w.views() != before {
		w.fail(AlikeStay, "there were %d views: %+v", w.views()-before, w.manager.state.Standings)
	}
}

func (w *world) slowOneDisk() {
	sick := oneOf(w, w.bootQuiet(7)...)
	w.ail(sick, ailment{syncTakes: 30 * ms})
	w.checkStepsAside(sick, 5*time.Second)
	w.run(12 * time.Second) // It may return once or twice, until its rounds show that it is always slow.
	w.checkStaysOut(sick, 5*time.Second)
	if !w.runUntil(w.leases(20), func() bool { return !w.isMember(sick) && w.chains[0].isWhole() }) {
		w.fail(SickGoes, "chain 0 is %+v", w.diagnose()[0])
	}
}

func (w *world) slowOneNode() {
	sick := oneOf(w, w.bootQuiet(5)...)
	w.ail(sick, ailment{linksTake: 20 * ms})
	w.checkStepsAside(sick, 3*time.Second)
	w.checkStaysOut(sick, 8*time.Second)
	w.ail(sick, ailment{})
	w.checkMending()
	w.ail(sick, ailment{awaitsCore: 2 * time.Second})
	w.checkStepsAside(sick, 3*time.Second)
	w.ail(sick, ailment{awaitsCore: 400 * ms}) // It has less to do.
	w.checkStaysOut(sick, 6*time.Second)
	w.ail(sick, ailment{})
	w.checkMending()
}

// stayLate has what passes for a cure: peers that are slowed by copies, peers that are not heard, and a lack of work.
func (w *world) stayLate() {
	sick := oneOf(w, w.bootQuiet(5)...)
	staysLate := func(though string) {
		if w.runUntil(4*time.Second, func() bool { return w.echoing.lateness(sick).Cause == "" }) {
			w.fail(TermServed, "%v calls itself quick, since %s", sick, though)
		}
	}
	staysQuarantined := func(span time.Duration) {
		w.ail(sick, ailment{})
		w.runUntil(5*time.Second, func() bool { return w.echoing.lateness(sick).Cause == "" })
		if w.runUntil(span, func() bool { return !w.manager.state.Standings[sick.info.Name].Quarantined }) {
			w.fail(TermServed, "%v was released within %v of its cure", sick, span)
		}
		w.checkMending()
	}
	w.ail(sick, ailment{linksTake: 20 * ms}) // Its answers are the first sign that it is starved.
	w.checkStepsAside(sick, 3*time.Second)
	w.ail(sick, ailment{linksTake: 20 * ms, awaitsCore: 2 * time.Second})
	w.run(3 * time.Second)
	w.ail(sick, ailment{usesCore: -90 * ms, awaitsCore: 80 * ms})
	staysLate("it is idle")
	staysQuarantined(2500 * ms)

	w.ail(sick, ailment{linksTake: 20 * ms})
	w.checkStepsAside(sick, 3*time.Second)
	for _, n := range w.nodes {
		w.ail(n, ailment{linksTake: max(w.echoing.ailments[n].linksTake, 8*ms)})
	}
	staysLate("its peers are busy")
	clear(w.echoing.ailments)
	w.ail(sick, ailment{linksTake: 20 * ms})
	w.network.cuts = []*cut{{from: set(w.nodes), to: set([]*node{sick})}}
	staysLate("it hears no peer")
	w.network.cuts = nil
	w.run(9 * time.Second) // Its grace ends.
	staysQuarantined(12 * time.Second)
}

// stealCores has hypervisors take cores: from all nodes, from one for a moment, and then from two for long.
func (w *world) stealCores() {
	members := w.bootQuiet(9)
	before, first, second, robbed := w.views(), members[0], members[1], ailment{losesCores: 650 * ms}
	for _, n := range w.nodes {
		w.ail(n, robbed)
	}
	w.run(11 * time.Second)
	clear(w.echoing.ailments)
	w.run(10 * time.Second)
	w.ail(first, robbed)
	w.run(6 * time.Second)
	w.ail(first, ailment{losesCores: robbed.losesCores, stalledUntil: w.now + 70*ms})
	if w.runUntil(time.Second, func() bool { return w.echoing.lateness(first).Cause != "" }) || w.views() != before {
		w.fail(AlikeStay, "%v says %+v, and there were %d views", first, w.echoing.lateness(first), w.views()-before)
	}
	w.ail(second, robbed)
	w.checkStepsAside(first, 3*time.Second)
	w.ail(first, ailment{losesCores: 400 * ms})
	w.run(10 * time.Second)
	if standings := w.manager.state.Standings; w.echoing.lateness(second).Cause == "" || standings[second.info.Name].Quarantined {
		w.fail(FloorKept, "%v says %+v: %+v", second, w.echoing.lateness(second), standings)
	}
	if w.isMember(first) || w.echoing.lateness(first).Cause == "" {
		w.fail(TermServed, "%v still loses 40%% of its time, and calls itself quick", first)
	}
	w.ail(second, ailment{losesCores: robbed.losesCores, stalledUntil: w.now + 2*time.Second})
	w.checkStepsAside(second, time.Second)
	clear(w.echoing.ailments)
	w.checkMending()
}

func (w *world) pauseOneNode() {
	sick := oneOf(w, w.bootQuiet(5)...)
	for pauses := 1; pauses <= 6; pauses++ {
		sick.paused = true
		w.run(300 * ms)
		sick.resume()
		if pauses < 3 {
			w.run(2700 * ms)
		} else {
			w.checkStepsAside(sick, time.Second)
			w.checkStaysOut(sick, 2*time.Second)
		}
	}
	w.checkMending()
}

func (w *world) stallAtTheFloor() {
	members := w.bootQuiet(6)
	w.rand.Shuffle(len(members), func(i, j int) { members[i], members[j] = members[j], members[i] })
	for _, n := range w.nodes {
		if !slices.Contains(members[:3], n) {
			n.leaving = true // They go on answering echoes.
			n.changed()
		}
	}
	w.run(3 * time.Second)
	w.stall(members[0], 2*time.Second)
	w.checkFloor(3 * time.Second)
}

// slowThreeDisks is for a cluster that has room for three quarantines.
func (w *world) slowThreeDisks() {
	w.shape.settings.Chains = 5
	w.bootQuiet(11)
	for _, n := range w.nodes[:3] {
		w.stall(n, 4*time.Second)
		w.checkFloor(time.Second)
	}
	w.checkMending()
}

func (w *world) checkFloor(span time.Duration) {
	w.runUntil(span, func() bool {
		aside := 0
		for _, standing := range w.manager.state.Standings {
			if standing.Quarantined && standing.Aside != "" {
				aside++
			}
		}
		for _, c := range w.manager.state.Chains {
			if reason := c.History[len(c.History)-1].Reason; aside > 2 || strings.HasSuffix(reason, string(plan.Slow)) && len(c.View.Members) < 3 {
				w.fail(FloorKept, "%d nodes are aside, and chain %d has %v (%s)", aside, c.View.Chain, c.View, reason)
			}
		}
		return false
	})
}

// loseMajorityWithANodeAside is the moment. The majority goes at any step of the way out, or after it.
func (w *world) loseMajorityWithANodeAside() {
	sick := oneOf(w, w.bootQuiet(7)...)
	w.stall(sick, 2*time.Second)
	w.runUntil(time.Second, func() bool { return w.echoing.lateness(sick).Cause != "" })
	w.run(w.upTo(oneOf(w, 100*ms, time.Second)))
	w.manager.loseMajority()
	w.run(w.leases(3))
	for end := w.now + w.leases(2); w.now < end; w.run(20 * ms) {
		for _, o := range w.chains {
			o.checkLeasesHeld()
		}
	}
	w.manager.elect()
	w.checkResumption()
	w.checkMending()
}

// keepStalling stalls one disk after another, for as long as the faults last.
func (w *world) keepStalling() {
	if w.nemesis.over {
		clear(w.echoing.ailments)
		return
	}
	if len(w.nodes) > 0 {
		w.stall(oneOf(w, w.nodes...), w.upTo(time.Second))
	}
	w.after(w.about(2*time.Second), w.keepStalling)
}

func (w *world) stallAmidFaults() {
	w.shape.latency, w.shape.syncTime = oneOf(w, ms/5, ms), oneOf(w, ms/5, 2*ms)
	w.boot()
	w.run(7 * time.Second)
	w.keepStalling()
	w.injectFaults(faults)
	w.calm()
}

func (w *world) stallAmidMoves() {
	w.shape.latency, w.shape.syncTime = oneOf(w, ms/5, ms), oneOf(w, ms/5, 2*ms)
	m := w.bootForMoves()
	defer m.tasks.stop()
	m.keepMoving()
	m.keepGiving()
	w.run(7 * time.Second)
	w.keepStalling()
	w.run(10 * time.Second)
	w.endFaults()
	m.checkMovesEnd()
	m.checkGifts()
}

// stallInRegions has five nodes in three regions, so one is its region's last.
func (w *world) stallInRegions() {
	w.geography.trips = view.RoundTrips{
		{From: "east", To: "north", Takes: 20 * ms}, {From: "east", To: "west", Takes: 30 * ms}, {From: "north", To: "west", Takes: 40 * ms}}
	w.geography.leaderIn = oneOf(w, regionNames...)
	w.bootQuiet(5)
	if standings := w.manager.state.Standings; len(standings) > 0 {
		w.fail(AlikeStay, "a node that is only far away was taken for late: %+v", standings)
	}
	last, spared := w.nodes[2], w.nodes[0]
	w.stall(last, 2*time.Second)
	if w.runUntil(3*time.Second, func() bool { return !w.chains[0].current.Names(last.info.Name) }) {
		w.fail(FloorKept, "%v has left, though it is the last member in %s", last, last.info.Region)
	}
	w.run(17 * time.Second) // Until then its stall counts as noise.
	w.stall(spared, 3*time.Second)
	w.checkStepsAside(spared, 2*time.Second)
	w.checkMending()
	w.checkResumption()
}
