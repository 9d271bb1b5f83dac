// Package store is one node's disk: the log and the committed state of all its
// chains, and snapshots of that state.
//
// An entry passes through three stages. The log writer (log.go) gathers every
// chain's Appends into one write and one sync. Apply (apply.go) shows
// committed entries to readers, through a cache of whole keys. The spiller
// (pending.go) later hands their rows to Pebble. Pebble keeps no log of its own:
// what a crash takes from memory is applied again from ours (recover.go).
package store

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallow-arcade/picket/internal/view"
)

// ErrDamaged marks an error as corruption of this node's own files. Quarantine mends it.
var ErrDamaged = errors.New("data folder is damaged")

// Options configure a Store. Only Dir and Events are required.
type Options struct {
	Dir        string
	FS         vfs.FS // carries all file I/O; nil is the real disk
	CacheBytes int64
	// LogBytes is how much log is kept for replicas that were briefly away.
	LogBytes int64
	Logger   *slog.Logger
	Events   Events
}

func (o Options) withDefaults() Options {
	o.FS = cmp.Or(o.FS, vfs.Default)
	o.CacheBytes = cmp.Or(o.CacheBytes, 256<<20)
	o.LogBytes = cmp.Or(o.LogBytes, 1<<30)
	o.Logger = cmp.Or(o.Logger, slog.Default())
	return o
}

// Most of CacheBytes goes to whole keys. Pebble's blocks need less, since the
// kernel's cache is behind them. The last eighth is slack for the collector.
func (o Options) keyCacheBytes() int64   { return o.CacheBytes / 8 * 6 }
func (o Options) blockCacheBytes() int64 { return o.CacheBytes / 8 }

// MemoryBesideCache is the most that a node should take on top of its cache.
const MemoryBesideCache = 1e9

// HeapLimit is the value for debug.SetMemoryLimit that keeps a process with one
// Store within that on a good day. The cache of keys is on Go's heap, and the
// collector would otherwise let it double; Pebble's memory is not.
func HeapLimit(cacheBytes int64) int64 {
	return cacheBytes - Options{CacheBytes: cacheBytes}.blockCacheBytes() + 544<<20
}

// Events is how the store reports back. Synced is called with no
// lock held, and may use any method but those that wait for the store's own
// goroutines: Install, Drop, DigestAt and Close.
type Events interface {
	// Synced says that the chain's Appends, up to the one with this ticket, are on disk.
	Synced(chain view.ChainID, ticket uint64)
	// Failed reports a failed read, write or sync, or ErrDamaged. It may be called
	// from any goroutine that uses the store, from several at once, and during
	// Open. It must not return, since its caller has nothing true to go on with.
	Failed(err error)
}

// Store is a node's open data folder.
type Store struct {
	opts     Options
	lock     io.Closer
	engine   *pebble.Options
	db       *pebble.DB
	cache    *cache
	log      *logWriter
	spiller  *spiller
	throttle *throttle
	permits  chan struct{} // those that are taken

	backlog      atomic.Int64
	pendingBytes atomic.Int64
	compactions  atomic.Int32
	incoming     atomic.Uint64 // names the files of snapshots being received

	mu       sync.Mutex
	identity identity
	chains   map[view.ChainID]*Chain
}

// Open opens the data folder, or creates it.
func Open(opts Options) (*Store, error) {
	s := &Store{opts: opts.withDefaults(), throttle: newThrottle(), permits: make(chan struct{}, maxMisses), chains: map[view.ChainID]*Chain{}}
	var err error
	if s.lock, err = lockFolder(s.opts); err != nil {
		return nil, err
	}
	if err := s.open(); err != nil {
		if s.db != nil {
			s.db.Close()
		}
		s.lock.Close()
		return nil, s.explain(err)
	}
	go s.log.queue.serve(s.log.write)
	go s.spiller.queue.serve(s.spiller.serve)
	return s, nil
}

func (s *Store) open() (err error) {
	if s.identity, err = loadIdentity(s.opts); err != nil {
		return err
	}
	if err := prepareFolders(s.opts); err != nil {
		return err
	}
	if err := s.inspectState(); err != nil {
		return err
	}
	s.cache = newCache(s.opts.keyCacheBytes())
	s.engine = s.engineOptions()
	if s.db, err = pebble.Open(s.opts.path(dataDir, stateDir), s.engine); err != nil {
		return err
	}
	s.log = newLogWriter(s)
	s.spiller = &spiller{store: s, queue: newQueue[*Chain]()}
	return s.recover()
}

// Close finishes the queued Appends, and closes the folder.
// Every Reading, snapshot and digest must have ended.
func (s *Store) Close() error {
	err := s.log.close()
	s.spiller.queue.close()
	return errors.Join(err, s.flush(), s.throttle.hurry(s.db.Close), s.lock.Close())
}

// Chain returns the chain's part of the store, which is empty at first.
func (s *Store) Chain(id view.ChainID) *Chain {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.chains[id] == nil {
		s.chains[id] = &Chain{store: s, id: id}
	}
	return s.chains[id]
}

// Chains lists the chains that have data, in order.
func (s *Store) Chains() []view.ChainID {
	var ids []view.ChainID
	for _, c := range s.allChains() {
		if _, _, last := c.log.span(); last > 0 {
			ids = append(ids, c.id)
		}
	}
	slices.Sort(ids)
	return ids
}

func (s *Store) allChains() []*Chain {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Collect(maps.Values(s.chains))
}

// Backlog is the size of the entries that wait to be synced, or overdue for Pebble.
// Append and Apply never block, so the caller must use it to bound them.
func (s *Store) Backlog() int64 {
	return s.backlog.Load() + max(s.pendingBytes.Load()-maxPendingBytes, 0)
}

// SyncLag is the longer of the last log sync and the one in progress.
func (s *Store) SyncLag() time.Duration { return s.log.timer.lag() }

// Compacting reports whether Pebble is rewriting any of its files.
func (s *Store) Compacting() bool { return s.compactions.Load() > 0 }

// check stops the node on an error from its own disk.
func (s *Store) check(err error) {
	if err != nil {
		err = s.explain(err)
		s.opts.Events.Failed(err)
		panic(err)
	}
}

func (s *Store) explain(err error) error {
	if pebble.IsCorruptionError(err) {
		err = fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return fmt.Errorf("store %s: %w", s.opts.Dir, err)
}

func damaged(format string, args ...any) error {
	return fmt.Errorf("%w: %s", ErrDamaged, fmt.Sprintf(format, args...))
}
