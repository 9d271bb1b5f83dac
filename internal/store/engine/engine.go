// Package engine keeps the committed state of a node's chains on disk, in Pebble.
//
// A small key is one record. A change to it is written blind, as a delta that Pebble merges in
// when it compacts, so a purchase costs some dozens of bytes and no read. Any other key is a
// stub, with a row for each field. keys.go has the layout.
//
// Pebble's own write-ahead log is off. A chain's checkpoint says how much of the node's log the tables hold.
package engine

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallow-arcade/picket/internal/model/record"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/store/disk"
	"github.com/tallow-arcade/picket/internal/store/pacer"
	"github.com/tallow-arcade/picket/internal/sys/footprint"
	"github.com/tallow-arcade/picket/internal/sys/wait"
)

// Options configure an Engine. All are required.
type Options struct {
	Dir         string
	IncomingDir string // for tables that are being received; it is emptied
	FS          vfs.FS
	CacheBytes  int64 // for Pebble's blocks
	Logger      *slog.Logger
	Pacer       *pacer.Pacer
	Waits       *disk.Waits // is told of each read of a table
	// BeforeTable is called before each table is started. Whatever the values that
	// have been written so far refer to must be on disk when it returns.
	BeforeTable func()
	// NextBlob returns a number above that of every blob file so far. See Engine.NextBlob.
	NextBlob func() uint32
	// IDsInFiles reports whether new bundles of request IDs may go to files of their own. Once it has, it always will.
	IDsInFiles func() bool
	// Spare returns how many bytes of the disk may go to flushes, compactions and the lists of keys.
	Spare func() int64
	// Damaged is told of each damaged table, once it has been cut out, and of a damaged list of tables.
	Damaged func(error)
	// Fail is given any error of the disk that no method returns. It must not return.
	Fail func(error)
}

// Engine is safe for concurrent use.
type Engine struct {
	opts   Options
	pebble *pebble.Options
	db     *pebble.DB
	demand *demand

	usage    usage
	sizes    atomic.Pointer[sync.Map] // of chains, as Size has found them since the tables last changed
	fresh    freshKeys
	incoming atomic.Uint64 // names the tables that are being received
	watched  atomic.Int64  // when watchDepth last looked, in Unix seconds

	directories directories
	ids         idFiles
	untimed     untimedIDs

	// noting is held from reading the checkpoints until they are noted, and while a chain is replaced. It comes before cutting.
	noting sync.Mutex
	noteMu sync.Mutex
	note   checkpointNote // as it is on disk
	// nextBlob is the highest that Open found in the note and the checkpoints.
	nextBlob uint32
	// unusedBlobs is the highest in the checkpoints alone, if they all have one.
	unusedBlobs uint32

	// cutting is held while a table is cut out, and to read by whoever changes the tables.
	cutting     sync.RWMutex
	cuts        atomic.Uint64 // odd while a cut takes effect, and raised again after it
	holes       atomic.Pointer[holes]
	savedHoles  holes // those too whose fills may not have been flushed
	lostRecords []LostRecord
	unnamed     atomic.Bool // Pebble has met damage, and has not said in which table
	unexplained int
	failedReads failedReads
	cutter      wait.Signal
	stopCutter  func() // and wait for that

	mu       sync.Mutex
	latest   map[view.ChainID]disk.Checkpoint
	suspects map[string]bool // the paths of tables in which damage has been met

	suspectBundles map[string]bool // the keys of bundles that could not be read from their files
}

// Open opens the tables, or creates them.
func Open(opts Options) (*Engine, error) {
	e := &Engine{opts: opts, demand: newDemand(), cutter: wait.NewSignal(), suspects: map[string]bool{}}
	e.failedReads.spoiled = map[int]bool{}
	e.forgetSizes()
	e.directories.due, e.untimed.due, e.suspectBundles = wait.NewSignal(), wait.NewSignal(), map[string]bool{}
	if err := e.ids.open(opts.FS, opts.Dir+idFilesSuffix); err != nil {
		return nil, err
	}
	if err := opts.FS.RemoveAll(opts.IncomingDir); err != nil {
		return nil, err
	}
	if err := errors.Join(disk.MakeDir(opts.FS, opts.IncomingDir), disk.MakeDir(opts.FS, opts.Dir+secondListsSuffix), e.prepareFolder()); err != nil {
		return nil, err
	}
	e.pebble = e.pebbleOptions()
	err := e.inspect()
	if err != nil {
		return nil, err
	}
	if e.db, err = pebble.Open(opts.Dir, e.pebble); err != nil {
		return nil, markDamage(err)
	}
	e.Measure()
	ctx, cancel := context.WithCancel(context.Background())
	var cutter sync.WaitGroup
	cutter.Go(func() { e.cutWhenDue(ctx) })
	cutter.Go(func() { e.keepDirectory(ctx) })
	cutter.Go(func() { e.filterUntimedWhenDue(ctx) })
	e.stopCutter = func() { cancel(); cutter.Wait() }
	return e, nil
}

// Close closes the tables. What has not been flushed is lost.
func (e *Engine) Close() error {
	e.stopCutter()
	return errors.Join(e.demand.hurry(e.db.Close), e.ids.close())
}

// Flush makes all that has been written outlast a crash.
func (e *Engine) Flush() { e.check(e.demand.hurry(e.db.Flush)) }

// RecordBytes estimates what the records of all chains take on disk.
func (e *Engine) RecordBytes() int64 {
	size, err := e.db.EstimateDiskUsage([]byte{sectionRecords}, []byte{sectionRecords + 1})
	e.isDamage(err)
	return int64(size)
}

var dataSections = []byte{sectionIDs, sectionRecords, sectionRows}

// Metrics describes Pebble's files and work, for people.
func (e *Engine) Metrics() string { return e.db.Metrics().String() }

