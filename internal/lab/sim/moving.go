package sim

import (
	"slices"
	"time"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/protocol/chain"
	"github.com/tallow-arcade/picket/internal/protocol/move"
	"github.com/tallow-arcade/picket/internal/protocol/plan"
)

// moves is the part of a world in which chains split and merge. Its clients follow slots, where the others' keep to one chain.
type moves struct {
	*world
	counters []*counter
	gifts    []*gift
	movers   map[*replica]*mover
	tenures  map[view.ChainID]view.Tenure // as committed
	decided  map[view.Move]bool           // a chain has committed Acquire or Cancel
	handed   map[view.Move]view.Stage     // Released or Acquired, as committed
	releases map[release]bool
	vouched  map[view.Move]time.Duration // when a member of the target last said that it has not acquired
	longDead *node                       // so long that none of its answers still counts (R6)
	misled   bool                        // the last rebuild went by an old layout, so the alarm is due (M4)
	rebuilt  bool                        // forgetMoves has run
	tasks    tasks
	setbacks setbacks
}

const (
	movingStory = 140 // its stream of random draws
	// The story is long, so few seeds have it.
	firstMovingSeed, movingEvery = 43, 128
)

// moving is the story of an operator who keeps changing the number of chains amid the faults (S1 to S9).
func (w *world) moving() {
	m := w.bootForMoves()
	defer m.tasks.stop()
	m.keepMoving()
	m.keepGiving()
	w.run(w.upTo(w.leases(5)))
	w.injectFaults(faults)
	w.endFaults()
	m.checkMovesEnd()
	m.checkGifts()
	if s := w.shape.settings; s.Replicas > s.MinReplicas {
		m.checkTheMoment()
		m.checkMovesEnd()
	}
	m.forgetMoves()
	m.rebuilt = true
	m.checkMovesEnd()
}

func (m *moves) keepMoving() {
	if !m.nemesis.over {
		m.reshape()
	}
	m.startJobs()
	m.after(50*ms, m.keepMoving)
}

// keepWorking is keepMoving with no operator.
func (m *moves) keepWorking() {
	m.startJobs()
	m.after(50*ms, m.keepWorking)
}

func (m *moves) startJobs() {
	for _, o := range m.chains {
		for _, r := range o.replicas {
			r.after(m.upTo(50*ms), m.moverOf(r).work)
			if r.place() == 0 {
				r.after(m.upTo(50*ms), func() { m.carryGifts(r) })
			}
		}
	}
}

// reshape asks for another number of chains, once the last has been reached. A retired chain's members stay, so it makes only a few.
func (m *moves) reshape() {
	state := m.manager.state
	if !state.Initialized() || len(state.Layout()) != state.Settings.Chains {
		return
	}
	settings := state.Settings
	if settings.Chains > 1 && m.chance(0.5) {
		settings.Chains--
	} else if len(state.Chains) < 6 || m.nemesis.over {
		settings.Chains += oneOf(m.world, 1, 2)
	} else {
		return
	}
	if m.manager.command(func() ([]plan.Change, error) { return plan.Configure(state, settings) }) {
		m.tracef("the operator asks for %d chains", settings.Chains)
	}
}

func (m *moves) tenureOf(id view.ChainID) view.Tenure {
	if t, found := m.tenures[id]; found {
		return t
	}
	return view.FirstTenure(id, m.shape.settings.Chains)
}

// noteCommit follows each entry's commit. It tries a read at every replica of the other chains, so a wrong gate needs no client to show.
func (m *moves) noteCommit(o *oracle, e kv.Entry) {
	if t, isStep := kv.TenureIn(e.Effects); isStep {
		m.noteStep(o, t)
	}
	for _, c := range m.counters {
		slot := c.get.Slot()
		if !m.tenureOf(o.id).Slots.Has(slot) {
			continue
		}
		if count := c.countIn(o.state); count < c.seen {
			m.fail(NothingLost, "chain %d has %s at %d, and a client has seen %d", o.id, c.key, count, c.seen)
		}
		for _, other := range m.chains {
			if other != o && (m.tenureOf(other.id).Slots.Has(slot) || slices.ContainsFunc(other.replicas, c.isReadableAt)) {
				m.fail(OneOwner, "chains %d and %d both serve slot %d", o.id, other.id, slot)
			}
		}
	}
}

