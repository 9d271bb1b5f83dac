package feed

import (
	"iter"
	"slices"
	"time"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/store/disk"
)

// No time of day has a say in what is kept (F5). Two measures do, and each is at most an entry's true age:
//
//   - How long its chain has run since, which the head logs every few minutes (F4). That is the
//     same on every replica, so it holds through a copy, a replay, and a node's absence.
//   - How long this node has run since it stored the entry. That is finer, and goes on
//     while the chain is down, or has a head of format 8, which logs no running time.
//
// An entry expires when either reaches the retention. Both fall along the log, so what has expired is
// always a prefix. A file has blocks of many chains, and goes by the second measure alone.

const (
	agesFile = "ages"
	// longestUnsaved is the most running time that a node's restart loses.
	longestUnsaved = time.Minute
	// longestStretch is how seldom a head may log its running time.
	longestStretch = 5 * time.Minute
)

// ages is what a node must remember so that a restart makes no entry young again.
type ages struct {
	// Running is how long this node has run, over all its starts.
	Running time.Duration `json:"running"`
	// Expired has each chain's last entry that has expired. The log may still have it, and replay it.
	Expired map[view.ChainID]view.Position `json:"expired"`
}

// grain is the span of time that one block, or one file, may cover.
func (o Options) grain() time.Duration { return o.Retention / filesKept }

// Stays is the most running time for which the files hold on to a change. A replica that has copied
// it may serve it until the log ends it, and one that copies it from there keeps it for a whole retention again.
func (l Limits) Stays() time.Duration {
	if l.Retention == 0 {
		return 0
	}
	return l.Retention*17/8 + 2*longestStretch
}

// running is the node's running time. It never falls below the stamp of any block.
func (s *Store) running() time.Duration { return s.ranBefore + time.Since(s.opened) }

// loadAges follows the opening of the files. If the ages are lost, entries only stay longer.
func (s *Store) loadAges() {
	var saved ages
	if disk.ReadEither(s.opts.FS, s.opts.FS.PathJoin(s.opts.Dir, agesFile), &saved) != nil {
		saved = ages{}
	}
	for id, last := range saved.Expired {
		s.Chain(id).expired = last
	}
	s.ranBefore = saved.Running
	for _, b := range s.found {
		s.ranBefore = max(s.ranBefore, b.stored)
	}
	s.savedAt, s.unaged = s.ranBefore, s.ranBefore == 0

	// A release of format 8 stamps no block. Such a block is at least as old as the next one that has a stamp.
	from := 0
	for i, b := range s.found {
		if b.stored != unstamped {
			s.stampByDates(s.found[from:i], b.stored)
			from = i + 1
		}
	}
	s.stampByDates(s.found[from:], s.ranBefore)
	for _, b := range s.found {
		s.files.noteStored(b)
	}
}

// stampByDates lets blocks keep the ages that a release of format 8 gave them, as of the running time when it stopped.
// Otherwise an upgrade would bring back entries that had expired, an erased player's too, and keep all for a retention more.
//
// Any date may be wrong. So a block is no older than one of its chain before it, and ages count back from the newest date or from this node's
// clock, whichever is earlier. An entry then goes early only if that release would have dropped it too.
func (s *Store) stampByDates(blocks []*block, stopped time.Duration) {
	var newest kv.Timestamp
	for _, b := range blocks {
		newest = max(newest, b.dated)
	}
	stoppedAt := time.Now().Add(stopped - s.ranBefore) // The running time since then is counted by the stamps.
	newest = min(newest, kv.Timestamp(stoppedAt.UnixMilli()))
	dates := map[view.ChainID]kv.Timestamp{}
	for _, b := range blocks {
		dates[b.chain] = max(dates[b.chain], b.dated)
		b.dated = min(dates[b.chain], newest)
		b.stored = stopped - newest.Time().Sub(b.dated.Time())
	}
}

// expireByDates ends the first block's oldest entries, if it has no stamp: such a block can span weeks of a quiet chain.
func (c *Chain) expireByDates() {
	if len(c.blocks) == 0 || c.blocks[0].dated == 0 {
		return
	}
	b := c.blocks[0]
	entries, _ := c.store.files.tryRead(b) // A block that cannot be read serves nothing.
	for _, e := range entries {
		if len(e.Effects) == 0 {
			continue // A view's marker has no date that can be trusted.
		} else if c.store.ranBefore-b.stored < c.store.opts.Retention-b.dated.Time().Sub(e.Time.Time()) {
			return
		} else if !c.hasExpired(e.Position) {
			c.expired = e.Position
		}
	}
}

