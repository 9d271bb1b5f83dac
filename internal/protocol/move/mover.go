package move

import (
	"errors"
	"sync/atomic"
	"time"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/protocol/chain"
)

// Host is the world around one replica's Mover. Its methods may block. The node runs a mover's jobs
// on goroutines, and the simulator on coroutines, so both run the same code.
type Host interface {
	Map() *view.Map
	// View returns the newest that the node knows of a chain.
	View(view.ChainID) *view.View
	// NoteReleased has the node route a move's slots to its target, and KnowsReleased reports whether it does.
	NoteReleased(view.Move)
	KnowsReleased(view.Move) bool

	Now() chain.Time
	// Sleep returns false if the node is stopping.
	Sleep(time.Duration) bool
	// PaceIn returns when it is the turn of an entry with these rows, and PaceOut when a source may send them. Both return false if the node is stopping.
	PaceIn(rows kv.Batch) bool
	PaceOut(rows kv.Batch) bool
	// InTurn runs one step of a walk through the state. A node's movers take turns, and leave it time for its clients.
	InTurn(step func())

	// With runs an event of the replica. Peek is for one that leads to no message.
	With(func(*chain.Replica))
	Peek(func(*chain.Replica))
	// State opens the replica's applied state, and Applied returns its position.
	State() kv.Reading
	Applied() view.Position
	// KeepState writes the applied state out for an operator, and returns only once it is on disk.
	KeepState() error
	// Expect returns a function to be called once, which never blocks, and one that waits for that call's error.
	Expect() (done func(error), wait func() error)

	// Dial connects to a node, which answers with a Responder for that link.
	Dial(node string) (Link, error)
	// Canvass sends a request to all the nodes at once, and returns the first reply that suits, with its link.
	// If none comes soon, the link is nil.
	Canvass(nodes []string, request Request, suits func(Reply) bool) (Link, Reply)

	// TookOver tells of a move's end at its target: the bytes that were copied, and how long the slots' writes were held.
	TookOver(move view.Move, bytes int64, held time.Duration)
}

// Link is a connection to another node's Responder.
type Link interface {
	Ask(Request) (Reply, error)
	Close()
}

// Mover takes a replica's steps when they are due. It finds its work in the map and the chain's
// tenure, so a new head carries on. The target's head drives a copy, and the source's serves it.
type Mover struct {
	Host
	Chain view.ChainID
	Node  string
	// Sizes may be zero, for the usual ones.
	Sizes Sizes

	// These are for the head of a target.
	copied, began atomic.Int64
	keptFor       view.Move // the move whose forfeited rows it has set aside
	// These are for the head of a source. slowedUntil is 0 unless it holds writes back.
	slowedUntil atomic.Int64
	unreadable  atomic.Bool
}

// Job is work for a mover. After an error it will be due again.
type Job func() error

const (
	// Tick is how soon a mover that has failed, or had to wait, should look for a job again.
	Tick = 100 * time.Millisecond
	// longestFreeze is when a source gives up on a target that does not get ready. It is well within a write's patience.
	longestFreeze = 500 * time.Millisecond
)

var errStopping = errors.New("the node is stopping")

// AtRest reports whether no job can be due until the map or the tenure changes.
func (m *Mover) AtRest() bool {
	a, t := m.Map().Chain(m.Chain), m.tenure()
	return a.Gone || a.Move == nil && m.slowedUntil.Load() == 0 && t.Stage == view.Idle && !t.Leftover && (t.Settled >= a.Epoch || !m.View(m.Chain).Names(m.Node))
}

// DueStep returns what the replica should do as its chain's head, or nil.
func (m *Mover) DueStep() Job {
	latest := m.Map()
	a, t := latest.Chain(m.Chain), m.tenure()
	if t.HandedOver() { // The node may have restarted since.
		m.NoteReleased(t.Move)
	}
	switch members := m.View(m.Chain).Members; {
	case m.slowedTooLong():
		return func() error { m.stopSlowing(); return nil }
	case len(members) == 0 || members[0].Node != m.Node:
	case t.Stage != view.Ready && m.is(func(r *chain.Replica) bool { return r.Gate().FailingOver() }): // It can commit nothing.
	case t.Stage == view.Frozen:
		return func() error { return m.thawWhenOverdue(t) }
	case a.Move == nil && t.Settled < a.Epoch:
		slots, any := latest.SlotsOf(m.Chain)
		if !any {
			slots = view.NoSlots
		}
		return m.settling(a.Holding, slots)
	case a.Move != nil && (t.Settled > a.Epoch || t.Move == *a.Move && (t.HandedOver() || t.Stage == view.Cancelled)):
	case a.Cancel:
		return func() error { return m.cancel(*a.Move, t) }
	case a.Move != nil && a.Move.To == m.Chain:
		return func() error { return m.takeSlots(*a.Move) }
	case t.Leftover && t.Settled == a.Epoch && (a.Owed == view.Release{} || a.Owed.To == m.Chain) && latest.Chain(latest.ChainOf(t.Move.Slots.First)).Whole: // S8
		return func() error { _, err := m.dropLeftovers(t); return err }
	}
	return nil
}