// noteStep may strike just then, since a hand-over is too short for chance to hit often.
func (m *moves) noteStep(o *oracle, t view.Tenure) {
	m.tracef("chain %d commits %+v", o.id, t)
	m.tenures[o.id] = t
	if m.handed[t.Move] != view.Idle && o.id == t.Move.From && t.Slots.Has(t.Move.Slots.First) {
		m.fail(ChainsDecide, "chain %d takes back slots that it has released", o.id)
	}
	if t.HandedOver() {
		m.handed[t.Move] = t.Stage
	}
	if target := m.tenureOf(t.Move.To); t.Stage == view.Released && target.Settled < t.Move.Epoch {
		if stage := target.StageOf(t.Move); stage != view.Cancelled && (stage != view.Ready || target.Freeze != t.Freeze) {
			m.fail(ReadyFirst, "chain %d releases at freeze %v, and its target has %+v", o.id, t.Freeze, target)
		}
	}
	for _, c := range m.counters {
		if t.Stage == view.Released && t.Move.Slots.Has(c.get.Slot()) && slices.ContainsFunc(o.replicas, c.isReadableAt) {
			m.fail(OneOwner, "chain %d has released slot %d, and would still read it", o.id, c.get.Slot())
		}
	}
	if t.Stage == view.Acquired || t.Stage == view.Cancelled {
		m.decided[t.Move] = true
	} else if t.Settled == t.Move.Epoch+1 && !m.decided[t.Move] {
		m.fail(ChainsDecide, "%+v has ended", t.Move)
	}
	if t.Stage == view.Released && m.chance(0.1) {
		m.after(0, func() {
			if !m.nemesis.over {
				m.cutPower(nil)
			}
		})
	}
	if m.chance(m.nemesis.trap / 5) {
		m.after(m.upTo(10*m.shape.latency), func() {
			if m.nemesis.trap > 0 {
				oneOf(m.world, m.nemesis.mix...)(m.world, m.victims(m.nodes))
			}
		})
	}
}

// checkStanding sees that what a member says of a move is true as it says it (S5, S9).
func (m *moves) checkStanding(order view.Move, reply move.Reply) {
	if stage := m.handed[order]; reply.Released && stage == view.Idle || reply.Unacquired && stage == view.Acquired {
		m.fail(OneOwner, "a member says %+v of %+v, which is at the stage %q", reply, order, stage)
	}
	if reply.Unacquired {
		m.vouched[order] = m.now
	}
}

// checkMovesEnd waits until every chain is whole, and has just the slots and the rows that the map gives it.
func (m *moves) checkMovesEnd() {
	unfinished := func(o *oracle) bool {
		state, t := m.manager.state, m.tenureOf(o.id)
		if (m.rebuilt || m.setbacks.begun) && state.Chains[o.id].Gone && t.Unborn { // Its split has been called off.
			return false
		}
		slots, any := state.SlotsOf(o.id)
		if !any {
			slots = view.NoSlots
		}
		return len(state.Layout()) != state.Settings.Chains || t.Settled != state.Chains[o.id].Epoch || t.Slots != slots || t.Leftover || !o.isWhole()
	}
	if !m.runUntil(m.leases(mendWithin)+resumeWithin, func() bool { return !slices.ContainsFunc(m.chains, unfinished) }) {
		m.fail(MovesEnd, "the moves are %+v, the tenures %+v, and the chains %+v", m.manager.state.Moves(), m.tenures, m.diagnose())
	}
	for _, c := range m.counters {
		for _, o := range m.chains {
			calledOff := m.setbacks.begun && m.manager.state.Chains[o.id].Gone && m.tenureOf(o.id).Unborn // Its rows go with its copies (C9).
			if !calledOff && !m.tenureOf(o.id).Slots.Has(c.get.Slot()) && c.countIn(o.state) > 0 {
				m.fail(MovesEnd, "chain %d still has %s", o.id, c.key)
			}
		}
	}
	m.checkServed(Resumes, func(*counter) bool { return true })
}

func (m *moves) checkServed(check Check, promised func(*counter) bool) {
	since := m.now
	idle := func(c *counter) bool { return min(c.lastRead, c.lastWrite) <= since && promised(c) }
	if !m.runUntil(resumeWithin, func() bool { return !slices.ContainsFunc(m.counters, idle) }) {
		m.fail(check, "slot %d is not served, and the tenures are %+v", m.counters[slices.IndexFunc(m.counters, idle)].get.Slot(), m.tenures)
	}
}

