package node

import (
	"runtime"
	"time"

	"github.com/tallow-arcade/picket/internal/sys/pace"
)

// rounds batches a node's writes, on the disk and on the links together.
//
// A sync or a packet costs far more in system calls and wake-ups than the entries that it carries.
// So on a busy node, entries and durable marks wait in the links' queues, and the log's goroutine
// works in rounds, of which every other one has a group commit:
//
//	send the entries ─► sync them ─► send the marks ─► sleep ─► send both ─► sleep
//
// A group commit takes two syncs (D4), so that makes one for each round. A write waits for the links at each hop, but
// for the disks only once, which is why they can take the longer turn. With so many entries that the syncs hardly
// count, every round has a group commit.
//
// On a quiet node nothing is held back, and the log syncs as soon as it has an entry. A pace.Governor chooses.
type rounds struct {
	period time.Duration // or 0, for no rounds
	// hold sends what the links have held back, and says whether they are to hold back more.
	hold func(bool)
	// unsynced reports whether the log has entries to sync, and so will call afterSync again.
	unsynced func() bool
	// overdue runs during a group commit, so that the links never wait long for a slow disk.
	overdue *time.Timer

	governor pace.Governor
	began    time.Time // the last group commit
	spanned  int       // how many rounds its entries had gathered for
}

// manyEntries in a round bring the cost of a group commit below a tenth of their own.
const manyEntries = 200

func newRounds(period time.Duration, hold func(bool), unsynced func() bool) *rounds {
	r := &rounds{period: period, hold: hold, unsynced: unsynced}
	r.overdue = time.AfterFunc(time.Hour, r.send)
	r.overdue.Stop()
	return r
}

// afterSync returns when the next group commit is due. The log's goroutine calls it after each.
func (r *rounds) afterSync(entries int) {
	r.overdue.Stop()
	busy := r.period > 0 && r.governor.Observe(time.Now(), entries)
	r.hold(busy)
	if !busy {
		return
	}
	if entries >= manyEntries*r.spanned {
		r.spanned = 1
	} else {
		r.spanned = 2
		if rest := r.period - time.Since(r.began)/2; 2*rest > r.period { // After a slow sync, the next send is soon enough.
			time.Sleep(rest)
			r.hold(true)
		}
	}
	time.Sleep(time.Duration(r.spanned)*r.period - time.Since(r.began))
	// A goroutine that a timer wakes inherits an old time slice. Go's monitor thread would then take its processor away
	// during the sync, and go on to poll every 20 µs. Yielding starts a new slice (journal/write-path.md).
	runtime.Gosched()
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
