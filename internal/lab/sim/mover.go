package sim

import (
	"slices"
	"time"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/kv"
	"github.com/tallow-arcade/picket/internal/move"
	"github.com/tallow-arcade/picket/internal/view"
)

// mover stands in for a node's, and takes the same steps of package move. No safety may rest on a mover, so this one is
// worse than the real one: it thaws at any moment, and an attempt that it has given up goes on beside the next.
type mover struct {
	*replica
	busyUntil time.Duration
}

func (m *mover) noteProgress() { m.busyUntil = m.now + 200*ms + 20*(m.shape.latency+m.shape.syncTime) }

// work starts what the map and the chain's tenure call for.
func (m *mover) work() {
	id := m.oracle.id
	a, t := m.latest.Chain(id), m.logic.Tenure()
	if t.Stage == view.Ready && m.place() >= 0 {
		m.learnOfRelease(t.Move)
	}
	switch {
	case m.place() != 0:
	case t.Stage == view.Frozen:
		if m.chance(0.25) {
			m.take(move.Thaw(t.Move, t.Freeze), nil)
		}
	case a.Move == nil && t.Settled < a.Epoch:
		slots, any := m.latest.SlotsOf(id)
		if !any {
			slots = view.NoSlots
		}
		m.take(move.Settle(a.Epoch, slots), nil)
	case a.Move != nil && (t.Settled > a.Epoch || t.Move == *a.Move && (t.HandedOver() || t.Stage == view.Cancelled)):
	case a.Cancel:
		m.take(move.Cancel(*a.Move), nil)
	case m.now < m.busyUntil:
	case a.Move != nil && a.Move.To == id:
		m.startCopy(*a.Move, t)
	case t.Leftover && t.Settled == a.Epoch && m.latest.Chain(m.latest.ChainOf(t.Move.Slots.First)).Whole:
		m.drop(t, move.Dropping{}, func(view.Tenure) {})
	}
}

// take calls then, unless that is nil, once the step has applied and committed.
func (r *replica) take(step move.Step, then func(view.Tenure)) {
	r.try(step, func(after view.Tenure, applied bool) {
		if applied && then != nil {
			then(after)
		}
	})
}

// try calls then with the committed tenure, whether or not the step applied.
func (r *replica) try(step move.Step, then func(view.Tenure, bool)) {
	r.logic.Write(r.time(), &stepWrite{at: r, step: step, then: then})
	r.inspect()
}

type stepWrite struct {
	at      *replica
	step    move.Step
	then    func(view.Tenure, bool)
	after   view.Tenure
	applies bool
}

func (w *stepWrite) Execute(state kv.Reader, turn kv.Turn) (effects kv.Batch) {
	effects, w.after, w.applies = w.step.Execute(state, turn)
	return effects
}

func (w *stepWrite) Done(err error) {
	if err == nil {
		w.at.after(0, func() { w.then(w.after, w.applies) })
	}
}

// tellOnce is a message on a connection between two processes. It may be late or lost, but never comes twice.
func (r *replica) tellOnce(to *replica, hear func()) {
	heard := false
	r.transmit(r.node, to.node, func() {
		if !heard && to.node.replica(to.oracle.id) == to {
			heard = true
			hear()
		}
	})
}

func (m *mover) drop(t view.Tenure, at move.Dropping, then func(view.Tenure)) {
	m.noteProgress()
	next := new(move.Dropping)
	m.take(move.Drop(t, at, next), func(t view.Tenure) {
		if next.Done {
			then(t)
		} else {
			m.drop(t, *next, then)
		}
	})
}

func (m *mover) learnOfRelease(order view.Move) {
	for _, source := range m.world.chains[order.From].replicas {
		m.tellOnce(source, func() {
			if t := source.logic.Tenure(); t.StageOf(order) == view.Released {
				source.tellOnce(m.replica, func() { m.acquire(order) })
			}
		})
	}
}

func (m *mover) acquire(order view.Move) {
	m.logic.HearReleased(m.time(), order)
	m.take(move.Acquire(order, positionAt(m.log, m.stored().applied)), nil)
}

// rangeCopy is one attempt at a move: both ends of a connection from the target's head to the source's.
type rangeCopy struct {
	target  *mover
	source  *replica
	order   view.Move
	portion command.Portion
	at      view.Tenure // the target's

	tapping bool
	changes kv.Batch
}

func (m *mover) startCopy(order view.Move, was view.Tenure) {
	m.noteProgress()
	source := m.byName[m.newestView(order.From).Members[0].Node].replica(order.From)
	if source == nil {
		return
	}
	c := &rangeCopy{target: m, source: source, order: order}
	c.portion = command.Portion{Slots: order.Slots, Chain: order.From, Districts: m.latest.Settings.ChainsAtInit()}
	begin := func() {
		m.take(move.Begin(order, was), func(t view.Tenure) { m.drop(t, move.Dropping{}, c.open) })
	}
	if was.StageOf(order) != view.Ready {
		begin()
		return
	}
	c.ask(func() {
		source.try(move.Thaw(order, was.Freeze), func(t view.Tenure, _ bool) {
			if t.StageOf(order) != view.Released {
				c.answer(begin)
			}
		})
	})
}

func (c *rangeCopy) ask(atSource func()) {
	c.target.noteProgress()
	c.target.tellOnce(c.source, atSource)
}

func (c *rangeCopy) answer(atTarget func()) { c.source.tellOnce(c.target.replica, atTarget) }

func (c *rangeCopy) open(t view.Tenure) {
	c.at = t
	c.ask(func() {
		c.tapping = c.source.logic.Tap(func(applied []kv.Entry) {
			c.tapping = applied != nil
			for _, e := range applied {
				c.changes = append(c.changes, c.portion.Filter(e.Effects)...)
			}
		})
		c.sendRows(nil)
	})
}

func (c *rangeCopy) takeChanges() (changes kv.Batch) {
	changes, c.changes = c.changes, nil
	return changes
}

// sendRows sends few at a time, so that writes fall between them.
func (c *rangeCopy) sendRows(from command.Bookmark) {
	if !c.tapping {
		return
	}
	rows, next := c.portion.Rows(c.source.State(), from, 64)
	rows = slices.Concat(c.takeChanges(), rows)
	c.answer(func() {
		c.target.take(move.Install(c.at, rows), func(view.Tenure) {
			if next == nil {
				c.ask(c.freeze)
			} else {
				c.ask(func() { c.sendRows(next) })
			}
		})
	})
}

func (c *rangeCopy) freeze() {
	c.source.take(move.Freeze(c.order), func(t view.Tenure) { c.sendLastChanges(t.Freeze) })
}

func (c *rangeCopy) sendLastChanges(freeze view.Position) {
	if !c.tapping {
		return
	}
	if c.source.stored().applied < freeze.Seq {
		c.source.after(ms, func() { c.sendLastChanges(freeze) })
		return
	}
	changes, keys := c.takeChanges(), new(int64)
	c.answer(func() {
		c.target.take(move.Ready(c.at, changes, freeze, keys), func(t view.Tenure) {
			c.at = t
			c.ask(func() { c.release(move.Release(c.order, freeze, *keys)) })
		})
	})
}

// release also repeats the step later, when the source may have frozen again.
func (c *rangeCopy) release(step move.Step) {
	c.source.after(c.source.upTo(40*c.source.shape.latency), func() { c.source.take(step, nil) })
	c.source.try(step, func(t view.Tenure, _ bool) {
		c.answer(func() {
			if t.StageOf(c.order) == view.Released {
				c.target.acquire(c.order)
			} else {
				c.ask(c.freeze)
			}
		})
	})
}
