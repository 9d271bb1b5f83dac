package sim

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/protocol/arbiter"
	"github.com/tallow-arcade/picket/internal/protocol/chain"
	"github.com/tallow-arcade/picket/internal/protocol/plan"
	"github.com/tallow-arcade/picket/internal/protocol/timeofday"
)

// node stands in for internal/node: a machine's clock and disk, and the process on them.
type node struct {
	*world
	info  view.NodeInfo
	clock clock
	disk  disk
	// writtenOff says that the operator may declare the node lost, so no promise rests on its disk.
	writtenOff bool

	life int // counts the starts
	// These number its reports: the last that it sent, and the newest that has arrived.
	reportsSent, reportsHeard int
	process
}

// process is what a crash destroys.
type process struct {
	up, paused, leaving bool
	deferred            []event
	started             chain.Time
	day                 *timeofday.Clock
	pairs               *chain.Pairs
	mapVersion          uint64
	latest              *view.Map
	arbiter             *arbiter.Arbiter // nil until it is briefed
	memory              memory
	memoryAt            time.Duration // when it last changed
	replicas            []*replica
	unasked             []int // by gossip, in this round
	tickDue             time.Duration
	stalls              uint64
	reportDue           bool
	reading             int                      // reads in flight
	drainsAt            map[string]time.Duration // when each link will have room
}

// memory is what a node keeps of its newest map (M4). The state behind that map is for the checks.
type memory struct {
	history view.History
	state   *plan.State
}

// storeMemory catches up with the write that a real node makes in the background.
func (n *node) storeMemory() {
	if n.now-n.memoryAt > 100*ms {
		n.disk.memory = n.memory
	}
}

// clock runs at its own rate, and has a time of day that may be anything.
type clock struct {
	setAt, reading time.Duration
	rate           float64
	dayOffset      time.Duration
	wasWrong       bool // its time of day, ever
}

func (c *clock) read(now time.Duration) chain.Time {
	return c.reading + time.Duration(float64(now-c.setAt)*c.rate)
}

// drift gives the clock a new rate. The bounds are where the bugs are.
func (n *node) drift() {
	n.clock.reading, n.clock.setAt = n.time(), n.now
	n.clock.rate = oneOf(n.world, 1-chain.MaxDrift, 1, 1+chain.MaxDrift)
}

func (n *node) time() chain.Time { return n.clock.read(n.now) }

func (n *node) String() string { return n.info.Name }

func (w *world) addNode(machine int) {
	name := fmt.Sprint("n", len(w.nodes)+1)
	n := &node{world: w, info: view.NodeInfo{Name: name, Machine: fmt.Sprint("m", machine), Region: w.geography.regionOf(machine)}}
	n.disk.node, n.disk.chains = n, map[view.ChainID]*stored{}
	n.clock.reading = w.upTo(time.Hour)
	n.drift()
	w.nodes, w.byName[name] = append(w.nodes, n), n
	n.start()
}

// after schedules a step of the running process.
func (n *node) after(d time.Duration, run func()) {
	n.queue.push(event{at: n.now + d, node: n, life: n.life, run: run})
}

func (n *node) every(period time.Duration, run func()) {
	var repeat func()
	repeat = func() {
		run()
		n.after(period, repeat)
	}
	n.after(n.upTo(period), repeat)
}

func (n *node) start() {
	n.life++
	n.process = process{up: true, started: n.time(), day: new(timeofday.Clock), memory: n.disk.memory, drainsAt: map[string]time.Duration{}}
	n.day.Locate(n.info.Name, func() *view.Map { return n.latest })
	if n.disk.lastTime != 0 {
		n.day.Recall(n.disk.lastTime, n.time())
	}
	n.pairs = chain.NewPairs(pairHost{n}, n.day, view.Incarnation(1+n.rand.Uint64N(1<<53)))
	n.tick()
	n.after(n.upTo(n.leases(1)/3), n.keepReporting)
	if n.moves == nil {
		n.every(100*ms, n.readSomething)
	}
	n.every(250*ms, n.gossip)
	n.echoing.start(n)
	n.askForBriefing()
	n.changed()
}

// tick gives the replicas no more ticks than they ask for.
func (n *node) tick() {
	now := n.time()
	n.day.Tick(now, n.timeOfDay())
	n.storeTime()
	awake, next := n.pairs.Tick(now)
	next = min(next, now+time.Second)
	n.reachIf(len(awake) < len(n.replicas), Rested)
	n.work.ticks += len(awake)
	for _, id := range awake {
		r := n.replica(id)
		next = min(next, r.logic.Tick(now))
		r.inspect()
	}
	n.tickWithin(next - now + n.upTo(2*ms))
}