// checkTheMoment takes the managers' majority and a node in the middle of a hand-over.
// That is mostly the source's tail or a member of the target, while the release is on its way.
func (m *moves) checkTheMoment() {
	m.reshape()
	frozen := func(o *oracle) bool { return m.tenureOf(o.id).Stage == view.Frozen }
	for end := m.now + resumeWithin; m.now < end && !slices.ContainsFunc(m.chains, frozen); {
		m.run(ms)
	}
	victim := m.byName[oneOf(m.world, m.chains[0].current.Members...).Node]
	if i := slices.IndexFunc(m.chains, frozen); i >= 0 && m.chance(0.7) {
		source := m.chains[i]
		for end := m.now + time.Second; m.now < end && frozen(source) && !slices.ContainsFunc(source.replicas, (*replica).hasPassedRelease); {
			m.run(m.shape.latency / 4)
		}
		victim = m.byName[source.current.Members[len(source.current.Members)-1].Node]
		if m.chance(0.4) {
			victim = m.byName[oneOf(m.world, m.chains[m.tenureOf(source.id).Move.To].current.Members...).Node]
		}
	} else {
		m.run(m.upTo(15 * m.shape.latency))
	}
	m.manager.loseMajority()
	m.tracef("%v dies", victim)
	victim.crash()
	m.run(100 * ms)
	m.longDead = victim
	m.checkServed(WholeServes, m.needsNoManager)
	m.checkReadsGoOn()
	m.longDead = nil
	victim.start()
	m.manager.elect()
}

// hasPassedRelease reports whether the replica is frozen, and a key that nobody writes is dirty (S4).
func (r *replica) hasPassedRelease() bool {
	_, clean := r.logic.Gate().Admit([][]byte{[]byte("unwritten")}, chain.JustNow)
	return !clean && r.logic.Proven() && r.logic.Tenure().Stage == view.Frozen
}

// heirOf returns the chain that has the counter's slot, or that can learn that the slot has been released to it. There may be none.
func (m *moves) heirOf(c *counter) *oracle {
	for _, o := range m.chains {
		t := m.tenureOf(o.id)
		released := t.Stage == view.Ready && slices.ContainsFunc(m.chains[t.Move.From].replicas, func(r *replica) bool {
			source := r.logic.Tenure()
			return source.StageOf(t.Move) == view.Released
		})
		if t.Slots.Has(c.get.Slot()) || released && t.Move.Slots.Has(c.get.Slot()) {
			return o
		}
	}
	return nil
}

func (m *moves) needsNoManager(c *counter) bool {
	heir := m.heirOf(c)
	return heir != nil && heir.needsNoManager()
}

// checkReadsGoOn sees that a member with a lease serves a clean key, though its chain may be unable to commit Acquire (S5),
// or to tell whether it has committed Release (S9). A key is clean unless an entry that the member has yet to apply writes it.
func (m *moves) checkReadsGoOn() {
	since := m.now
	unread := func(c *counter) bool {
		heir := m.heirOf(c)
		return c.lastRead <= since && heir != nil && slices.ContainsFunc(heir.replicas, func(r *replica) bool {
			ticket, clean := r.logic.Gate().Admit(c.get.Keys(), chain.JustNow)
			if !clean && r.hasPassedRelease() && m.hasLeaseholder(r.logic.Tenure().Move.To) {
				clean = !slices.ContainsFunc(r.log[r.stored().applied:], c.isWrittenBy)
			}
			return clean && r.logic.Gate().Confirm(r.time(), ticket)
		})
	}
	if !m.runUntil(resumeWithin, func() bool { return !slices.ContainsFunc(m.counters, unread) }) {
		m.fail(ReadsGoOn, "%s is not read, and the tenures are %+v", m.counters[slices.IndexFunc(m.counters, unread)].key, m.tenures)
	}
}

func (m *moves) hasLeaseholder(id view.ChainID) bool {
	return slices.ContainsFunc(m.chains[id].replicas, func(r *replica) bool { return r.logic.Proven() && r.logic.Status(r.time()).Lease })
}

