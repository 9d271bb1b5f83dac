package pipeline

import (
	"cmp"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/server/resp"
	"github.com/tallow-arcade/picket/internal/sys/wait"
)

// Store is what streamed reads and disk readers need of the node's store.
type Store interface {
	Pinned() kv.Pinned
	NewSpool() (kv.Spool, error)
	// WatchDiskWaits has began called whenever a read is about to wait for the disk, and returns a count of those that do.
	WatchDiskWaits(began func()) (waiting func() int)
}

const (
	spoolerRound = 100 * time.Millisecond
	// Most streams have ended by the time that the spooler first looks at them.
	firstLook = 250 * time.Millisecond
	// maxKept is above the streams' parts of the budget. Only an EXEC can pass them, by a command after its first piece.
	maxKept = 128 << 20
	// manyFiles are worth a spool, even on an empty disk.
	manyFiles = 256 << 20
)

var errNoRoomToSpool = errors.New("the disk has no room for the rest of it")

// spooler keeps clients from deciding how long the store's old states stay open. When those cost too much, it makes
// the rest of the oldest stream's reply at the disk's pace, into a spool. A client is cut off only if that has no room.
type spooler struct {
	store  Store
	budget *resp.Budget
	logger *slog.Logger

	mu       sync.Mutex
	streams  []*stream // oldest first
	watching bool
	running  sync.WaitGroup

	bars [3]bar // for the parts of the budget that streams use
}

// bar keeps new streams out of a part of the budget.
type bar struct {
	part       *wait.Semaphore // nil while it is open
	waitedFrom time.Time       // zero while no stream waits at it
}

// add takes a stream whose first piece has been sent.
func (sp *spooler) add(s *stream) {
	sp.mu.Lock()
	defer sp.mu.Unlock()
	sp.streams = append(sp.streams, s)
	if !sp.watching && sp.store != nil {
		sp.watching = true
		sp.running.Go(sp.watch)
	}
}

// remove closes a stream. It does not wait, for a piece that is being made or for the disk.
func (sp *spooler) remove(s *stream) {
	sp.mu.Lock()
	defer sp.mu.Unlock()
	sp.streams = slices.DeleteFunc(sp.streams, func(other *stream) bool { return other == s })
	sp.running.Go(s.close)
}

// watch runs for as long as there are streams.
func (sp *spooler) watch() {
	for streams := sp.list(); len(streams) > 0; streams = sp.list() {
		if !sp.relieve(streams) {
			time.Sleep(spoolerRound)
		}
	}
}

func (sp *spooler) list() []*stream {
	sp.mu.Lock()
	defer sp.mu.Unlock()
	if len(sp.streams) == 0 {
		sp.watching = false
		sp.bar(nil)
	}
	return slices.Clone(sp.streams)
}

// relieve spools or cuts off at most one stream, since that may be all that it takes. It reports whether it has.
func (sp *spooler) relieve(streams []*stream) bool {
	if time.Since(streams[0].openedAt) < firstLook {
		sp.bar(nil)
		return false
	}
	pinned := sp.store.Pinned()
	largest := slices.MaxFunc(streams, func(a, b *stream) int { return cmp.Compare(a.spooled.Load(), b.spooled.Load()) })
	if pinned.Spooled > 2*pinned.Room && largest.spooled.Load() > 0 { // The disk has filled since, and writes come first.
		sp.cutOff(largest, errNoRoomToSpool)
		return true
	}
	streams = slices.DeleteFunc(streams, func(s *stream) bool { return s.ended.Load() || time.Since(s.openedAt) < firstLook })
	var kept int64
	for _, s := range streams {
		kept += s.kept.Load()
	}
	if pinned.MuchMemory || kept > maxKept {
		sp.bar(streams)
	} else {
		sp.bar(nil)
	}
	for _, s := range streams {
		heavy := s.kept.Load() > restingSize
		spoolAfter, cutAfter := patience(pinned, heavy && kept > maxKept, heavy && s.part.Contended())
		if sp.hasBarredOthers(s) {
			cutAfter = 0
		}
		switch age, room := time.Since(s.openedAt), pinned.Room-pinned.Spooled; {
		case age >= spoolAfter && room > 0:
			sp.spoolSome(s, room)
			return true
		case age >= cutAfter:
			sp.cutOff(s, errNoRoomToSpool)
			return true
		}
	}
	return false
}

// patience returns the age at which a stream is spooled, and that at which it is cut off if there is no room for that.
// Its own memory is overdrawn if the budget does not cover it, and wanted if other streams wait for it.
func patience(pinned kv.Pinned, overdrawn, wanted bool) (spoolAfter, cutAfter time.Duration) {
	switch {
	case pinned.Files > 0 && pinned.OutOfRoom:
		return never, 0
	case pinned.MuchMemory || pinned.Files > pinned.Room || overdrawn:
		return 0, 10 * time.Second
	case pinned.Files > 0 && pinned.Awaited:
		return time.Second, time.Minute
	case pinned.Files > manyFiles || wanted:
		return time.Second, never
	case pinned.Files > 0:
		return time.Minute, never
	}
	return never, never
}

// spoolSome goes on for one round.
func (sp *spooler) spoolSome(s *stream, room int64) {
	for began := time.Now(); room > 0 && !s.ended.Load() && time.Since(began) < spoolerRound; {
		size, err := s.makeAhead(sp.store)
		if err != nil {
			sp.cutOff(s, err)
		}
		room -= int64(size)
	}
}

func (sp *spooler) cutOff(s *stream, reason error) {
	s.close()
	sp.budget.Stalled.Add(1)
	sp.logger.Warn("cut off a client that is slow to read a large reply", "after", time.Since(s.openedAt).Round(time.Millisecond), "reason", reason)
}

// bar has new streams wait while the open ones keep too much memory, or they could come faster than they are spooled.
// Only the parts of the budget that the slow streams use are barred, so a brief reply never waits for a long one's client.
func (sp *spooler) bar(slow []*stream) {
	const all = 1 << 30
	for i, part := range [...]*wait.Semaphore{sp.budget.Streams, sp.budget.BriefStreams, sp.budget.Results} {
		b, barred := &sp.bars[i], slices.ContainsFunc(slow, func(s *stream) bool { return s.part == part })
		switch {
		case barred && b.part == nil:
			part.Grow(-all)
			b.part = part
		case !barred && b.part != nil:
			part.Grow(all)
			b.part = nil
		}
		if !barred || !part.Contended() {
			b.waitedFrom = time.Time{}
		} else if b.waitedFrom.IsZero() {
			b.waitedFrom = time.Now()
		}
	}
}

// hasBarredOthers reports whether new streams have waited for an open one for as long as any client may keep memory that others need.
func (sp *spooler) hasBarredOthers(s *stream) bool {
	return slices.ContainsFunc(sp.bars[:], func(b bar) bool {
		return b.part == s.part && !b.waitedFrom.IsZero() && time.Since(b.waitedFrom) > resp.StallLimitWhenShort
	})
}
