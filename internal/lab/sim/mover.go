package sim

import (
	"errors"
	"time"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/protocol/chain"
	"github.com/tallow-arcade/picket/internal/protocol/move"
)

// mover is the move.Host of one replica. Steps must be safe however they come, so amid the faults it is worse
// than a node: it thaws at any moment, repeats a release late, and starts a job beside one that is still running.
type mover struct {
	*replica
	real                *move.Mover
	stepping, inquiring int // jobs under way
	lastRelease         move.Request
}

// release is one that a process has heard of.
type release struct {
	node *node
	life int
	move view.Move
}

var errNoAnswer = errors.New("no answer has come")

func (m *moves) moverOf(r *replica) *mover {
	if m.movers[r] == nil {
		host := &mover{replica: r}
		// The pieces are tiny, so that writes fall between them.
		host.real = &move.Mover{Host: host, Chain: r.oracle.id, Node: r.info.Name, Sizes: move.Sizes{ReplyBytes: oneOf(m.world, 300, 4000), EntryBytes: 512, EntryRows: 8}}
		m.movers[r] = host
	}
	return m.movers[r]
}

// work starts the jobs that are due.
func (m *mover) work() {
	wild := !m.nemesis.over
	if t := m.logic.Tenure(); wild && t.Stage == view.Frozen && m.chance(0.25) {
		m.intrude(move.Request{Ask: move.AskThaw, Move: t.Move, Freeze: t.Freeze})
	}
	if m.stepping == 0 || wild && m.chance(0.02) {
		m.startJob(&m.stepping, m.real.DueStep())
	}
	if m.inquiring == 0 {
		m.startJob(&m.inquiring, m.real.DueInquiry())
	}
}

func (m *mover) startJob(count *int, job move.Job) {
	if job != nil {
		*count++
		m.moves.tasks.start(func() {
			job()
			*count--
		})
	}
}

// meddle follows a source's answer. It repeats a release later and after the next freeze, and may undo a freeze.
func (m *mover) meddle(request move.Request, reply move.Reply) {
	switch {
	case request.Ask == move.AskRelease:
		m.lastRelease = request
		m.after(m.upTo(oneOf(m.world, 40*m.shape.latency, time.Second)), func() { m.intrude(request) })
	case reply.Froze && !m.nemesis.over && m.chance(0.25):
		m.after(m.upTo(10*m.shape.latency), func() { m.intrude(move.Request{Ask: move.AskThaw, Move: request.Move, Freeze: reply.Tenure.Freeze}) })
	case reply.Froze:
		m.intrude(m.lastRelease)
	}
}

// intrude has the replica answer a request for which nobody is waiting any more.
func (m *mover) intrude(request move.Request) {
	m.moves.tasks.start(func() { m.real.Respond(request.Move).Answer(request) })
}

func (m *mover) Map() *view.Map                  { return m.latest }
func (m *mover) View(id view.ChainID) *view.View { return m.newestView(id) }
func (m *mover) Now() chain.Time                 { return m.time() }
func (m *mover) InTurn(step func())              { step() }
func (m *mover) PaceOut(rows kv.Batch) bool      { return m.PaceIn(rows) }
func (m *mover) PaceIn(kv.Batch) bool            { return m.Sleep(m.upTo(m.shape.latency)) }
func (m *mover) Applied() view.Position          { return positionAt(m.log, m.stored().applied) }
func (m *mover) Peek(look func(*chain.Replica))  { look(m.logic) }

func (m *mover) TookOver(view.Move, int64, time.Duration) {}

func (m *mover) KeepState() error {
	m.SetAside(m.stored().entries[:m.stored().applied])
	return nil
}

func (m *mover) NoteReleased(order view.Move) {
	m.moves.releases[release{m.node, int(m.life), order}] = true
}

func (m *mover) KnowsReleased(order view.Move) bool {
	return m.moves.releases[release{m.node, int(m.life), order}]
}

func (m *mover) With(event func(*chain.Replica)) {
	if !m.moves.tasks.stopped {
		event(m.logic)
		m.inspect()
	}
}

func (m *mover) Sleep(d time.Duration) bool {
	done, wait := m.Expect()
	m.after(d, func() { done(nil) })
	return wait() == nil
}

// Expect heeds only the first call of done, so that a timeout can race an answer.
func (m *mover) Expect() (done func(error), wait func() error) {
	var outcome *error
	var resume func()
	done = func(err error) {
		if outcome == nil {
			outcome = &err
			if resume != nil {
				m.after(0, resume)
			}
		}
	}
	return done, func() error {
		if outcome == nil {
			m.moves.tasks.suspend(&resume)
		}
		return *outcome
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

// moveLink is both ends of a move.Link.
type moveLink struct {
	from, to  *mover
	node      *node
	responder *move.Responder
	// A responder hears of the link's end only between requests.
	answering, closed bool
}

func (m *mover) Dial(node string) (move.Link, error) {
	return &moveLink{from: m, node: m.byName[node]}, nil
}

func (m *mover) Canvass(nodes []string, request move.Request, suits func(move.Reply) bool) (first move.Link, reply move.Reply) {
	done, wait := m.Expect()
	left := len(nodes)
	for _, node := range nodes {
		link := &moveLink{from: m, node: m.byName[node]}
		link.send(request, func(r move.Reply, err error) {
			left--
			if first == nil && err == nil && suits(r) {
				first, reply = link, r
			}
			if first != nil || left == 0 {
				done(nil)
			}
		})
	}
	m.giveUpLater(done)
	wait()
	return first, reply
}

func (m *mover) giveUpLater(done func(error)) {
	m.after(200*ms+20*(m.shape.latency+m.shape.syncTime), func() { done(errNoAnswer) })
}

func (l *moveLink) Ask(request move.Request) (reply move.Reply, err error) {
	done, wait := l.from.Expect()
	l.send(request, func(r move.Reply, err error) {
		reply = r
		done(err)
	})
	l.from.giveUpLater(done)
	err = wait()
	return reply, err
}

func (l *moveLink) send(request move.Request, hear func(move.Reply, error)) {
	if l.to == nil {
		r := l.node.replica(request.Chain)
		if r == nil {
			return
		}
		l.to = l.from.moves.moverOf(r)
		l.responder = l.to.real.Respond(request.Move)
	}
	to := l.to
	l.from.tellOnce(to.replica, func() {
		to.moves.tasks.start(func() {
			l.answering = true
			reply, err := l.responder.Answer(request)
			to.moves.checkStanding(request.Move, reply)
			to.meddle(request, reply)
			to.tellOnce(l.from.replica, func() { hear(reply, err) })
			l.answering = false
			l.endIfClosed()
		})
	})
}

func (l *moveLink) Close() {
	if l.to != nil {
		l.from.tellOnce(l.to.replica, func() {
			l.closed = true
			l.to.moves.tasks.start(l.endIfClosed)
		})
	}
}

func (l *moveLink) endIfClosed() {
	if l.closed && !l.answering {
		l.responder.End()
	}
}
