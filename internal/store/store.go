// Package store is one node's data: the log and the committed state of all its chains.
//
// An entry is first synced to the write-ahead log (package wal). Once it has committed, Apply
// shows it to readers, which changes only memory: the cache, which has the small keys that
// are in use (package cache), and the chain's changes. Once enough of those have gathered, they are
// written back to the tables (package engine). Large values go to files of their own (package blob).
// Applied entries are kept for the change feed (package feed).
// What a crash takes from memory is applied again from the log.
//
// docs/design/storage.md has a diagram, and the reasons.
package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/tallow-arcade/picket/internal/model/format"
	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/store/blob"
	"github.com/tallow-arcade/picket/internal/store/cache"
	"github.com/tallow-arcade/picket/internal/store/disk"
	"github.com/tallow-arcade/picket/internal/store/engine"
	"github.com/tallow-arcade/picket/internal/store/feed"
	"github.com/tallow-arcade/picket/internal/store/pacer"
	"github.com/tallow-arcade/picket/internal/store/wal"
	"github.com/tallow-arcade/picket/internal/sys/footprint"
	"github.com/tallow-arcade/picket/internal/sys/wait"
)

// ErrDamaged marks an error as corruption of this node's own files.
var ErrDamaged = disk.ErrDamaged

// Options configure a Store. Only Dir and Events are required.
type Options struct {
	Dir        string
	FS         vfs.FS // carries all file I/O; nil is the real disk
	CacheBytes int64
	// LogBytes is how much log is kept for replicas that were briefly away.
	// By default it is 1 GiB, or a sixteenth of a small disk.
	LogBytes int64
	// Feed says what is kept for the change feed. Its Bytes have the same default as LogBytes.
	Feed   feed.Limits
	Logger *slog.Logger
	Events Events
	// AfterSync, if set, follows each sync of the log and its calls of Synced. See wal.Options.
	AfterSync func(entries int)

	// missedBytes is what the feed may grow to while a chain lacks a member. It does so only if its Bytes were not given.
	missedBytes int64
	// sharedBytes is the same for a disk that has plenty of room.
	sharedBytes int64
	// openBlobs is blob.Options.MaxOpen.
	openBlobs int
}

func (o Options) withDefaults() Options {
	o.FS = cmp.Or(o.FS, vfs.Default)
	o.CacheBytes = cmp.Or(o.CacheBytes, 256<<20)
	o.openBlobs = cmp.Or(o.openBlobs, footprint.OpenFiles().Blobs)
	o.Logger = cmp.Or(o.Logger, slog.Default())
	return o
}

// Small keys get most of CacheBytes, and nothing else can take it from them. Pebble's share holds the
// indexes and filters of tables that are ten times the cache. The kernel's cache is behind its other blocks.
func (o Options) smallKeyBytes() int64 { return o.CacheBytes / 32 * 27 }
func (o Options) blockBytes() int64    { return o.CacheBytes/32*3 + 128<<20 }
func (o Options) largeKeyBytes() int64 { return o.CacheBytes / 32 * 2 }

// HeapLimit is the value for debug.SetMemoryLimit that keeps a process with one Store within
// 1 GB more than its cache. The small keys are not on Go's heap. Nor is Pebble's memory,
// unless the program was built without cgo, and then the process takes more.
func HeapLimit(cacheBytes int64) int64 {
	o := Options{CacheBytes: cacheBytes}
	return o.largeKeyBytes() + engine.HeapBytes(o.blockBytes()) + 480<<20
}

// Events is how the store reports back. Synced is called with no
// lock held, and may use any method but those that wait for the store's own
// goroutines: Install, Drop, DigestAt and Close.
type Events interface {
	// Synced says that the chain's Appends, up to the one with this ticket, are on disk.
	Synced(chain view.ChainID, ticket uint64)
	// Failed reports a failed read, write or sync, or damage that cannot be mended (ErrDamaged). It may be called
	// from any goroutine that uses the store, from several at once, and during
	// Open. It must not return, since its caller has nothing true to go on with.
	Failed(err error)
}

