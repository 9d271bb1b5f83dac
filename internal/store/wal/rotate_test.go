package wal

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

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
func (emptyTables) Flush()                                    {}

func TestASparesZerosAreSpreadOutButHoldUpNoWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, err := Open(Options{
			Dir: "log", FS: vfs.NewMem(), Bytes: segmentsPerLog * 4 * disk.SyncBytes, Logger: slog.Default(), Tables: emptyTables{},
			Synced: func(view.ChainID, uint64) {}, Wrote: func(int, time.Duration) {},
			Check: func(err error) {
				if err != nil {
					panic(err)
				}
			},
		})
		if err != nil {
			t.Fatal(err)
		}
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