// Replayed follows the log's replay. If a release of format 8 was killed, that has brought back entries which it had let
// expire: weeks of them, on a quiet chain. They expire again by their dates, which are judged as in stampByDates.
// lastLogged returns the date of a chain's last entry, which may have yet to be applied.
func (s *Store) Replayed(lastLogged func(view.ChainID) kv.Timestamp) {
	if !s.unaged || s.opts.Retention == 0 {
		return
	}
	var newest kv.Timestamp
	for _, c := range s.allChains() {
		c.Seal() // Only a block that has been written can expire in part.
		newest = max(newest, lastLogged(c.id))
		for e := range c.dated(c.lastSeq()) {
			newest = max(newest, e.Time)
		}
	}
	s.Flush()
	oldestKept := min(newest, kv.Timestamp(time.Now().UnixMilli())).Time().Add(-s.opts.Retention)
	for _, c := range s.allChains() {
		c.expireUpTo(oldestKept)
	}
	s.Trim()
}

func (c *Chain) lastSeq() view.Seq {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.blocks) == 0 {
		return 0
	}
	return c.blocks[len(c.blocks)-1].last
}

// dated yields the entries from the block that has one on, less the views' markers, which have no date that can be trusted.
func (c *Chain) dated(from view.Seq) iter.Seq[kv.Entry] {
	return func(yield func(kv.Entry) bool) {
		for entries := c.blockFrom(from); len(entries) > 0; entries = c.blockFrom(entries[len(entries)-1].Seq + 1) {
			for _, e := range entries {
				if len(e.Effects) > 0 && !yield(e) {
					return
				}
			}
		}
	}
}

// expireUpTo ends the entries before the first that is dated later.
func (c *Chain) expireUpTo(date time.Time) {
	var last view.Position
	for e := range c.dated(0) {
		if e.Time.Time().After(date) {
			break
		}
		last = e.Position
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if last.Seq > c.expired.Seq {
		c.expire(search(c.blocks, last.Seq+1))
		c.expired = last
	}
}

// saveAges does so often at first, so that a node which keeps restarting still counts half of its time.
// now is when the chains last expired their entries. The caller holds writing.
func (s *Store) saveAges(now time.Duration) {
	if s.opts.Retention == 0 || now-s.savedAt < min(s.savedAt-s.ranBefore, s.opts.grain(), longestUnsaved) {
		return
	}
	saved := ages{Running: now, Expired: map[view.ChainID]view.Position{}}
	for _, c := range s.allChains() {
		c.mu.Lock()
		if c.expired.Seq > 0 {
			saved.Expired[c.id] = c.expired
		}
		c.mu.Unlock()
	}
	s.savedAt = now // A full disk must not keep the files from going.
	if err := disk.WriteTwice(s.opts.FS, s.opts.FS.PathJoin(s.opts.Dir, agesFile), saved); err != nil {
		s.opts.Logger.Warn("cannot save the change feed's ages; after a restart it may keep entries for longer", "error", err)
	}
}

// expireByNode drops the blocks that this node has had for the retention. The caller holds mu.
func (c *Chain) expireByNode(now time.Duration) {
	old := 0
	for old < len(c.blocks) && now-c.blocks[old].stored >= c.store.opts.Retention {
		old++
	}
	lingering := append(c.lingering, c.blocks[:old]...)
	c.expire(old)
	c.lingering = c.store.opts.stillLingering(lingering, now)
}

// expireByLog drops the blocks after which the chain has run for the retention. The caller holds mu.
// An entry may have been made at the very end of the first stretch that is logged after it, so that one does not count.
func (c *Chain) expireByLog() {
	var since time.Duration
	for i, b := range slices.Backward(c.blocks) {
		if b.ran > 0 && since >= c.store.opts.Retention {
			c.expire(i + 1)
			return
		}
		since += b.ran
	}
}

// expire drops the first blocks.
func (c *Chain) expire(count int) {
	if count == 0 {
		return
	}
	last := c.blocks[count-1]
	if last == c.open {
		c.open = nil
	}
	c.expired = view.Position{View: last.lastView, Seq: last.last}
	c.blocks, c.lingering = slices.Delete(c.blocks, 0, count), nil
}

// hasExpired is false for an entry of a later view, which may take the number of one that was given up. The caller holds mu.
func (c *Chain) hasExpired(at view.Position) bool {
	return at.Seq <= c.expired.Seq && at.View <= c.expired.View
}