// Store is a node's open data folder.
type Store struct {
	opts  Options
	cores int // GOMAXPROCS, before the node fits that to its load
	// since measures an answer against maxSupplyTime.
	since func(time.Time) time.Duration

	flushingAtPace sync.Mutex // see Chain.FlushAtPace
	lock           io.Closer
	shrinking      *disk.ShrinkingFS // is opts.FS
	log            *wal.Log
	engine         *engine.Engine
	blobs          *blob.Store
	feed           *feed.Store
	small          *cache.Cache
	large          *largeKeys
	misses         misses
	sharing        sharing
	newcomers      newcomers
	waits          disk.Waits

	writeBacks writeBacks
	chainCount atomic.Int64
	loading    atomic.Bool // Warm has begun, and has not got through all chains
	warmed     atomic.Bool // It has got through them.
	leftOut    atomic.Bool // Some chain has been loaded only in part.

	pacer       pacer.Pacer
	digests     *pacer.Stream
	scrubs      *pacer.Stream
	readingFeed chan struct{} // a semaphore
	feedReads   *pacer.Stream
	keepMissed  atomic.Bool
	space       space
	damage      damage

	sweeping          sync.Mutex
	census            census // guarded by sweeping
	changedSinceSweep atomic.Bool
	movedBytes        atomic.Int64 // by sweeps
	replacedBytes     atomic.Int64 // of the tables, by Install and Drop, since they were last compacted
	replacedValues    atomic.Int64 // of the blob files likewise, since the last sweep for that
	stopUpkeep        func()       // and wait for that

	inheriting sync.Mutex // guards inheritedFile

	purging sync.Mutex
	pins    sync.Map // has a channel for each pinned state and each Snapshot, which is closed with it

	noneAside atomic.Bool // see Aside
	logged    atomic.Bool // see OnlyRead

	labelling sync.Mutex // held while the identity is changed, which waits for the disk
	identity  atomic.Pointer[identity]

	mu     sync.Mutex
	chains map[view.ChainID]*Chain
}

// Open opens the data folder, or creates it. Reads go to the disk until Warm has run.
func Open(opts Options) (*Store, error) {
	s := &Store{opts: opts.withDefaults(), cores: runtime.GOMAXPROCS(0), since: time.Since, chains: map[view.ChainID]*Chain{}}
	s.large, s.writeBacks.semaphore = newLargeKeys(s.opts.largeKeyBytes()), make(chan struct{}, maxWriteBacks)
	s.sharing.Store = s
	s.newcomers = newNewcomers(s.opts.smallKeyBytes())
	s.digests, s.scrubs = s.pacer.Stream(pacer.Fixed(digestRate)), s.pacer.Stream(pacer.Fixed(scrubRate))
	s.feedReads, s.readingFeed = s.pacer.Stream(pacer.Fixed(feedRate)), make(chan struct{}, maxFeedReads)
	s.damage = damage{mender: wait.NewSignal(), scrubber: wait.NewSignal(),
		found: map[Part]uint64{Blobs: 0, Tables: 0, Log: 0, Feed: 0}, values: map[view.ChainID]map[string]badValue{}}
	var err error
	if s.lock, err = lockFolder(s.opts); err != nil {
		return nil, err
	}
	s.shrinking = disk.NewShrinkingFS(s.opts.FS, min(footprint.OpenFiles().Blobs/8, mostShrinkingFiles), s.hasAmpleRoom)
	s.opts.FS = s.shrinking
	if err := s.open(); err != nil {
		s.closeParts()
		return nil, s.explain(err)
	}
	s.opts.keepBallast()
	s.readInUse()
	for _, c := range s.chains {
		c.valueBytes.Store(s.blobs.Size() / int64(len(s.chains)))
	}
	ctx, cancel := context.WithCancel(context.Background())
	var upkeep sync.WaitGroup
	upkeep.Go(func() { s.sweepWhenDue(ctx) })
	upkeep.Go(func() { s.watchSpace(ctx) })
	upkeep.Go(func() { s.reclaimWhenDue(ctx) })
	upkeep.Go(func() { s.reclaimIDsWhenDue(ctx) })
	upkeep.Go(func() { s.freeDeletedWhenDue(ctx) })
	upkeep.Go(func() { s.scrubWhenDue(ctx) })
	upkeep.Go(func() { s.saveInUseWhenDue(ctx) })
	s.stopUpkeep = func() { cancel(); upkeep.Wait() }
	s.finishPurge()
	return s, nil
}

