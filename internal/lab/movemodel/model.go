// Package movemodel is a model of the protocol by which a range of slots moves from one chain to another.
// Its test tries every order of the steps. journal/moving-slots.md has the design, and says where package move departs from it.
//
// A chain is one atomic state here, since the simulator shows that its log is linearizable and its views are fenced.
// Whatever a process has once said stays in the network, and may arrive at any later time, any number of times.
package movemodel

// The bounds of the search.
const (
	chains      = 2
	maxMoves    = 2
	maxFreezes  = 2
	maxWrites   = 1
	maxRestarts = 2
)

// epoch counts the manager's decisions. A move is named by the one that ordered it.
type epoch uint8

// freeze numbers the entries that have stopped a range's writes, from 1. In the product it is that entry's position.
type freeze uint8

type stage uint8

const (
	absent   stage = iota
	owning         // It serves reads and writes.
	frozen         // It serves reads, and may still go back to owning by itself.
	released       // It serves nothing, and keeps the rows until the manager's word.
	ready          // It has the rows as of a freeze, and serves once that freeze is released.
)

// holding is what a chain's replicated state says of the range.
type holding struct {
	stage   stage
	freeze  freeze
	tenure  epoch // the move that brought its rows
	settled epoch // the latest decision that the state accounts for
	value   uint8 // stands for the rows: how many writes they have seen
}

type chain struct {
	holding
	// owed is the manager's latest epoch when the chain last restarted from its disks (C3). Every later view carries it.
	owed      epoch
	restarts  uint8
	otherDisk holding // what a restart may find in place of the true state
	// acquired and cancelled are the moves of which it has reported so, in a view since that restart.
	acquired, cancelled epoch
}

// decision is one version of the manager's map.
type decision struct {
	owner  uint8
	tenure epoch
	moving bool // to the other chain
}

// frozenAt is what has been said of one freeze.
type frozenAt struct {
	move            epoch
	value           uint8
	ready, released bool
}

type world struct {
	chains    [chains]chain
	decisions [2*maxMoves + 1]decision
	epoch     epoch
	freezes   [maxFreezes + 1]frozenAt
	froze     freeze
	written   uint8
	acked     uint8 // the value of the last acknowledged write
	oldDisks  bool  // a chain has restarted from disks that lacked something, which promise 1 does not cover
}

func start() (w world) {
	w.chains[0].stage = owning
	w.chains[0].otherDisk = w.chains[0].holding
	return w
}

// A rule is a clause that the test can take out, to show that it is needed.
type rule string

const (
	freezeStopsWrites  rule = "a freeze stops writes"
	readyNamesFreeze   rule = "a release needs the target to be ready for this very freeze"
	sourceMayThaw      rule = "the source may thaw by itself"
	readsWhileFrozen   rule = "the source serves reads while it is frozen"
	readsWhileReady    rule = "the target serves reads before it has logged anything more"
	viewsCarryEpoch    rule = "a restart's view carries the manager's epoch"
	reportsSinceStart  rule = "the manager takes no report from before a restart"
	outcomeHasOwnEpoch rule = "the end of a move has an epoch of its own"
	cancelNeedsTarget  rule = "only the target's logged word cancels a move"
)

// actor is who must be able to act for a step to happen.
type actor uint8

const (
	chain0 actor = iota
	chain1
	manager
	client
	fault
)

// model is the protocol, less one rule or none.
type model struct{ without rule }

func (m model) has(r rule) bool { return m.without != r }

// inDoubt reports whether the chain's disks may have forgotten a step of a move.
func (c *chain) inDoubt() bool { return c.settled < c.owed }

func (m model) takesWrites(c *chain) bool {
	return !c.inDoubt() && (c.stage == owning || c.stage == frozen && !m.has(freezeStopsWrites))
}

func (m model) servesReads(w *world, c *chain) bool {
	switch {
	case c.inDoubt():
		return false
	case c.stage == frozen:
		return m.has(readsWhileFrozen)
	case c.stage == ready:
		return w.freezes[c.freeze].released && m.has(readsWhileReady)
	}
	return c.stage == owning
}

// stepper is told each world that one step leads to.
type stepper func(by actor, name string, next world)

func (m model) steps(w world, step stepper) {
	m.managerSteps(w, step)
	for i := range uint8(chains) {
		m.outsideSteps(w, i, step)
		for e := range w.epoch + 1 { // The chain's head may have a map of any age.
			switch d := w.decisions[e]; {
			case !d.moving:
				m.settle(w, i, e, step)
			case w.chains[i].settled != e-1: // It takes the decisions in order.
			case d.owner == i:
				m.sourceSteps(w, i, e, step)
			default:
				m.targetSteps(w, i, e, step)
			}
		}
	}
}

