// Package wal is a node's write-ahead log. All of its chains share it, so that one write and
// one sync carry whatever any of them has appended since the last: group commit.
//
// An entry is safe once it is synced here. Its effects reach the store's tables much later,
// and a crash before then is mended by applying it again. The log keeps an entry until the
// tables have its effects, and for a while after that, for replicas that were briefly away.
//
// frame.go has the format, writer.go the group commit, rotate.go what is
// kept for how long, spare.go where the next segment comes from, share.go how a segment doubles as a blob file,
// recover.go how a torn write is told from damage, and mend.go what follows damage.
package wal

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/store/disk"
	"github.com/tallow-arcade/picket/internal/sys/prefetch"
)

// Options configure a Log. All but Sharing and AfterSync are required.
type Options struct {
	Dir     string
	FS      vfs.FS
	Bytes   int64 // about how much of the log is kept
	Logger  *slog.Logger
	Tables  Tables
	Sharing Sharing

	// Synced says that the chain's Appends, up to the one with this ticket, are on disk.
	// It is called from the log's one goroutine.
	Synced func(chain view.ChainID, ticket uint64)
	// Wrote is told the size of each group commit, and how long the disk took over it.
	Wrote func(bytes int, took time.Duration)
	// AfterSync follows the calls of Synced for one group commit, and is told how many entries that had.
	// The next group gathers until it returns, so it can sleep to make the groups larger.
	AfterSync func(entries int)
	// Damaged is told of each damaged part of the log that is passed over.
	Damaged func(error)
	// Check is given the outcome of work in the background. It must not return if that is an error.
	Check func(error)
}

// Tables are where the effects of applied entries end up.
type Tables interface {
	// Flushed returns the checkpoints that would outlast a crash.
	Flushed() map[view.ChainID]disk.Checkpoint
	// Flush brings those up to all that has been applied. If it does not, the log keeps its segments and asks again.
	// It may take its time until unhurried ends.
	Flush(unhurried context.Context)
}

// Log is safe for concurrent use.
type Log struct {
	opts    Options
	writer  *writer
	backlog atomic.Int64

	mu     sync.Mutex
	chains map[view.ChainID]*Chain
}

// Open recovers the log, or starts one. Each chain's Applied is then how far it is known to have been applied.
func Open(opts Options) (*Log, error) {
	l := &Log{opts: opts, chains: map[view.ChainID]*Chain{}}
	l.writer = &writer{log: l, queue: newQueue[job](), spare: make(chan *openSegment, 1), removed: make(chan struct{})}
	close(l.writer.removed)
	if err := l.recover(); err != nil {
		return nil, err
	}
	go l.writer.queue.serve(l.writer.write)
	return l, nil
}

// Close finishes the queued Appends.
func (l *Log) Close() error {
	defer l.DropFree()
	return l.writer.close()
}

// Drain waits until all that has been appended is synced, and Synced has been told.
func (l *Log) Drain() { l.writer.queue.drain() }

// Trim frees the oldest segments if they hold only void entries, as they do once their chains have been dropped.
func (l *Log) Trim() {
	if oldest := l.writer.oldestFull.Load(); oldest != 0 && isVoid(oldest, l.allChains()) {
		l.writer.queue.push(func(jobs []job) []job { return append(jobs, job{rotate: true}) })
	}
}

// Backlog is the size of the entries that wait to be synced.
func (l *Log) Backlog() int64 { return l.backlog.Load() }

// SyncLag is the longer of the last sync and the one in progress.
func (l *Log) SyncLag() time.Duration { return l.writer.timer.lag() }

// SyncAge is how long the sync in progress has taken so far, if there is one.
func (l *Log) SyncAge() time.Duration { return l.writer.timer.age() }

// Chain returns the chain's part of the log, which is empty at first.
func (l *Log) Chain(id view.ChainID) *Chain {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.chains[id] == nil {
		l.chains[id] = &Chain{log: l, id: id}
	}
	return l.chains[id]
}

// Chains lists the chains that have had an entry, in order.
func (l *Log) Chains() (ids []view.ChainID) {
	for _, c := range l.allChains() {
		if _, last := c.index.span(); last > 0 || c.Lacking() {
			ids = append(ids, c.id)
		}
	}
	slices.Sort(ids)
	return ids
}

func (l *Log) allChains() []*Chain {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Collect(maps.Values(l.chains))
}

// Chain is one chain's entries.
type Chain struct {
	log     *Log
	id      view.ChainID
	index   index
	holds   holds
	applied atomic.Uint64
	// resetting keeps a mark from pairing one generation with how far another was applied.
	resetting sync.Mutex

	lacking   atomic.Bool
	committed view.Seq

	// Only the writer uses these.
	tippedIn uint64 // the last frame that has its tip
	ticket   uint64 // of its last Append
	untold   bool   // of that ticket
	inNote   int    // the index of its tip in the writer's syncedNote, plus 1
}

// Append logs entries, and has Synced called with the ticket once they are on disk. The first
// replaces any entry with its Seq, and all after that. Append keeps their Effects, and never blocks.
func (c *Chain) Append(entries []kv.Entry, ticket uint64) {
	c.log.backlog.Add(int64(kv.SizeOf(entries)))
	generation := c.index.generation.Load()
	c.log.writer.queue.push(func(jobs []job) []job {
		for _, e := range entries {
			jobs = append(jobs, job{chain: c, entry: e, ticket: ticket, generation: generation})
		}
		if len(entries) == 0 {
			jobs = append(jobs, job{chain: c, ticket: ticket})
		}
		prefetch.Slice(jobs[len(jobs):min(len(jobs)+2, cap(jobs))]) // for the next Append
		return jobs
	})
}

// SetApplied notes how far the chain has been applied. Its later entries carry that to the disk.
func (c *Chain) SetApplied(seq view.Seq) { c.applied.Store(uint64(seq)) }

// MarkSoon has Applied reach the disk in about a second, though no entry follows (C5). It never blocks.
func (c *Chain) MarkSoon() { c.log.writer.sealSoon() }

func (c *Chain) mark() mark {
	c.resetting.Lock()
	defer c.resetting.Unlock()
	return mark{c.id, c.index.generation.Load(), c.Applied()}
}

// Applied returns what SetApplied was last told.
func (c *Chain) Applied() view.Seq { return view.Seq(c.applied.Load()) }

// Reset makes the chain continue from a checkpoint, with no entries. Those of earlier generations are void.
func (c *Chain) Reset(at disk.Checkpoint) {
	c.resetting.Lock()
	defer c.resetting.Unlock()
	c.index.reset(at.Generation, at.Position)
	c.SetApplied(max(at.Seq, at.Committed))
}

// After is Read, and checks that the entries continue the log that ends at a position.
func (c *Chain) After(at view.Position, to view.Seq, maxBytes int) ([]kv.Entry, error) {
	entries, err := c.Read(at.Seq+1, to, maxBytes)
	for _, e := range entries {
		if e.Prev() != at {
			return nil, disk.Damaged("chain %d: entry %v does not follow %v", c.id, e.Position, at)
		}
		at = e.Position
	}
	return entries, err
}
