package store

import (
	"errors"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
)

const (
	memTableBytes = 64 << 20
	// separateFrom is the size from which a value lives in a blob file, where
	// compactions leave it alone.
	separateFrom = 1 << 10
	// Pebble starts to compact at half so many sublevels in L0.
	deepL0 = 16
)

// engineOptions favour writing, since the cache of keys spares Pebble most reads.
func (s *Store) engineOptions() *pebble.Options {
	o := &pebble.Options{
		FS:                 blobCheckFS{bufferedFS{s.opts.FS, s.throttle}, s},
		FormatMajorVersion: pebble.FormatValueSeparation,
		Comparer:           comparer,
		DisableWAL:         true,
		// Pebble takes its memtables out of the cache's budget.
		CacheSize:                   s.opts.blockCacheBytes() + 2*memTableBytes,
		MemTableSize:                memTableBytes,
		MemTableStopWritesThreshold: 4,
		// Every flush spans all chains, so each compaction out of L0 rewrites the whole level below.
		L0CompactionThreshold:      deepL0,
		L0StopWritesThreshold:      100,
		LBaseMaxBytes:              256 << 20,
		CompactionConcurrencyRange: func() (int, int) { return 1, 3 },
		Logger:                     engineLogger{s},
		EventListener: &pebble.EventListener{
			// Pebble would retry for ever, and hide a full disk behind a stall.
			BackgroundError: func(err error) {
				if !errors.Is(err, pebble.ErrCancelledCompaction) {
					s.check(err)
				}
			},
			DataCorruption: func(info pebble.DataCorruptionInfo) { s.check(damaged("%s: %v", info.Path, info.Details)) },
			WriteStallBegin: func(info pebble.WriteStallBeginInfo) {
				s.opts.Logger.Warn("the disk is not keeping up with writes", "reason", info.Reason)
				s.throttle.hurrying.Add(1)
			},
			CompactionBegin:      func(pebble.CompactionInfo) { s.compactions.Add(1) },
			CompactionEnd:        func(pebble.CompactionInfo) { s.compactions.Add(-1) },
			BlobFileRewriteBegin: func(pebble.BlobFileRewriteInfo) { s.compactions.Add(1) },
			BlobFileRewriteEnd:   func(pebble.BlobFileRewriteInfo) { s.compactions.Add(-1) },
			WriteStallEnd:        func() { s.throttle.hurrying.Add(-1) },
		},
	}
	// The other levels follow from these.
	o.TargetFileSizes[0] = 16 << 20
	o.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	o.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionFastest })

	o.Experimental.ReadSamplingMultiplier = -1 // no compactions for reads' sake
	o.Experimental.EnableColumnarBlocks = func() bool { return true }
	// An ingest that waits among the memtables would be durable only through the WAL.
	o.Experimental.DisableIngestAsFlushable = func() bool { return true }
	o.Experimental.SpanPolicyFunc = func([]byte) (pebble.SpanPolicy, []byte, error) {
		// Pebble would take a key's later fields for old versions, and store them out of the way.
		return pebble.SpanPolicy{DisableValueSeparationBySuffix: true}, nil, nil
	}
	o.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
		return pebble.ValueSeparationPolicy{
			Enabled:     true,
			MinimumSize: separateFrom,
			// Large values are read one at a time, so they gain nothing from being
			// gathered into few files. They are rewritten to reclaim space.
			MaxBlobReferenceDepth: 100,
			RewriteMinimumAge:     time.Minute,
			TargetGarbageRatio:    0.3,
		}
	}
	o.EnsureDefaults()
	return o
}

type engineLogger struct{ *Store }

func (l engineLogger) Infof(format string, args ...any) {
	l.opts.Logger.Debug("pebble: " + fmt.Sprintf(format, args...))
}

func (l engineLogger) Errorf(format string, args ...any) {
	l.opts.Logger.Error("pebble: " + fmt.Sprintf(format, args...))
}

func (l engineLogger) Fatalf(format string, args ...any) { l.check(fmt.Errorf(format, args...)) }
