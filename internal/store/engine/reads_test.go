package engine

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/store/disk"
	"github.com/tallow-arcade/picket/internal/store/pacer"
	"github.com/tallow-arcade/picket/internal/sys/wait"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func openOn(t *testing.T, files vfs.FS) *Engine {
	e, err := Open(Options{Dir: "state", IncomingDir: "incoming", FS: files, Logger: slog.New(slog.DiscardHandler), Pacer: new(pacer.Pacer), Waits: new(disk.Waits),
		IDsInFiles:  func() bool { return true },
		Spare:       func() int64 { return 1 << 40 },
		BeforeTable: func() {}, NextBlob: func() uint32 { return 0 },
		Damaged: func(error) {}, Fail: func(err error) { panic(err) }})
	must(t, err)
	t.Cleanup(func() { must(t, e.Close()) })
	return e
}

// An earlier release copied tables with value blocks, and Pebble drops the error if a compaction's last value is in a bad one.
func TestACompactionDoesNotEmptyADamagedValue(t *testing.T) {
	files := vfs.NewMem()
	e := openOn(t, files)
	e.stopCutter() // which may come too late
	key, last := []byte{kv.SpaceReceipt, 'k'}, []byte("the last value")
	file, err := files.Create("old.sst", vfs.WriteCategoryUnspecified)
	must(t, err)
	old := sstable.NewWriter(newSteadyFile(file), e.pebble.MakeWriterOptions(6, e.db.TableFormat()))
	must(t, old.Set(appendRow(nil, 1, key, []byte("a")), []byte("the first value")))
	must(t, old.Set(appendRow(nil, 1, key, []byte("b")), last))
	must(t, old.Close())
	data, err := files.UnsafeGetFileDataBuffer("old.sst")
	must(t, err)
	must(t, e.db.Ingest(t.Context(), []string{"old.sst"}))
	data[bytes.Index(data, last)] ^= 1
	if e.isGood(e.tablePath(e.liveTables()[0])) {
		t.Error("the table passes its check")
	}

	must(t, e.db.Set(appendRow(nil, 1, key, []byte("a")), []byte("changed"), pebble.NoSync))
	e.NewBatch(1).Commit(disk.Checkpoint{Committed: 1})
	e.Flush()
	ctx, cancel := context.WithCancel(t.Context())
	var watcher sync.WaitGroup
	watcher.Go(func() { // Pebble tries again until the table has been cut out.
		for e.db.Metrics().Compact.CancelledCount == 0 && wait.Sleep(ctx, time.Millisecond) {
		}
		cancel()
	})
	e.Compact(ctx)
	cancel()
	watcher.Wait()
	e.CutOutDamage()
	r := e.Read(1)
	defer r.Close()
	if value, _ := r.Row(key, []byte("b")); r.Err() == nil {
		t.Errorf("the damaged value reads as %q", value)
	}
}

func TestACopyHasNoValueBlocks(t *testing.T) {
	e := openOn(t, vfs.NewMem())
	r := e.NewReplacement(1)
	for i := range 10 {
		must(t, r.Add(kv.Op{Kind: kv.Put, Key: []byte{kv.SpaceReceipt}, Field: fmt.Append(nil, i), Value: []byte(strings.Repeat("v", 100))}))
	}
	must(t, r.Install(disk.Checkpoint{}))
	for _, table := range e.liveTables() {
		must(t, e.withTable(e.tablePath(table), func(table *sstable.Reader, _ sstable.ReadableFile) error {
			if table.Attributes.Has(sstable.AttributeValueBlocks) {
				t.Error("it has some")
			}
			return nil
		}))
	}
}