func (s *Store) open() (err error) {
	if err := cmp.Or(s.opts.dropBallast(), checkNotLeaving(s.opts)); err != nil {
		return err
	}
	size := s.opts.measureSpace().Size
	if s.opts.Feed.Bytes == 0 {
		s.opts.missedBytes, s.opts.sharedBytes = min(maxMissedBytes, size/8), size/16
	}
	usual := usualLogBytes(size)
	s.opts.LogBytes, s.opts.Feed.Bytes = cmp.Or(s.opts.LogBytes, usual), cmp.Or(s.opts.Feed.Bytes, usual)
	o := s.opts
	id, err := loadIdentity(o)
	if err != nil {
		return err
	}
	if id.Format < format.Known.Oldest { // Whatever is written from here on is of that level (U4).
		id.Format = format.Known.Oldest
		if err := id.save(o); err != nil {
			return err
		}
	}
	s.identity.Store(&id)
	if s.small, err = cache.New(o.smallKeyBytes()); err != nil {
		return err
	}
	if s.blobs, err = blob.Open(blob.Options{Dir: o.path(dataDir, blobDir), FS: o.FS, MinFileBytes: o.LogBytes / 32,
		MaxOpen: o.openBlobs, Check: s.check, Reuse: s.sharing.reuse}); err != nil {
		return err
	}
	if err := s.blobs.Missing(); err != nil {
		s.damage.unlocated.Store(true)
		s.noteDamage(Blobs)(err) // The scrub finds out which values were in them.
	}
	if s.feed, err = feed.Open(feed.Options{Limits: o.Feed, Dir: o.path(dataDir, feedDir), FS: o.FS,
		Blobs: s.blobs, Logger: o.Logger, Damaged: s.noteDamage(Feed), Check: s.check}); err != nil {
		return err
	}
	s.feed.Stretch(o.feedShare(o.measureSpace())) // Or a start would drop what the feed has borrowed room for.
	if s.engine, err = engine.Open(engine.Options{Dir: o.path(dataDir, stateDir), IncomingDir: o.path(dataDir, incomingDir),
		FS: o.FS, CacheBytes: o.blockBytes(), Logger: o.Logger, Pacer: &s.pacer, Waits: &s.waits, BeforeTable: s.syncFiles,
		IDsInFiles: s.idsInFiles,
		Spare:      s.spareBytes, NextBlob: func() uint32 { return uint32(s.blobs.NextID()) }, Damaged: s.noteDamage(Tables), Fail: s.check}); err != nil {
		return err
	}
	s.blobs.SkipTo(blob.FileID(s.engine.NextBlob()))
	if s.lookAtSpace(); s.NearlyFull() && s.blobs.Size() > 0 {
		s.removeUnusedBlobs()
	}
	flushed := s.engine.Flushed()
	s.feed.Start(flushed)
	if s.log, err = wal.Open(wal.Options{Dir: o.path(dataDir, logDir), FS: o.FS, Bytes: o.LogBytes, Logger: o.Logger,
		Tables: tables{s}, Sharing: &s.sharing, Synced: o.Events.Synced, Wrote: s.noteLogWrite,
		AfterSync: o.AfterSync, Damaged: s.noteDamage(Log), Check: s.check}); err != nil {
		return err
	}
	var replays errgroup.Group
	replays.SetLimit(s.cores)
	for _, id := range slices.Concat(s.log.Chains(), slices.Collect(maps.Keys(flushed))) {
		if s.chains[id] == nil {
			c := s.addChain(id)
			replays.Go(func() error { return c.replay(flushed[id]) })
		}
	}
	if err := replays.Wait(); err != nil {
		return err
	}
	s.feed.Replayed(func(id view.ChainID) kv.Timestamp {
		c := s.chains[id]
		if c == nil {
			return 0
		}
		last, _ := c.log.Find(c.log.Tip().Seq)
		return last.Time
	})
	return nil
}

// syncFiles comes before the tables take a checkpoint to the disk, since the log may then forget what led to it.
func (s *Store) syncFiles() {
	s.blobs.Sync()
	s.feed.Sync()
}