// counter is a key that only rises. So each reply must be at least what any client had seen when its request was sent.
type counter struct {
	key                 string
	get, incr           *command.Request
	seen                int
	told                map[int]bool  // the replies to INCR
	lastRead, lastWrite time.Duration // when the newest that were answered had been sent
}

func (c *counter) countIn(state kv.Reader) int {
	return number(c.get.Read(state, nil, command.RESP2, nil))
}

func (c *counter) isWrittenBy(e kv.Entry) bool {
	for op := range e.Effects.Ops() {
		if slices.Equal(op.Key, c.get.Keys()[0]) {
			return true
		}
	}
	return false
}

func (c *counter) admitAt(r *replica) (chain.Ticket, bool) {
	ticket, ok := r.logic.Gate().Admit(c.get.Keys(), r.time())
	return ticket, ok && r.logic.Gate().Served().Has(c.get.Slot())
}

func (c *counter) isReadableAt(r *replica) bool {
	ticket, ok := c.admitAt(r)
	return ok && r.logic.Gate().Confirm(r.time(), ticket)
}

// keepAsking sends each request to every chain, as routers with maps of all ages would.
func (m *moves) keepAsking(c *counter) {
	request := oneOf(m.world, c.get, c.get, c.incr)
	for _, o := range m.chains {
		for _, r := range o.replicas {
			if request == c.incr && r.place() == 0 || request == c.get && m.chance(0.3) {
				q := &counting{counter: c, at: r, request: request}
				r.after(r.hop(), q.start)
			}
		}
	}
	m.after(m.upTo(2*m.shape.thinkTime), func() { m.keepAsking(c) })
}

// counting is one GET or INCR of a counter. It is a chain.Read or a chain.Write, and chain.Slotted.
type counting struct {
	*counter
	at           *replica
	request      *command.Request
	began        time.Duration
	least, count int
	// needsWord is the move whose target alone can let this read go ahead, if there is one (S9).
	needsWord *view.Move
}

func (q *counting) Slot() view.Slot     { return q.request.Slot() }
func (q *counting) Keys() [][]byte      { return q.request.Keys() }
func (q *counting) Arrived() chain.Time { return chain.JustNow }

func (q *counting) start() {
	q.began, q.least = q.at.now, q.seen
	if q.request.IsWrite() {
		q.least++
		q.at.logic.Write(q.at.time(), q)
	} else if ticket, ok := q.admitAt(q.at); ok {
		q.Ready(ticket, nil)
	} else {
		if t, nodes := q.at.logic.Tenure(), q.at.logic.View().Members; t.Move.Slots.Has(q.Slot()) && q.at.logic.ReleaseInDoubt() &&
			q.at.hasPassedRelease() && q.at.byName[nodes[len(nodes)-1].Node] == q.at.moves.longDead {
			q.needsWord = &t.Move
		}
		q.at.logic.Await(q.at.time(), q)
	}
	q.at.inspect()
}

func (q *counting) Execute(state kv.Reader, turn kv.Turn) kv.Batch {
	effects, reply := q.request.Execute(state, turn, command.RESP2, nil)
	q.count = number(reply)
	return effects
}

// Ready may be slow to read, so that the rows have been dropped by then.
func (q *counting) Ready(ticket chain.Ticket, err error) {
	if err != nil {
		return
	}
	if q.needsWord != nil && q.at.moves.vouched[*q.needsWord] < q.began && q.at.moves.longDead != nil {
		q.at.fail(OneOwner, "%v reads %s, and no member of the target has given its word since the read came", q.at, q.key)
	}
	q.at.after(q.at.upTo(oneOf(q.at.world, ms, ms, ms, time.Second)), func() {
		q.count = q.countIn(q.at.State())
		if q.at.logic.Gate().Confirm(q.at.time(), ticket) {
			q.Done(nil)
		}
	})
}

func (q *counting) Done(err error) {
	switch writes := q.request.IsWrite(); {
	case err != nil:
		return
	case q.count < q.least || writes && q.told[q.count]:
		q.at.fail(Linearizable, "%v shows %s at %d, where at least %d was due; a write: %t", q.at, q.key, q.count, q.least, writes)
	case writes:
		q.told[q.count], q.lastWrite = true, max(q.lastWrite, q.began)
	default:
		q.lastRead = max(q.lastRead, q.began)
	}
	q.at.world.after(0, func() { q.seen = max(q.seen, q.count) }) // once the oracle has seen this event
}
