package chain_test

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/protocol/chain"
	"github.com/tallow-arcade/picket/internal/protocol/move"
)

// TestSlotsMoveToAndFro has two chains of real replicas pass a counter back and forth (S1 to S8). The seed orders all messages,
// syncs and applies. Steps come late and twice, clients ask any member of either chain, views change, and chains restart.
func TestSlotsMoveToAndFro(t *testing.T) {
	var done, calledOff int
	for seed := range uint64(200) {
		m := newMoving(t, seed)
		for range 12_000 {
			m.act()
		}
		done, calledOff = done+m.done, calledOff+m.calledOff
	}
	if t.Log(done, "moves were done, and", calledOff, "called off"); done < 200 || calledOff < 200 {
		t.Error("that is too few")
	}
}

type moving struct {
	*testing.T
	*rand.Rand
	seed   uint64
	chains [2]*world

	// The manager's record.
	owner view.ChainID
	epoch view.Epoch
	move  *view.Move

	// said has all that a mover could do on the strength of what has committed. The latest are done most often.
	said []func()

	acked           int
	replies         map[int]bool
	done, calledOff int
}

var movingSlots = view.EvenSlots(1, 2)

const movingKey = "a"

func newMoving(t *testing.T, seed uint64) *moving {
	m := &moving{T: t, Rand: rand.New(rand.NewPCG(seed, 0)), seed: seed, owner: 1, replies: map[int]bool{}}
	for id := range m.chains {
		w := &world{id: view.ChainID(id), settings: view.DefaultSettings()}
		w.settings.Chains, w.settings.Replicas, w.settings.Created = 2, 3, time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
		w.issue([]string{"provisional", "a", "b", "c"})
		w.wait(w.settings.Lease)
		w.issue([]string{"a", "b", "c"})
		w.settle()
		m.chains[id] = w
	}
	return m
}

func (m *moving) act() {
	w := m.chains[m.IntN(2)]
	switch lot := m.IntN(2000); {
	case lot < 1640:
		m.deliver(w)
	case lot < 1800:
		m.ask(w.nodes[m.IntN(3)], "GET")
	case lot < 1830:
		m.ask(w.head(), "INCR")
	case lot < 1890 && len(m.said) > 0:
		m.said[max(len(m.said)-1-int(m.ExpFloat64()*2), 0)]()
	case lot < 1900:
		m.order()
	case lot < 1930: // One member falls behind, or none does.
		w.holds = []hold{{to: string(rune('a' + m.IntN(8))), what: []string{"apply", "commit"}[m.IntN(2)]}}
	case lot < 1998:
		w.now += chain.TickEvery
		for _, n := range w.nodes {
			n.tickClock()
			n.Tick(w.now)
		}
	case lot < 1999 && w.head().Report(w.now).Opened == w.newest.Number:
		names := w.newest.Nodes()
		w.issue([]string{names[1], names[2], names[0] + "+"})
	case m.IntN(3) == 0:
		m.restart(w)
	}
}

func (w *world) head() *node { return w.node(w.newest.Members[0].Node) }

// deliver keeps the order of each link, and of each kind of work on a node.
func (m *moving) deliver(w *world) {
	if len(w.pending) == 0 {
		return
	}
	drawn := w.pending[m.IntN(len(w.pending))]
	i := slices.IndexFunc(w.pending, func(s step) bool {
		return s.hold == drawn.hold || s.from != s.to && s.from == drawn.from && s.to == drawn.to
	})
	next := w.pending[i]
	if slices.ContainsFunc(w.holds, func(h hold) bool { return h.covers(next.hold) }) || next.what == "slow client" && m.IntN(100) > 0 {
		return
	}
	w.pending = slices.Delete(w.pending, i, i+1)
	next.do()
}

// restart is C3. A chain that neither has the slots nor is getting them may have old disks, since it can lose none of their writes.
func (m *moving) restart(w *world) {
	w.holds = nil
	w.wait(w.settings.Lease)
	log := w.head().log
	if m.move == nil && w.id != m.owner {
		log = log[:2+m.IntN(len(log)-1)]
	}
	for _, n := range w.nodes {
		n.startFrom(slices.Clone(log))
	}
	w.restart = view.Restart{Epoch: m.epoch, Sure: m.slotsOf(w.id)}
	if m.move != nil {
		w.restart.Sure = w.restart.Sure.Without(movingSlots)
	}
	w.issue([]string{"a", "b", "c"})
	w.wait(2 * w.settings.Lease)
}

func (m *moving) slotsOf(id view.ChainID) view.Range {
	slots := view.EvenSlots(id, 2).Without(movingSlots)
	if id == m.owner {
		return slots.Join(movingSlots)
	}
	return slots
}

// order takes the manager's next step, or that of a mover which follows the map.
func (m *moving) order() {
	if m.move != nil {
		m.drive(*m.move)
		return
	}
	tidy := true
	for _, w := range m.chains {
		if t := w.head().Tenure(); t.Settled < m.epoch || t.Leftover {
			tidy = false
			settle := move.Settle(m.epoch, m.slotsOf(w.id), view.Release{}, view.Position{})
			m.say(func() { m.take(w.id, settle, func(view.Tenure) {}) })
			if t.Leftover {
				m.drop(w.id, t, func(view.Tenure) {})
			}
		}
	}
	if tidy {
		m.epoch++
		m.move = &view.Move{Epoch: m.epoch, From: m.owner, To: 1 - m.owner, Slots: movingSlots}
	}
}

