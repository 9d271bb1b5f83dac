package wal

import (
	"context"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/store/disk"
)

// The log's other tests are those of package store, where it has tables to go with it.

func TestWhatWasFlushedSaysNothingOfAReplacedChain(t *testing.T) {
	var c Chain
	fill := func(generation uint64, last view.Seq) {
		c.Reset(disk.Checkpoint{Generation: generation})
		for seq := range last {
			c.index.add(&record{generation: generation, entry: kv.Entry{Position: view.Position{Seq: seq + 1}}}, place{})
		}
		c.SetApplied(last)
	}
	flushed := disk.Checkpoint{Position: view.Position{Seq: 3}}
	if fill(0, 3); c.needs(segment{}, flushed) {
		t.Error("entries that are flushed hold their segment")
	}
	if fill(1, 2); !c.needs(segment{}, flushed) {
		t.Error("the new log's entries pass for the old one's")
	}
}

type emptyTables struct{}

func (emptyTables) Flushed() map[view.ChainID]disk.Checkpoint { return nil }
func (emptyTables) Flush(context.Context)                     {}

func TestASparesZerosAreSpreadOutButHoldUpNoWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := openLog(t, vfs.NewMem(), segmentsPerLog*4*disk.SyncBytes, emptyTables{})
		entry := kv.Entry{Effects: make(kv.Batch, 256<<10)}
		fill := func(segments uint32) {
			for until := l.writer.currentNumber.Load() + segments; l.writer.currentNumber.Load() < until; l.Drain() {
				entry.Seq++
				l.Chain(0).Append([]kv.Entry{entry}, 0)
			}
			synctest.Wait()
		}
		fillInASecond := func() {
			time.Sleep(time.Second)
			fill(1)
			if len(l.writer.spare) > 0 {
				t.Error("the zeros were written at once")
			}
		}
		fill(4)
		fillInASecond()
		time.Sleep(time.Second / 2)
		if len(l.writer.spare) == 0 {
			t.Error("the spare was not ready in half the time")
		}

		fillInASecond()
		began := time.Now()
		fill(2)
		fillInASecond()
		if err := l.Close(); err != nil || time.Since(began) != time.Second {
			t.Errorf("a burst and closing waited %v for zeros; the error is %v", time.Since(began)-time.Second, err)
		}
	})
}

// slowTables flush only when they are let.
type slowTables struct {
	log     *Log
	let     chan struct{}
	flushed atomic.Uint64
}

func (t *slowTables) Flushed() map[view.ChainID]disk.Checkpoint {
	return map[view.ChainID]disk.Checkpoint{0: {Position: view.Position{Seq: view.Seq(t.flushed.Load())}}}
}

func (t *slowTables) Flush(context.Context) {
	<-t.let
	t.flushed.Store(uint64(t.log.Chain(0).Applied()))
}

func testOptions(fs vfs.FS, bytes int64, tables Tables) Options {
	return Options{
		Dir: "log", FS: fs, Bytes: bytes, Logger: slog.Default(), Tables: tables,
		Synced: func(view.ChainID, uint64) {}, Wrote: func(int, time.Duration) {},
		Check: func(err error) {
			if err != nil {
				panic(err)
			}
		},
	}
}

func openLog(t *testing.T, fs vfs.FS, bytes int64, tables Tables) *Log {
	l, err := Open(testOptions(fs, bytes, tables))
	if err != nil {
		t.Fatal(err)
	}
	return l
}

// logUntilStuck appends and applies entries of a size, up to so many bytes. It returns how many of those were synced.
func logUntilStuck(l *Log, size, bytes int) (synced int) {
	for c := l.Chain(0); synced < bytes; synced += size {
		seq := c.Tip().Seq + 1
		c.Append([]kv.Entry{{Position: view.Position{Seq: seq}, Effects: make(kv.Batch, size-200)}}, 0)
		if synctest.Wait(); l.Backlog() > 0 {
			break
		}
		c.SetApplied(seq)
	}
	return synced
}

func TestAFlushHoldsUpNoWriteUntilTheLogHasGrownByHalf(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size = segmentsPerLog * 2 * pageSize
		tables := &slowTables{let: make(chan struct{})}
		l := openLog(t, vfs.NewMem(), size, tables)
		tables.log = l
		if synced := logUntilStuck(l, pageSize, 3*size); synced < size*3/2 || synced > size*7/4 {
			t.Errorf("a log of %d bytes took %d while the tables hung", size, synced)
		}
		close(tables.let)
		l.Drain()
		if logUntilStuck(l, pageSize, 4*pageSize); l.Surplus() > 0 {
			t.Errorf("after the flush, the log is still %d bytes too large", l.Surplus())
		}
		if err := l.Close(); err != nil {
			t.Error(err)
		}
	})
}

func TestASegmentGrowsWhileItsSpareIsLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const segment, entry = 2 * disk.SyncBytes, 256 << 10
		var stalled atomic.Bool
		resume := make(chan struct{})
		l := openLog(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpOpenDir && stalled.Load() {
				<-resume
			}
			return nil
		})), segmentsPerLog*segment, emptyTables{})
		logUntilStuck(l, entry, 2*segment)
		stalled.Store(true)
		for before := l.writer.currentNumber.Load(); l.writer.currentNumber.Load() == before; {
			logUntilStuck(l, entry, entry)
		}
		if synced := entry + logUntilStuck(l, entry, 2*segment); synced != segment*3/2 {
			t.Errorf("a segment of %d bytes took %d", segment, synced)
		}
		close(resume)
		if err := l.Close(); err != nil {
			t.Error(err)
		}
	})
}
