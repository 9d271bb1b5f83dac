// Package transfer finishes what a TRANSFER has begun, by rules T2 to T6 of docs/protocol.md.
// Package command says what each stage does to the state. This one makes the stages happen.
//
// A Queue decides what to deliver next, with no I/O, so the simulator runs it too. A Courier does the sending.
package transfer

import (
	"slices"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/kv"
	"github.com/tallow-arcade/picket/internal/view"
)

// window is how many transfers from one chain to another are under way at a time. Each
// destination has its own, so a chain that is down holds up only the transfers that go to it.
const window = 64

// Queue is what a head knows of its chain's outbox. It is only a cache: a new head starts
// with an empty one, and two that work at once do no harm. It is not safe for concurrent use.
type Queue struct {
	chain  view.ChainID
	chains int
	seen   command.Serial // the newest transfer that it has heard of
	lanes  []*lane        // one for each destination that has unsettled transfers
	// partial is set once damage may have hidden a transfer from it. The others go on, but none may raise a floor (T6).
	partial bool
}

// lane has the unsettled transfers to one chain. Both lists ascend, and started is all below waiting.
type lane struct {
	to               view.ChainID
	started, waiting []command.Serial
	// waitedUpTo is the newest transfer that has had its time to wait for a refund (T3). Those that
	// are queued together spend it together, or goods that stay held would cost each window that time again.
	waitedUpTo command.Serial
}

// Delivery is a transfer that is under way. It must be sent until it is settled.
type Delivery struct {
	To     view.ChainID
	Number command.Serial
	Parcel command.Parcel
}

// NewQueue returns an empty queue for one of so many chains.
func NewQueue(id view.ChainID, chains int) *Queue { return &Queue{chain: id, chains: chains} }

// Start learns of new transfers, and returns those that are to set out now.
// The state must be a committed one (T2), and no older than at the last call.
func (q *Queue) Start(state kv.Reader) (deliveries []Delivery) {
	last := command.LastSerial(state)
	if last > q.seen {
		listed := q.seen
		command.ScanOutbox(state, q.seen, func(number command.Serial, to view.Slot) bool {
			l := q.lane(view.EvenChain(to, q.chains))
			l.waiting, listed = append(l.waiting, number), number
			return true
		})
		if q.seen = listed; !kv.IsDamaged(state) {
			q.seen = max(last, listed)
		}
	}
	for _, l := range q.lanes {
		for ; len(l.waiting) > 0 && len(l.started) < window; l.waiting = l.waiting[1:] {
			if parcel, unsettled := command.ParcelIn(state, l.waiting[0]); unsettled { // An earlier head may have settled it.
				l.started = append(l.started, l.waiting[0])
				deliveries = append(deliveries, Delivery{l.to, l.waiting[0], parcel})
			}
		}
	}
	q.lanes = slices.DeleteFunc(q.lanes, func(l *lane) bool { return len(l.started) == 0 })
	q.partial = q.partial || kv.IsDamaged(state)
	return deliveries
}

// PassDamage moves the queue past what has ended its listing of the outbox, and reports whether there was any.
// A damaged transfer does not show its number, so that takes a binary search for a place after which the listing goes on.
func (q *Queue) PassDamage(open func() kv.Reading) bool {
	state := open()
	bad, good := q.seen, command.LastSerial(state)
	err := state.Err()
	if state.Close(); err != nil || good <= bad || isReadable(open(), bad, 1) {
		return false
	}
	for step := command.Serial(1); good-bad > 1; step = min(2*step, good-bad) { // Near places come first, so as to pass few good ones.
		if after := bad + min(step, (good-bad)/2); isReadable(open(), after, 1) {
			good = after
		} else {
			bad = after
		}
	}
	q.seen, q.partial = good, true
	return true
}

// isReadable reports whether Start could list so many of the transfers after a number, and closes the state.
func isReadable(state kv.Reading, after command.Serial, most int) bool {
	defer state.Close()
	command.LastSerial(state)
	command.ScanOutbox(state, after, func(command.Serial, view.Slot) bool { most--; return most > 0 })
	return state.Err() == nil
}

func (q *Queue) lane(to view.ChainID) *lane {
	i := slices.IndexFunc(q.lanes, func(l *lane) bool { return l.to == to })
	if i < 0 {
		i, q.lanes = len(q.lanes), append(q.lanes, &lane{to: to})
	}
	return q.lanes[i]
}

// Request returns what to send for a delivery that is not settled yet.
func (q *Queue) Request(d Delivery) [][]byte {
	floor := q.lane(d.To).started[0] // T6
	if q.partial {
		floor = 0
	}
	return d.Parcel.Delivery(q.chain, floor)
}

// IsPatient reports whether a delivery that finds its goods held should wait for them.
func (q *Queue) IsPatient(d Delivery) bool { return d.Number > q.lane(d.To).waitedUpTo }

// IsCrowded reports whether other transfers are waiting for a delivery's place in the window.
func (q *Queue) IsCrowded(d Delivery) bool { return len(q.lane(d.To).waiting) > 0 }

// Newest returns the last transfer that it has heard of.
func (q *Queue) Newest() command.Serial { return q.seen }

// EndWait ends the patience of a delivery, and of those to the same chain up to a number.
func (q *Queue) EndWait(d Delivery, upTo command.Serial) {
	l := q.lane(d.To)
	l.waitedUpTo = max(l.waitedUpTo, upTo)
}

// Settled says that the delivery's settlement has committed. That may make room for Start.
func (q *Queue) Settled(d Delivery) {
	l := q.lane(d.To)
	l.started = slices.DeleteFunc(l.started, func(number command.Serial) bool { return number == d.Number })
}

// Backlog returns how many transfers are unsettled, and the oldest of them, or 0.
func (q *Queue) Backlog() (count int, oldest command.Serial) {
	for _, l := range q.lanes {
		count += len(l.started) + len(l.waiting)
		if len(l.started) > 0 && (oldest == 0 || l.started[0] < oldest) {
			oldest = l.started[0]
		}
	}
	return count, oldest
}