func (m *moving) drive(order view.Move) {
	begin := func(was view.Tenure) {
		m.take(order.To, move.Begin(order, was), func(t view.Tenure) {
			m.drop(order.To, t, func(t view.Tenure) { m.say(func() { m.freeze(order, t) }) })
		})
	}
	target := m.chains[order.To]
	switch t := target.head().Tenure(); {
	case t.StageOf(order) == view.Acquired:
		m.owner, m.epoch, m.move = order.To, m.epoch+1, nil
		m.done++
	case t.StageOf(order) == view.Cancelled:
		m.epoch, m.move = m.epoch+1, nil
		m.calledOff++
	case m.IntN(12) == 0 || max(m.chains[0].restart.Epoch, m.chains[1].restart.Epoch) == order.Epoch:
		m.say(func() { m.take(order.To, move.Cancel(order), func(view.Tenure) {}) })
	case t.StageOf(order) == view.Idle, t.Stage == view.Copying && m.IntN(4) == 0:
		begin(t)
	case t.Stage == view.Ready:
		m.freeze(order, t)
	}
}

func (m *moving) freeze(order view.Move, was view.Tenure) {
	var rows kv.Batch
	step := func(t *view.Tenure, state kv.Reader, turn kv.Turn) (kv.Batch, bool) {
		rows, _ = command.Portion{Slots: order.Slots, Chain: order.From, Districts: 2}.Rows(state, nil, 1<<20)
		return move.Freeze(order)(t, state, turn)
	}
	m.take(order.From, step, func(frozen view.Tenure) {
		m.said = append(m.said, func() { m.take(order.From, move.Thaw(order, frozen.Freeze), func(view.Tenure) {}) })
		m.take(order.To, move.Ready(was, rows, frozen.Freeze, new(int64)), func(view.Tenure) {
			m.say(func() {
				m.take(order.From, move.Release(order, frozen.Freeze, 1), func(view.Tenure) { m.released(order) })
			})
		})
	})
}

func (m *moving) released(order view.Move) {
	target := m.chains[order.To]
	m.say(func() { target.nodes[m.IntN(3)].HearReleased(target.now, order) })
	m.said = append(m.said, func() { m.take(order.To, move.Acquire(order, view.Position{}), func(view.Tenure) {}) })
}

func (m *moving) drop(id view.ChainID, t view.Tenure, then func(view.Tenure)) {
	state := m.chains[id].head().state
	closed := command.ClosedRanges(state)
	if applied, _ := kv.TenureOf(state); applied != t || len(closed) == 0 {
		m.take(id, move.Tidy(t), then)
		return
	}
	all, _ := command.LeftoversOf(state, closed[0], nil)
	m.take(id, move.Drop(t, command.ClosedKeys(state, all.Slots), all), func(view.Tenure) {
		m.take(id, move.Dropped(t, all.Slots), func(view.Tenure) {})
		m.take(id, move.Tidy(t), then)
	})
}

func (m *moving) say(do func()) {
	m.said = append(m.said, do)
	do()
}

// take calls then once the step has applied and committed.
func (m *moving) take(id view.ChainID, s move.Step, then func(view.Tenure)) {
	head := m.chains[id].head()
	head.Write(head.now, &stepWrite{step: s, at: head, then: then})
}

type stepWrite struct {
	step    move.Step
	at      *node
	then    func(view.Tenure)
	after   view.Tenure
	applies bool
}

func (w *stepWrite) Execute(state kv.Reader, turn kv.Turn) (effects kv.Batch) {
	effects, w.after, w.applies = w.step.Execute(state, turn)
	return effects
}

func (w *stepWrite) Done(err error) {
	if err == nil && w.applies {
		w.at.later("mover", func() { w.then(w.after) })
	}
}

// counting is a client's GET or INCR of the counter.
type counting struct {
	request
	m     *moving
	least int
}

func (m *moving) ask(n *node, name string) {
	c := &counting{request: request{at: n}, m: m, least: m.acked}
	if err := c.Parse([][]byte{[]byte(name), []byte(movingKey)}); err != nil {
		m.Fatal(err)
	}
	if c.IsWrite() {
		c.least++
		n.Write(n.now, c)
	} else if ticket, ok := n.Gate().Admit(c.Keys(), chain.JustNow); ok && n.Gate().Served().Has(c.Slot()) {
		c.Ready(ticket, nil)
	} else {
		n.Await(n.now, c)
	}
}

func (c *counting) Ready(ticket chain.Ticket, err error) {
	if err != nil {
		return
	}
	c.at.later([]string{"slow client", "client"}[min(c.m.IntN(30), 1)], func() {
		if c.reply = c.Read(c.at.state, c, command.RESP2, nil); c.at.Gate().Confirm(c.at.now, ticket) {
			c.Done(nil)
		}
	})
}

func (c *counting) Done(err error) {
	if err != nil {
		return
	}
	words := bytes.Fields(c.reply)
	count, _ := strconv.Atoi(string(bytes.TrimPrefix(words[len(words)-1], []byte(":"))))
	if count < c.least || c.IsWrite() && c.m.replies[count] {
		c.m.Fatalf("seed %d: %s of chain %d answers %q, after %d", c.m.seed, c.at.name, c.at.id, c.reply, c.least)
	}
	c.m.acked, c.m.replies[count] = max(c.m.acked, count), c.m.replies[count] || c.IsWrite()
}
