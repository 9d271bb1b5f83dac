package duty

import (
	"bytes"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/protocol/chain"
)

// An entry deletes few keys at first, since that is the usual need and all that it books,
// and twice as many each time that it leaves some over.
const (
	firstBatch   = 8
	largestBatch = 128
)

// retryAfter is how long a key that cannot be read is left to be mended.
const retryAfter = time.Second

// expiry deletes keys and fields whose time is up (E3).
type expiry struct {
	// next is no later than the first alarm of the schedule that has not been passed over, and nil if there is none.
	// It tells without a lookup when there is work, and spares the store a walk over the alarms that have been deleted.
	next command.Alarm
	own  view.Position // of its newest entry, which next already allows for

	// passed is no later than the alarms of the keys that could not be read, or nil. The others do not wait for those (D1).
	passed  command.Alarm
	retryAt time.Duration // on the steady clock

	pacer    *Pacer
	batch    int
	booked   bool          // the pacer has given the batch a time
	startsAt time.Duration // on the steady clock
	began    time.Duration // when the latest batch did

	fetch    Fetch
	fetching bool          // the batch's dry run has been started
	fetched  atomic.Bool   // and has ended
	beyond   command.Alarm // if it met a damaged key, the place after the batch's first alarm
}

func newExpiry(pacer *Pacer, fetch Fetch) *expiry {
	return &expiry{next: command.FirstAlarm(), pacer: pacer, batch: firstBatch, fetch: fetch}
}

// Due stays true while a key is passed over, so that a write to it looks at its deadlines (E4).
func (e *expiry) Due(turn kv.Turn) bool { return e.passed != nil || e.nextIsDue(turn) }

func (e *expiry) nextIsDue(turn kv.Turn) bool {
	return e.next != nil && e.next.Time() <= turn.Earliest()
}

func (e *expiry) Execute(state kv.Reader, turn kv.Turn) kv.Batch {
	if !e.nextIsDue(turn) {
		if turn.Steady < e.retryAt || e.passed == nil {
			return nil
		}
		e.next, e.passed = earlier(e.next, e.passed), nil
	}
	if !e.booked {
		if e.batch > firstBatch { // The batch before it has left keys over, and has just been applied.
			e.pacer.noteBatch(turn.Steady - e.began)
		}
		e.booked, e.startsAt = true, e.pacer.book(turn.Steady, e.batch)
	}
	if turn.Steady < e.startsAt {
		return nil
	}
	if !e.fetching {
		e.began = turn.Steady
		e.startFetch(turn.Earliest())
	}
	if !e.fetched.Load() {
		return nil
	}
	if e.beyond != nil {
		e.avoidDamage(turn)
		return e.Execute(state, turn)
	}
	effects, next := command.Expire(state, turn.Earliest(), e.next, e.batch)
	e.next, e.booked, e.fetching = next, false, false
	if len(effects) > 0 {
		e.own = turn.Position
	}
	if e.nextIsDue(turn) {
		e.batch = min(2*e.batch, largestBatch)
	} else {
		e.batch = firstBatch
	}
	return effects
}

// avoidDamage goes on one key at a time, and passes over the one that cannot be read.
func (e *expiry) avoidDamage(turn kv.Turn) {
	if e.batch == 1 {
		e.passed, e.next, e.retryAt = earlier(e.passed, e.next), e.beyond, turn.Steady+retryAfter
	}
	e.batch, e.booked, e.fetching = 1, false, false
}

// earlier takes nil as later than any.
func earlier(a, b command.Alarm) command.Alarm {
	if a == nil || b != nil && bytes.Compare(b, a) < 0 {
		return b
	}
	return a
}

func (e *expiry) startFetch(now kv.Timestamp) {
	from, batch := e.next, e.batch
	e.fetching, e.beyond = true, nil
	e.fetched.Store(false)
	e.fetch(func(applied kv.Reader) {
		beyond := command.PlaceAfter(applied, from)
		if !kv.IsDamaged(applied) { // There is no way round damage in the schedule itself.
			if command.Expire(applied, now, from, batch); kv.IsDamaged(applied) {
				e.beyond = beyond
			}
		}
		e.fetched.Store(true)
	})
}

func (e *expiry) Logged(entry kv.Entry) {
	if entry.Position == e.own {
		return
	}
	for op := range entry.Effects.Ops() {
		if alarm := command.AlarmSetBy(op); alarm != nil {
			e.pacer.earn()
			if e.next == nil || bytes.Compare(alarm, e.next) < 0 {
				e.next = bytes.Clone(alarm)
			}
		}
	}
}

// A node's heads expire 10,000 keys a second between them, and up to 40,000 while batches are applied quickly,
// which shows that the members have time to spare. Each key is deleted on every replica.
const (
	timePerKey      = 100 * time.Microsecond
	leastTimePerKey = 25 * time.Microsecond
	// Between the two, about keysUnderWay are being deleted at any time.
	keysUnderWay = 512
)

// Pacer shares out the time that a node's heads spend on expiry. Each alarm that
// a client sets earns one more key, so a backlog cannot grow from steady traffic. The zero Pacer is ready.
type Pacer struct {
	mu         sync.Mutex
	bookedUpTo time.Duration
	saved      time.Duration // how much less than timePerKey a key takes at present
}

// book returns when the caller may delete so many keys. Callers take turns, in the order in which they booked.
func (p *Pacer) book(now time.Duration, keys int) (start time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	// An idle head gets its next turn at a tick, so it may use the time since the last one.
	start = max(p.bookedUpTo, now-chain.TickEvery)
	p.bookedUpTo = start + time.Duration(keys)*(timePerKey-p.saved)
	return start
}

// noteBatch takes the time from the start of a batch until its entry was applied.
func (p *Pacer) noteBatch(took time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	suits := min(max(took/keysUnderWay, leastTimePerKey), timePerKey)
	p.saved += (timePerKey - suits - p.saved) / 8
}

func (p *Pacer) earn() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.bookedUpTo -= timePerKey - p.saved
}
