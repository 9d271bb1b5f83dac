// Package courier finishes what a TRANSFER has begun, by rules T2 to T6 of docs/design/protocol.md.
// Package command says what each stage does to the state. This one makes the stages happen.
//
// A Queue decides what to deliver next, with no I/O, so the simulator runs it too. A Courier does the sending.
package courier

import (
	"math"
	"slices"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// window is how many transfers from one chain to another are under way at a time. Each
// destination has its own, so a chain that is down holds up only the transfers that go to it.
const window = 64

// maxAside is how many more may wait outside that window, for a sealed tag or for held goods. Each keeps a goroutine.
const maxAside = 4096

// Queue is what a head knows of its chain's outbox. It is only a cache: a new head starts
// with an empty one, and two that work at once do no harm. It is not safe for concurrent use.
type Queue struct {
	// ChainOf says which chain has a slot now. It only shares out the windows, so it may be wrong.
	ChainOf func(view.Slot) view.ChainID

	chain     view.ChainID
	districts int
	seen      command.Serial // the newest transfer that it has heard of
	lanes     []*lane        // one for each destination that has unsettled transfers
	// partial is set once damage may have hidden a transfer from it. The others go on, but none may raise a floor (T6).
	partial bool
	parking
}

// lane has the unsettled transfers to one chain in one district. Each list ascends.
type lane struct {
	to               view.ChainID
	district         command.District
	started, waiting []command.Serial
	parked           []command.Serial // see parking
	aside            []command.Serial // the started ones that take no place in the window
	// waitedUpTo is the newest transfer that has had its time to wait for a refund (T3). Those that
	// are queued together spend it together, or goods that stay held would cost each window that time again.
	waitedUpTo command.Serial
}

// Delivery is a transfer that is under way. It must be sent to whichever chain has Parcel.Away, until it is settled.
type Delivery struct {
	To     view.ChainID // as of when it was queued
	Number command.Serial
	Parcel command.Parcel
}

// NewQueue returns an empty queue for a chain of a cluster that was created with so many.
func NewQueue(id view.ChainID, districts int) *Queue {
	return &Queue{chain: id, districts: districts, ChainOf: func(slot view.Slot) view.ChainID { return view.EvenChain(slot, districts) }}
}

// Start learns of new transfers, and returns those that are to set out now.
// The state must be a committed one (T2), and no older than at the last call.
func (q *Queue) Start(state kv.Reader) (deliveries []Delivery) {
	last := command.LastSerial(state)
	if last > q.seen {
		listed := q.seen
		command.ScanOutbox(state, q.seen, func(number command.Serial, to view.Slot) bool {
			l := q.lane(q.ChainOf(to), to)
			l.waiting, listed = append(l.waiting, number), number
			return true
		})
		if q.seen = listed; !kv.IsDamaged(state) {
			q.seen = max(last, listed)
		}
	}
	q.unpark(state)
	for _, l := range q.lanes {
		for len(l.waiting) > 0 && len(l.started)-len(l.aside) < window {
			number := l.waiting[0]
			l.waiting = l.waiting[1:]
			parcel, unsettled := command.ParcelIn(state, number)
			if !unsettled { // An earlier head may have settled it.
				q.leave(number)
			} else if first, waits := parcel.Awaits(state); waits {
				q.park(l, number, first)
			} else {
				l.started = with(l.started, number)
				deliveries = append(deliveries, Delivery{l.to, number, parcel})
			}
		}
	}
	q.lanes = slices.DeleteFunc(q.lanes, func(l *lane) bool { return l.oldest() == noSerial })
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

func (q *Queue) laneOf(d Delivery) *lane { return q.lane(d.To, d.Parcel.Away()) }

func (q *Queue) lane(to view.ChainID, away view.Slot) *lane {
	district := command.DistrictOf(away, q.districts)
	i := slices.IndexFunc(q.lanes, func(l *lane) bool { return l.to == to && l.district == district })
	if i < 0 {
		i, q.lanes = len(q.lanes), append(q.lanes, &lane{to: to, district: district})
	}
	return q.lanes[i]
}

// Request returns what to send for a delivery that is not settled yet.
func (q *Queue) Request(d Delivery) [][]byte {
	floor := q.floor(d)
	if q.partial {
		floor = 0
	}
	return d.Parcel.Delivery(q.chain, floor)
}

// floor returns the oldest unsettled transfer on the delivery's route (T6). That may be for another chain, with whose inbox this one's may yet merge.
func (q *Queue) floor(d Delivery) command.Serial {
	own := q.laneOf(d)
	floor := noSerial
	for _, l := range q.lanes {
		if l.district == own.district {
			floor = min(floor, l.oldest())
		}
	}
	return floor
}

const noSerial = command.Serial(math.MaxUint64)

// oldest returns noSerial for an empty lane.
func (l *lane) oldest() command.Serial {
	oldest := noSerial
	for _, list := range [...][]command.Serial{l.started, l.waiting, l.parked} {
		if len(list) > 0 {
			oldest = min(oldest, list[0])
		}
	}
	return oldest
}

// IsBehind reports whether another Start may find more to do, even if no transfer comes or is settled.
func (q *Queue) IsBehind() bool { return len(q.left) > 0 }

// IsPatient reports whether a delivery that finds its goods held should wait for them.
func (q *Queue) IsPatient(d Delivery) bool {
	l := q.laneOf(d)
	return d.Number > l.waitedUpTo || has(l.aside, d.Number)
}

// StepAside frees a delivery's place in the window for good, and reports whether its lane had room for that.
func (q *Queue) StepAside(d Delivery) bool {
	l := q.laneOf(d)
	if len(l.aside) < maxAside && !has(l.aside, d.Number) {
		l.aside = with(l.aside, d.Number)
	}
	return has(l.aside, d.Number)
}

// IsCrowded reports whether other transfers are waiting for a delivery's place in the window.
func (q *Queue) IsCrowded(d Delivery) bool { return len(q.laneOf(d).waiting) > 0 }

// Newest returns the last transfer that it has heard of.
func (q *Queue) Newest() command.Serial { return q.seen }

// EndWait ends the patience of a delivery, and of those to the same chain up to a number.
func (q *Queue) EndWait(d Delivery, upTo command.Serial) {
	l := q.laneOf(d)
	l.waitedUpTo = max(l.waitedUpTo, upTo)
}

// Settled says that the delivery's settlement has committed. That may make room for Start.
func (q *Queue) Settled(d Delivery) {
	l := q.laneOf(d)
	l.started = without(l.started, d.Number)
	l.aside = without(l.aside, d.Number)
	q.leave(d.Number)
}

// Backlog returns how many transfers are unsettled, and the oldest of them, or 0.
func (q *Queue) Backlog() (count int, oldest command.Serial) {
	for _, l := range q.lanes {
		count += len(l.started) + len(l.waiting) + len(l.parked)
		if own := l.oldest(); own != noSerial && (oldest == 0 || own < oldest) {
			oldest = own
		}
	}
	return count, oldest
}
