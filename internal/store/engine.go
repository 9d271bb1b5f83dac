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
)

func (s *Store) engineOptions() *pebble.Options {
	o := &pebble.Options{
		FS:                 s.opts.FS,
		FormatMajorVersion: pebble.FormatValueSeparation,
		DisableWAL:         true,
		// Pebble takes its memtables out of the cache's budget.
		CacheSize:                   s.opts.CacheBytes + 2*memTableBytes,
		MemTableSize:                memTableBytes,
		MemTableStopWritesThreshold: 4,
		L0StopWritesThreshold:       100,
		CompactionConcurrencyRange:  func() (int, int) { return 1, 3 },
		Logger:                      engineLogger{s},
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
			},
		},
	}
	o.Levels[0].FilterPolicy = bloom.FilterPolicy(10) // the other levels inherit it
	// An ingest that waits among the memtables would be durable only through the WAL.
	o.Experimental.DisableIngestAsFlushable = func() bool { return true }
	o.Experimental.EnableColumnarBlocks = func() bool { return true }
	o.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
		return pebble.ValueSeparationPolicy{
			Enabled:               true,
			MinimumSize:           separateFrom,
			MaxBlobReferenceDepth: 10,
			RewriteMinimumAge:     5 * time.Minute,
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