func (n *node) tickWithin(d time.Duration) {
	if due := n.now + d; n.tickDue == 0 || due < n.tickDue {
		n.tickDue = due
		n.after(d, func() {
			if n.tickDue == due {
				if n.now-due > n.leases(0.5) {
					n.stalls++
				}
				n.tickDue = 0
				n.tick()
			}
		})
	}
}

func (n *node) crash() {
	n.proveExit()
	for _, r := range n.replicas {
		r.oracle.replicas = slices.DeleteFunc(r.oracle.replicas, func(o *replica) bool { return o == r })
	}
	n.storeMemory()
	if n.chance(0.5) { // A killed process closes its connections. A machine without power does not.
		n.manager.seen.Disconnect(n.info.Name)
	}
	n.disk.losePower()
	n.process = process{}
}

// resume runs what fell due during a pause, in any order.
func (n *node) resume() {
	for _, e := range n.deferred {
		e.at = n.now + n.upTo(2*ms)
		n.queue.push(e)
	}
	n.paused, n.deferred = false, nil
}

func (n *node) replica(id view.ChainID) *replica {
	for _, r := range n.replicas {
		if r.oracle.id == id {
			return r
		}
	}
	return nil
}

func (n *node) onMap(m *view.Map, state *plan.State) {
	if m.Version <= n.mapVersion {
		return
	}
	history, ok := n.memory.history.Follow(m.History())
	if !ok {
		n.reach(ForkIgnored)
		return
	}
	if n.group != nil {
		n.group.checkMap(n, state)
	}
	if history.Version > n.memory.history.Version {
		n.storeMemory()
		n.memory, n.memoryAt = memory{history, state}, n.now
	}
	if n.mapVersion == 0 {
		n.startMending()
	}
	n.mapVersion, n.latest = m.Version, m
	for id := range m.Chains {
		a, r := m.Chain(view.ChainID(id)), n.replica(view.ChainID(id))
		if s := n.disk.chains[a.View.Chain]; r == nil && !s.lacking() && (n.isNamedIn(a) || len(s.log()) > 0) {
			r = n.startReplica(a.View.Chain)
		}
		if r != nil {
			r.logic.Configure(m.Settings)
			r.logic.Assign(n.time(), n.shaped(n.withGapsAged(a)))
			r.inspect()
		}
	}
}

func (n *node) isNamedIn(a *view.Assignment) bool {
	return a.View.Names(n.info.Name) || slices.ContainsFunc(a.Learners, func(l view.Learner) bool { return l.Node == n.info.Name })
}

func (n *node) changed() {
	n.tickWithin(chain.TickEvery)
	if !n.reportDue {
		n.reportDue = true
		n.after(n.upTo(10*ms), n.report)
	}
}

func (n *node) keepReporting() {
	n.report()
	lease := n.leases(1)
	if n.latest != nil {
		lease = n.latest.Settings.Lease
	}
	n.after(lease/3, n.keepReporting)
}

func (n *node) report() {
	n.reportDue = false
	report := &view.NodeReport{Node: n.info, Process: uint64(n.life), Stalls: n.stalls, Leaving: n.leaving, Replicas: make([]view.Report, len(n.replicas))}
	report.CopyTime, report.Late = n.shape.claimedCopyTime(), n.echoing.lateness(n)
	for i, r := range n.replicas {
		report.Replicas[i] = r.logic.Report(n.time())
		if n.info.Region != "" {
			for mate, trip := range r.logic.RoundTrips() {
				report.NoteRoundTrip(n.byName[mate].info.Region, trip)
			}
		}
	}
	if n.mapVersion == 0 {
		report.Stored = slices.Sorted(maps.Keys(n.disk.chains))
	}
	n.reportDamage(report)
	n.network.ailing.addTo(report, n)
	n.reportsSent++
	number, version, memory := n.reportsSent, n.mapVersion, n.memory
	n.transmit(n, nil, func() {
		// The real manager never hears a report after a newer one. While the faults last this one
		// does, since no safety rule may rest on that. Afterwards it would be a fault that had not ended.
		if number < n.reportsHeard && n.nemesis.over {
			return
		}
		n.reportsHeard = max(n.reportsHeard, number)
		n.manager.hear(n, report, version, memory)
	})
}