func (s *Store) noteLogWrite(bytes int, took time.Duration) {
	s.pacer.NoteSync(time.Now(), took)
	s.logged.Store(true)
	s.noteLogged(bytes)
}

// Pacer is what all background I/O on this store's disk must go through.
func (s *Store) Pacer() *pacer.Pacer { return &s.pacer }

// tables is the store as wal.Tables.
type tables struct{ *Store }

func (t tables) Flushed() map[view.ChainID]disk.Checkpoint { return t.engine.Flushed() }

// Flush lets the log grow while the store loads, since each change would then cost a miss.
func (t tables) Flush(unhurried context.Context) {
	if t.loading.Load() {
		return
	}
	if t.writeBackAll(); unhurried.Err() != nil || !t.engine.FlushAtPace(unhurried) {
		t.engine.Flush()
	}
}

// flush makes all that has been applied outlast a crash without the log.
func (s *Store) flush() {
	s.writeBackAll()
	s.engine.Flush()
}

func (s *Store) writeBackAll() {
	for _, c := range s.allChains() {
		c.writeBack()
	}
}

// Close finishes the queued Appends, and closes the folder.
// Every Reading, snapshot and digest must have ended.
func (s *Store) Close() error {
	s.stopUpkeep()
	s.saveInUse()
	s.log.Drain()
	if !s.loading.Load() { // Otherwise it is quicker to leave the changes to the next start, which finds them in the log.
		s.flush()
	}
	return s.closeParts()
}

func (s *Store) closeParts() (err error) {
	if s.log != nil {
		err = s.log.Close()
	}
	s.writeBacks.running.Wait()
	if s.engine != nil {
		err = errors.Join(err, s.engine.Close())
	}
	if s.feed != nil {
		err = errors.Join(err, s.feed.Close())
	}
	if s.blobs != nil {
		err = errors.Join(err, s.blobs.Close())
	}
	if s.small != nil {
		err = errors.Join(err, s.small.Close())
	}
	s.shrinking.Close()
	return errors.Join(err, s.lock.Close())
}

// Chain returns the chain's part of the store, which is empty at first.
func (s *Store) Chain(id view.ChainID) *Chain {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.chains[id] == nil {
		s.addChain(id).setLoaded(true)
	}
	return s.chains[id]
}

func (s *Store) addChain(id view.ChainID) *Chain {
	s.chains[id] = &Chain{store: s, id: id, log: s.log.Chain(id), feed: s.feed.Chain(id)}
	s.chainCount.Add(1)
	return s.chains[id]
}

// Chains lists the chains that have data, in order.
func (s *Store) Chains() []view.ChainID { return s.log.Chains() }

func (s *Store) allChains() []*Chain {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Collect(maps.Values(s.chains))
}

// Backlog is the size of the entries that wait to be synced, and of the changes that are overdue
// to be written back. Append and Apply never block, so the caller must use it to bound them.
func (s *Store) Backlog() int64 {
	return s.log.Backlog() + s.blobs.Backlog() + s.feed.Backlog() + s.overdueChanges()
}

// Unsynced is the part of the Backlog that is in the log's entries, for which writes are waiting.
func (s *Store) Unsynced() int64 { return s.log.Backlog() }

// SyncLag is the longer of the last log sync and the one in progress.
func (s *Store) SyncLag() time.Duration { return s.log.SyncLag() }

// SyncAge is how long the log sync in progress has taken so far, if there is one.
func (s *Store) SyncAge() time.Duration { return s.log.SyncAge() }

// OnlyRead reports whether a read is under way, and nothing has been logged since the last call. Only then can the disk hang, and SyncAge not show it.
func (s *Store) OnlyRead() bool {
	return !s.logged.Swap(false) && (s.blobs.BeingRead() || len(s.readingFeed) > 0)
}

// Memory says how much of their room the small keys take. Once it is full, some are read from the disk.
func (s *Store) Memory() cache.Usage { return s.small.Usage() }

// check stops the node on an error from its own disk.
func (s *Store) check(err error) {
	if err != nil {
		err = s.explain(err)
		s.opts.Events.Failed(err)
		panic(err)
	}
}

func (s *Store) explain(err error) error { return fmt.Errorf("store %s: %w", s.opts.Dir, err) }
