package node

import (
	"time"

	"github.com/tallow-arcade/picket/internal/pace"
)

// rounds batches a node's writes, on the disk and on the links together.
//
// A sync or a packet costs far more in system calls and wake-ups than the entries that it carries.
// So on a busy node, entries and durable marks wait in the links' queues, and the log's goroutine
// works in rounds:
//
//	send the entries ─► sync them ─► send the marks ─► sleep
//
// It wakes once for all the writes of a round, and so does each neighbour for each send. On a quiet
// node nothing is held back, and the log syncs as soon as it has an entry. A pace.Governor chooses.
type rounds struct {
	period time.Duration // or 0, for no rounds
	// hold sends what the links have held back, and says whether they are to hold back more.
	hold func(bool)
	// unsynced reports whether the log has entries to sync, and so will call afterSync again.
	unsynced func() bool
	// overdue is running whenever the links hold anything back, so that they never wait long for a slow disk.
	overdue *time.Timer

	governor pace.Governor
	began    time.Time
}

func newRounds(period time.Duration, hold func(bool), unsynced func() bool) *rounds {
	r := &rounds{period: period, hold: hold, unsynced: unsynced}
	r.overdue = time.AfterFunc(time.Hour, r.send)
	r.overdue.Stop()
	return r
}

// afterSync ends one round and begins the next. The log's goroutine calls it, and syncs again when it returns.
func (r *rounds) afterSync(entries int) {
	busy := r.period > 0 && r.governor.Observe(time.Now(), entries)
	if !busy {
		r.overdue.Stop()
		r.hold(false)
		return
	}
	r.hold(true)
	r.overdue.Reset(2 * r.period)
	time.Sleep(r.period - time.Since(r.began))
	r.began = time.Now()
	r.send()
}

// send flushes the links. They hold back what follows only if a sync is to come, which will send it.
func (r *rounds) send() {
	more := r.unsynced()
	if r.hold(more); more {
		r.overdue.Reset(r.period)
	}
}