// Progress returns how many bytes the latest copy to this head has got, and when it began.
func (m *Mover) Progress() (bytes int64, began chain.Time) {
	return m.copied.Load(), chain.Time(m.began.Load())
}

// Unreadable reports whether a copy from this head waits at rows that it cannot read.
func (m *Mover) Unreadable() bool { return m.unreadable.Load() }

func (m *Mover) tenure() (t view.Tenure) {
	m.Peek(func(r *chain.Replica) { t = r.Tenure() })
	return t
}

func (m *Mover) is(test func(*chain.Replica) bool) (is bool) {
	m.Peek(func(r *chain.Replica) { is = test(r) })
	return is
}

// cancel first takes slots that have been released to this chain, if it may. They would otherwise be closed until the managers end the move.
func (m *Mover) cancel(move view.Move, t view.Tenure) error {
	if t.StageOf(move) == view.Ready && m.learnOfRelease(move) {
		if _, err := m.take(Acquire(move, m.Applied())); err != errStepRefused {
			return err
		}
	}
	_, err := m.take(Cancel(move))
	return err
}

func (m *Mover) thawWhenOverdue(frozen view.Tenure) error {
	for due := m.Now() + m.Map().Timing().Transfer(longestFreeze); m.Now() < due; {
		if !m.Sleep(chain.TickEvery) || m.tenure() != frozen {
			return nil
		}
	}
	_, err := m.take(Thaw(frozen.Move, frozen.Freeze))
	return err
}

var errNotApplied = errors.New("the chain has gone on to another step, or is slow to apply this one")

// awaitApplied is for a step that has committed. A large entry before it may still be being applied aside.
func (m *Mover) awaitApplied(shows func(view.Tenure) bool) error {
	for due := m.Now() + m.Map().Timing().Patience(); !shows(m.tenure()); {
		if m.Now() > due || !m.Sleep(time.Millisecond) {
			return errNotApplied
		}
	}
	return nil
}

var errStepRefused = errors.New("the step does not apply to the chain as it is now, or a member's disk is nearly full")

// take has the head run a step, and returns the committed tenure that follows. It does so for errStepRefused too.
func (m *Mover) take(step Step) (view.Tenure, error) {
	w := m.newWrite(step)
	m.With(func(r *chain.Replica) { r.Write(m.Now(), w) })
	return w.outcome()
}

// submitPatiently starts a step whose failure would cost a copy all that it has done.
func (m *Mover) submitPatiently(step Step) *stepWrite {
	w := m.newWrite(step)
	m.With(func(r *chain.Replica) { r.Write(m.Now(), chain.PatientWrite{Write: w}) })
	return w
}

func (m *Mover) newWrite(step Step) *stepWrite {
	w := &stepWrite{step: step}
	w.done, w.wait = m.Expect()
	return w
}

// stepWrite is a chain.Write.
type stepWrite struct {
	step    Step
	after   view.Tenure
	applies bool
	done    func(error)
	wait    func() error
}

func (w *stepWrite) Execute(state kv.Reader, turn kv.Turn) (effects kv.Batch) {
	effects, w.after, w.applies = w.step.Execute(state, turn)
	return effects
}

func (w *stepWrite) Done(err error) { w.done(err) }

func (w *stepWrite) outcome() (view.Tenure, error) {
	if err := w.wait(); err != nil {
		return view.Tenure{}, err
	} else if !w.applies {
		return w.after, errStepRefused
	}
	return w.after, nil
}

// convoy is steps that the head runs in order, and that commit side by side. A step may apply though
// an earlier one has failed, so whatever relies on them all must wait for finish.
type convoy struct {
	mover    *Mover
	underWay []*stepWrite
	err      error
}

// maxUnderWay entries of the usual size stay well below what a head lets gather before it holds its clients' writes (W7).
const maxUnderWay = 64

// add does nothing once a step has failed.
func (c *convoy) add(step Step) {
	if c.await(maxUnderWay-1) == nil {
		c.underWay = append(c.underWay, c.mover.submitPatiently(step))
	}
}

// addPaced is add for a step that can wait its turn, and whose entry will have these rows.
func (c *convoy) addPaced(step Step, rows kv.Batch) {
	if c.err == nil && !c.mover.PaceIn(rows) {
		c.err = errStopping
	}
	c.add(step)
}

func (c *convoy) finish() error { return c.await(0) }

func (c *convoy) await(left int) error {
	for ; len(c.underWay) > left && c.err == nil; c.underWay = c.underWay[1:] {
		_, c.err = c.underWay[0].outcome()
	}
	return c.err
}
