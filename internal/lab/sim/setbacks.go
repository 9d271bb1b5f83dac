package sim

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/protocol/plan"
)

const (
	setbacksStory                    = 160 // its stream of random draws
	firstSetbacksSeed, setbacksEvery = 59, 256
)

// setbacks are what keeps a move from ending (S2, S10).
type setbacks struct {
	begun      bool
	noRoom     bool // by every node's report
	unreadable bool // is the state of every source, to its movers
}

// movingWithSetbacks is the story of a split that meets damage, a full disk and a change of mind, and then a flood of writes.
// At last the operator keeps changing that mind amid the faults.
func (w *world) movingWithSetbacks() {
	m := w.bootForMoves()
	defer m.tasks.stop()
	m.setbacks.begun, w.nemesis.over = true, true
	m.keepWorking()
	if !w.runUntil(resumeWithin, m.isSettled) {
		m.fail(MovesEnd, "never settled")
	}
	chains := m.manager.state.Settings.Chains
	m.checkWaitAtDamage(chains + 1)
	if w.chance(0.5) {
		m.setbacks.noRoom = true
		m.checkCalledOff("has no room")
		m.setbacks.noRoom = false
	}
	m.askFor(chains)
	m.checkCalledOff("is not wanted")
	m.setbacks.unreadable = false
	m.checkMovesEnd()

	m.checkGainOnFlood(chains + 1)
	m.checkMovesEnd()

	w.nemesis.over = false
	m.keepGiving()
	m.keepChangingMind(chains)
	w.injectFaults(faults)
	w.endFaults()
	m.checkMovesEnd()
	m.checkGifts()
	m.checkMovesEnd()
}

func (m *moves) tryAskingFor(chains int) {
	state := m.manager.state
	settings := state.Settings
	settings.Chains = chains
	m.manager.command(func() ([]plan.Change, error) { return plan.Configure(state, settings) })
}

func (m *moves) askFor(chains int) {
	m.tracef("the operator asks for %d chains", chains)
	m.mustReach("the managers take no order", func() bool {
		m.tryAskingFor(chains)
		return m.manager.state.Settings.Chains == chains
	})
}

func (m *moves) mustReach(otherwise string, done func() bool) {
	if !m.runUntil(m.leases(mendWithin)+resumeWithin, done) {
		m.fail(MovesEnd, "%s; the moves are %+v, and the tenures %+v", otherwise, m.manager.state.Moves(), m.tenures)
	}
}

// keepChangingMind takes a split or merge back at any step of it.
func (m *moves) keepChangingMind(chains int) {
	state := m.manager.state
	if m.nemesis.over || len(state.Chains) > chains+5 {
		return
	}
	if m.isSettled() || len(m.ordered()) > 0 && m.chance(0.15) {
		m.tryAskingFor(2*chains + 1 - state.Settings.Chains)
	}
	m.after(m.upTo(30*ms), func() { m.keepChangingMind(chains) })
}

func (m *moves) ordered() []view.Move {
	return slices.DeleteFunc(m.manager.state.Moves(), func(move view.Move) bool { return move.Epoch == 0 })
}

// stallSplit returns a split that has begun to copy, and whose source can read nothing.
func (m *moves) stallSplit(chains int) view.Move {
	m.setbacks.unreadable = true
	m.askFor(chains)
	m.mustReach("no split is ordered", func() bool { return len(m.ordered()) > 0 })
	split := m.ordered()[0]
	m.mustReach("the source does not tell of its damage", func() bool { return m.waitsAtDamage(split) })
	return split
}

func (m *moves) waitsAtDamage(move view.Move) bool {
	return slices.ContainsFunc(m.chains[move.From].replicas, func(r *replica) bool { return m.moverOf(r).real.Unreadable() })
}

// checkWaitAtDamage lets a copy start again now and then, as it does when a chain changes its head.
func (m *moves) checkWaitAtDamage(chains int) {
	split := m.stallSplit(chains)
	attempt, since := m.tenureOf(split.To).Copy, m.now
	m.mustReach("the copy keeps starting again", func() bool {
		if latest := m.tenureOf(split.To).Copy; latest != attempt {
			attempt, since = latest, m.now
		}
		return m.now-since > 1000*ms
	})
}

func (m *moves) checkCalledOff(why string) {
	m.mustReach("a move that "+why+" goes on", func() bool { return len(m.ordered()) == 0 })
}

// checkGainOnFlood has so many clients write to a moving slot that each round of changes is more than Ready can take.
func (m *moves) checkGainOnFlood(chains int) {
	const clients, mostWritesEach = 60, 1000
	split := m.stallSplit(chains)
	f := &flood{moves: m, source: m.chains[split.From]}
	for i := 0; f.request == nil || !split.Slots.Has(f.request.Slot()); i++ {
		f.request = parse(fmt.Sprintf("SET save:%d %s", i, strings.Repeat("s", 300)))
	}
	m.setbacks.unreadable = false
	for end := m.now + resumeWithin; m.now < end && m.waitsAtDamage(split); {
		m.run(m.shape.latency / 4)
	}
	for range clients {
		f.Done(nil)
	}
	m.mustReach("the split does not end", func() bool {
		if f.written > clients*mostWritesEach {
			m.fail(MovesEnd, "the copy has not caught up in %d writes", f.written)
		}
		return f.isOver()
	})
}

// flood is a chain.Write that is sent again as soon as it is done, until its slot has moved.
type flood struct {
	*moves
	source  *oracle
	request *command.Request
	written int
}

func (f *flood) Slot() view.Slot { return f.request.Slot() }
func (f *flood) isOver() bool    { return !f.tenureOf(f.source.id).Slots.Has(f.Slot()) }

func (f *flood) Execute(state kv.Reader, turn kv.Turn) kv.Batch {
	effects, _ := f.request.Execute(state, turn, command.RESP2, nil)
	f.written++
	return effects
}

func (f *flood) Done(error) {
	for _, r := range f.source.replicas {
		if r.place() == 0 && !f.isOver() {
			r.after(r.hop(), func() {
				r.logic.Write(r.time(), f)
				r.inspect()
			})
			return
		}
	}
}

func (m *moves) withRoom(report *view.NodeReport) *view.NodeReport {
	if m.setbacks.noRoom {
		report = new(*report)
		report.Room = view.NoRoom
	}
	return report
}

var errUnreadable = errors.New("a row is damaged")

type damagedReading struct{ kv.Reading }

func (damagedReading) Err() error { return errUnreadable }

func (m *mover) State() kv.Reading {
	if m.moves.setbacks.unreadable && !m.logic.Tenure().Unborn {
		return damagedReading{m.replica.State()}
	}
	return m.replica.State()
}
