// Package lanes is the simulator's story of pipelines (P1 to P5). Package lane runs as it is shipped. Around it are models:
// a chain that is one list of writes, nodes that forward to each other with stale views, and clients that retry as stock libraries do.
//
// All that is under way waits in queues, and each step takes the front of one at random. So any part of a pipeline
// may arrive any time after the one before it, which is what a node cannot tell from a new request.
package lanes

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/tallow-arcade/picket/internal/protocol/chain"
	"github.com/tallow-arcade/picket/internal/server/lane"
)

const (
	nodes, clients, pipelinesEach = 3, 2, 8
	mostSteps                     = 50_000
)

// queue holds events that happen in order.
type queue struct{ events []func() }

type world struct {
	random *rand.Rand
	trace  func(format string, args ...any)
	// stormy says that requests fail. Otherwise heads only move, and replies outgrow their room, which no client may notice.
	stormy bool
	// busyNodes says that clients set deadlines, and that writes miss them.
	busyNodes bool
	steps     int
	stops     int      // of nodes
	busy      []*queue // those that are not empty

	log       []*command
	committed int
	owed      queue // the head's replies, which wait for a commit
	cutting   bool  // The owed replies are being given up, since their entries are cut.
	head      *node

	nodes []*node
	conns []*conn
	links []*link
}

// Play runs the story of one seed, and returns what went wrong in it.
func Play(seed uint64, trace func(format string, args ...any)) error {
	w := &world{random: rand.New(rand.NewPCG(seed, 0)), trace: trace, stormy: seed%2 == 0, busyNodes: seed%8 == 2}
	for i := range nodes {
		w.nodes = append(w.nodes, &node{name: string(rune('a' + i)), member: true, process: new(process)})
	}
	w.head = w.nodes[0]
	for _, n := range w.nodes {
		n.knownHead = w.head
	}
	var all []*client
	for id := range uint64(clients) {
		all = append(all, w.newClient(id))
	}
	for len(w.busy) > 0 {
		w.step()
		if w.oneIn(12) {
			w.disturb()
		}
	}
	for _, c := range all {
		if err := c.check(); err != nil {
			return fmt.Errorf("client %d: %w", c.id, err)
		}
	}
	return nil
}

func (w *world) oneIn(n int) bool { return w.random.IntN(n) == 0 }
func (w *world) fails() bool      { return w.stormy && w.oneIn(12) }
func (w *world) anyNode() *node   { return w.nodes[w.random.IntN(nodes)] }

// countStep must come in each loop that broken rules could keep going.
func (w *world) countStep() {
	w.steps++
	if w.steps > mostSteps {
		panic("the requests go round for ever")
	}
}

func (w *world) post(q *queue, event func()) {
	if len(q.events) == 0 {
		w.busy = append(w.busy, q)
	}
	q.events = append(q.events, event)
}

// step favours the queues that have filled last, so that the others are sometimes held up for long.
func (w *world) step() {
	w.runNext(w.busy[max(w.random.IntN(len(w.busy)), w.random.IntN(len(w.busy)))])
}

func (w *world) runNext(q *queue) {
	w.countStep()
	event := q.events[0]
	q.events = q.events[1:]
	if len(q.events) == 0 {
		w.busy = slices.DeleteFunc(w.busy, func(other *queue) bool { return other == q })
	}
	event()
}

func (w *world) disturb() {
	switch n := w.anyNode(); w.random.IntN(7) {
	case 0:
		w.moveHead(n)
	case 1, 2:
		n.knownHead = w.head
	case 3:
		n.member = n == w.head || !n.member
		w.trace("%s is a member: %v", n.name, n.member)
	case 4:
		if w.stormy && len(w.links) > 0 {
			w.links[w.random.IntN(len(w.links))].cut()
		}
	case 5:
		if w.stormy {
			w.conns[w.random.IntN(len(w.conns))].runOutOfTime()
		}
	case 6:
		w.stopOrStart(n)
	}
}

// stopOrStart has a node leave its chain and begin to stop, or starts it again.
// The old process still gets what is on its way to it, and goes by what the new one knows.
func (w *world) stopOrStart(n *node) {
	if n.process.stopping {
		w.trace("%s starts again", n.name)
		n.process = new(process)
	} else if n != w.head {
		w.trace("%s is stopping", n.name)
		n.process.stopping, n.member, n.knownHead = true, false, w.head
		w.stops++
	}
}

// moveHead starts a view, which keeps the entries that have not committed, or cuts them.
func (w *world) moveHead(n *node) {
	if n.process.stopping {
		return
	}
	w.cutting = w.oneIn(2)
	w.trace("%s becomes the head; cutting: %v", n.name, w.cutting)
	for len(w.owed.events) > 0 {
		w.runNext(&w.owed)
	}
	w.log, w.cutting = w.log[:w.committed], false
	w.head.knownHead = n
	w.head, n.knownHead, n.member = n, n, true
}

// process is one run of a node.
type process struct{ stopping bool }

type node struct {
	name      string
	process   *process
	member    bool
	knownHead *node
	shown     int   // how much of the log its reads have shown
	held      queue // the calls that it has yet to run as the head
}

// execute is a call's turn at a node that was taken for the head.
func (w *world) execute(n *node, c *call) {
	switch {
	case n != w.head:
		c.report(lane.Outcome{State: lane.Elsewhere, Err: chain.ErrElsewhere})
		return
	case w.fails():
		c.report(lane.Refusal(chain.ErrStalled))
		return
	}
	outcome := lane.Outcome{State: lane.Done}
	if c.Fenced() || w.oneIn(15) { // Its reply outgrows its room.
		outcome.State = lane.Again
	}
	c.Fence(outcome.State)
	logged := outcome.State == lane.Done && c.Writes
	if logged {
		w.log = append(w.log, c.command)
	}
	restsOn := len(w.log)
	w.post(&w.owed, func() {
		if w.cutting && restsOn > w.committed {
			c.report(lane.Outcome{State: lane.Elsewhere, Err: chain.ErrElsewhere})
			return
		}
		w.committed, c.seen = max(w.committed, restsOn), restsOn
		if failed := w.fails(); failed && logged {
			outcome = lane.Outcome{State: lane.InDoubt, Err: chain.ErrInDoubt}
		} else if failed {
			outcome = lane.Refusal(chain.ErrNoLease)
		}
		c.report(outcome)
	})
}

// admit lets a local read show what has committed by now, or anything newer.
func (w *world) admit(n *node, c *call) {
	c.seen = w.committed
	outcome := lane.Outcome{State: lane.Admitted}
	if !n.member {
		outcome = lane.Outcome{State: lane.Elsewhere, Err: chain.ErrElsewhere}
	} else if w.fails() {
		outcome = lane.Refusal(chain.ErrMemberMissing)
	}
	w.post(new(queue), func() { c.report(outcome) })
}

// read returns the oldest state that an admitted read may show, or the newest.
func (w *world) read(n *node, c *call) int {
	n.shown = max(n.shown, c.seen)
	if w.oneIn(2) {
		n.shown = w.committed
	}
	return n.shown
}