func (m model) managerSteps(w world, step stepper) {
	decide := func(name string, d decision) {
		next := w
		next.epoch++
		next.decisions[next.epoch] = d
		step(manager, name, next)
	}
	now := w.decisions[w.epoch]
	if !now.moving {
		if int(w.epoch) < 2*maxMoves {
			decide("order", decision{owner: now.owner, tenure: now.tenure, moving: true})
		}
		return
	}
	target := &w.chains[1-now.owner]
	if target.acquired == w.epoch {
		decide("done", decision{owner: 1 - now.owner, tenure: w.epoch})
	}
	if target.cancelled == w.epoch || !m.has(cancelNeedsTarget) {
		decide("call off", decision{owner: now.owner, tenure: now.tenure})
	}
}

func (m model) sourceSteps(w world, i uint8, move epoch, step stepper) {
	c := &w.chains[i]
	log := func(name string, to stage) {
		next := w
		next.chains[i].stage = to
		next.freezes[c.freeze].released = next.freezes[c.freeze].released || to == released
		step(actor(i), name, next)
	}
	switch {
	case c.stage == owning && w.froze < maxFreezes:
		next := w
		next.froze++
		next.freezes[next.froze] = frozenAt{move: move, value: c.value}
		next.chains[i].stage, next.chains[i].freeze = frozen, next.froze
		step(actor(i), "freeze", next)
	case c.stage == frozen:
		if m.has(sourceMayThaw) {
			log("thaw", owning)
		}
		if w.freezes[c.freeze].ready || !m.has(readyNamesFreeze) && w.freezes[c.freeze-1].ready {
			log("release", released)
		}
	}
}

func (m model) targetSteps(w world, i uint8, move epoch, step stepper) {
	c := &w.chains[i]
	log := func(name string, h holding) {
		next := w
		next.chains[i].holding = h
		next.freezes[h.freeze].ready = h.stage == ready
		step(actor(i), name, next)
	}
	// The manager asks for this once either chain has restarted, or if the move is no longer wanted.
	cancelled := w
	cancelled.chains[i].holding = holding{settled: move}
	step(manager, "cancel", cancelled)

	for f := c.freeze + 1; f <= w.froze; f++ {
		if w.freezes[f].move == move {
			log("ready", holding{stage: ready, freeze: f, tenure: move, settled: c.settled, value: w.freezes[f].value})
		}
	}
	if c.stage == ready && w.freezes[c.freeze].released {
		log("acquire", holding{stage: owning, tenure: move, settled: move, value: c.value})
	}
}

// settle brings a chain's state in line with a decision by which nothing is moving.
func (m model) settle(w world, i uint8, e epoch, step stepper) {
	c, d := &w.chains[i], w.decisions[e]
	if e <= c.settled {
		return
	}
	// An owner that lacks this tenure's rows has lost them, and stays closed until they are restored.
	if d.owner == i && c.stage != absent && c.stage != ready && c.tenure == d.tenure {
		c.holding = holding{stage: owning, tenure: c.tenure, settled: e, value: c.value}
	} else {
		c.holding = holding{settled: e}
	}
	step(actor(i), "settle", w)
}

// outsideSteps are those that are no entry of the move: a report, a client's write, and the faults.
func (m model) outsideSteps(w world, i uint8, step stepper) {
	change := func(by actor, name string, do func(w *world, c *chain)) {
		next := w
		do(&next, &next.chains[i])
		step(by, name, next)
	}
	c := &w.chains[i]
	if d := w.decisions[c.settled]; d.moving && d.owner != i {
		change(manager, "report", func(_ *world, c *chain) {
			if c.stage == owning {
				c.acquired = c.settled
			} else {
				c.cancelled = c.settled
			}
		})
	}
	if m.takesWrites(c) && w.written < maxWrites {
		change(client, "write", func(w *world, c *chain) {
			w.written++
			c.value, w.acked = w.written, w.written
		})
	}
	if w.chains[0].restarts+w.chains[1].restarts == maxRestarts {
		return
	}
	restart := func(w *world, c *chain) {
		c.restarts++
		if m.has(reportsSinceStart) {
			c.acquired, c.cancelled = 0, 0
		}
		switch {
		case !m.has(viewsCarryEpoch):
		case !m.has(outcomeHasOwnEpoch) && w.epoch > 0 && !w.decisions[w.epoch].moving:
			c.owed = w.epoch - 1
		default:
			c.owed = w.epoch
		}
	}
	change(fault, "restart", restart)
	change(fault, "copy the disks", func(_ *world, c *chain) { c.otherDisk = c.holding })
	change(fault, "restart from the other disks", func(w *world, c *chain) {
		restart(w, c)
		c.holding, c.otherDisk, w.oldDisks = c.otherDisk, c.holding, true // An operator may go back to the first (C5).
	})
}