func (e *Engine) check(err error) {
	if err != nil {
		e.opts.Fail(markDamage(err))
	}
}

const (
	pebbleFormat  = pebble.FormatTableFormatV6
	memTableBytes = 64 << 20
	mostMemTables = 4
	// Pebble starts to compact at half so many sublevels in L0.
	deepL0 = 16
)

// pebbleOptions favour writing, since the store's cache spares Pebble most reads.
func (e *Engine) pebbleOptions() *pebble.Options {
	o := &pebble.Options{
		FS:                      watchedFS{bufferedFS{mirroringFS{e.opts.FS}, e}, e},
		FormatMajorVersion:      pebbleFormat,
		Comparer:                comparer,
		Merger:                  &pebble.Merger{Name: "picket.records", Merge: newMerger},
		DisableWAL:              true,
		BlockPropertyCollectors: []func() pebble.BlockPropertyCollector{func() pebble.BlockPropertyCollector { return &lister{fresh: &e.fresh} }, newSignCollector},
		// A table that is missing or cut short is cut out like any other that is damaged.
		DisableConsistencyCheck: true,
		// Pebble takes its memtables out of the cache's budget.
		CacheSize:                   e.opts.CacheBytes + 2*memTableBytes,
		MemTableSize:                memTableBytes,
		MemTableStopWritesThreshold: mostMemTables,
		// Every flush spans all chains, so each compaction out of L0 rewrites the whole level below.
		L0CompactionThreshold:      deepL0,
		L0StopWritesThreshold:      100,
		LBaseMaxBytes:              256 << 20,
		CompactionConcurrencyRange: func() (int, int) { return 1, 2 },
		MaxOpenFiles:               footprint.OpenFiles().Tables,
		Logger:                     logger{e},
		EventListener: &pebble.EventListener{
			// Pebble would retry for ever, and hide a full disk behind a stall.
			BackgroundError: func(err error) {
				if !errors.Is(err, pebble.ErrCancelledCompaction) {
					e.isDamage(err)
				}
			},
			FlushBegin:      func(pebble.FlushInfo) { go returnFreeMemory() },
			FlushEnd:        e.usage.noteFlush,
			CompactionBegin: e.failedReads.begin,
			CompactionEnd:   e.failedReads.end,
			DataCorruption: func(info pebble.DataCorruptionInfo) {
				e.failedReads.note()
				e.suspect(info.Path)
			},
			WriteStallBegin: func(info pebble.WriteStallBeginInfo) {
				e.opts.Logger.Warn("the disk is not keeping up with writes", "reason", info.Reason)
				e.demand.hurrying.Add(1)
			},
			WriteStallEnd: func() { e.demand.hurrying.Add(-1) },
		},
	}
	o.AddEventListener(e.sizeListener())
	o.AddEventListener(e.directories.listener())
	// The other levels follow from these.
	o.TargetFileSizes[0] = 16 << 20
	o.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	// The tables are a small part of the data, and compressing them was 40% of what compactions cost.
	o.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })

	o.Experimental.ReadSamplingMultiplier = -1 // no compactions for reads' sake
	o.Experimental.EnableColumnarBlocks = func() bool { return true }
	// An ingest that waits among the memtables would be durable only through Pebble's own log.
	o.Experimental.DisableIngestAsFlushable = func() bool { return true }
	// Pebble must never split a table by itself, here or for an ingest: see withDamagedNeighbours.
	o.Experimental.EnableDeleteOnlyCompactionExcises = func() bool { return false }
	o.Experimental.SpanPolicyFunc = func(start []byte) (policy pebble.SpanPolicy, sectionEnd []byte, err error) {
		// Pebble would take a key's later fields for old versions, and store them out of the way.
		return pebble.SpanPolicy{DisableValueSeparationBySuffix: true}, []byte{start[0] + 1}, nil
	}
	o.EnsureDefaults()
	return o
}

// watchDepth tells the demand, once a second, how far compactions are behind. Every miss pays for a deep L0.
func (e *Engine) watchDepth(now time.Time) {
	if e.watched.Swap(now.Unix()) != now.Unix() {
		e.demand.depth.Store(e.db.Metrics().Levels[0].Sublevels)
	}
}

// merger folds a record's deltas together, as Pebble meets them.
type merger struct{ merged, spare record.Record }

var mergers = sync.Pool{New: func() any { return new(merger) }}

func newMerger(_, value []byte) (pebble.ValueMerger, error) {
	m := mergers.Get().(*merger)
	m.merged = append(m.merged[:0], value...)
	return m, nil
}

func (m *merger) MergeNewer(value []byte) error {
	m.merged, m.spare = record.Merge(m.spare, m.merged, value), m.merged
	return nil
}

func (m *merger) MergeOlder(value []byte) error {
	m.merged, m.spare = record.Merge(m.spare, value, m.merged), m.merged
	return nil
}

// Finish makes a whole record of deltas that have none beneath them: Batch.ChangeUnread may have made the key.
func (m *merger) Finish(includesBase bool) ([]byte, io.Closer, error) {
	if includesBase && !m.merged.IsWhole() {
		m.merged, m.spare = record.Merge(m.spare, record.Empty, m.merged), m.merged
	}
	return m.merged, m, nil
}

func (m *merger) Close() error {
	mergers.Put(m)
	return nil
}

type logger struct{ *Engine }

func (l logger) Infof(format string, args ...any) {
	l.opts.Logger.Debug("pebble: " + fmt.Sprintf(format, args...))
}

func (l logger) Errorf(format string, args ...any) {
	l.opts.Logger.Error("pebble: " + fmt.Sprintf(format, args...))
}

func (l logger) Fatalf(format string, args ...any) { l.check(fmt.Errorf(format, args...)) }
