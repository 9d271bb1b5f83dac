package engine

import (
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallow-arcade/picket/internal/store/disk"
	"github.com/tallow-arcade/picket/internal/store/pacer"
)

func testOptions(t testing.TB) Options {
	return Options{Dir: "state", IncomingDir: "incoming", FS: vfs.NewMem(), Logger: slog.New(slog.DiscardHandler), Pacer: new(pacer.Pacer), Waits: new(disk.Waits),
		IDsInFiles:  func() bool { return true },
		Spare:       func() int64 { return 1 << 40 },
		BeforeTable: func() {}, NextBlob: func() uint32 { return 0 },
		Damaged: func(err error) { t.Error(err) }, Fail: func(err error) { panic(err) }}
}

// Each report that names no table, and that none turns out to explain, counts towards giving up all the data.
func TestACutExplainsTheReportsOfDamageBeforeIt(t *testing.T) {
	opts, cuts := testOptions(t), 0
	opts.Damaged = func(error) { cuts++ }
	opts.Fail = func(err error) { t.Fatalf("after %d cuts: %v", cuts, err) }
	e, err := Open(opts)
	must(t, err)
	defer e.Close()
	e.stopCutter()
	must(t, e.db.Set(appendRow(nil, 1, []byte("key"), nil), nil, pebble.NoSync))
	e.Flush()
	for range 2 {
		for range maxUnexplained {
			e.isDamage(pebble.ErrCorruption)
			e.CutOutDamage()
		}
		for before := cuts; cuts == before; e.CutOutDamage() { // A compaction may take the table first.
			e.suspect(e.tablePath(e.liveTables()[0]))
		}
	}
}

// It has no table, since one that a compaction removes amid a search would pass for the explanation.
func TestUnexplainedReportsOfDamageEndInFailure(t *testing.T) {
	var failure error
	opts := testOptions(t)
	opts.Fail = func(err error) { failure = err }
	e, err := Open(opts)
	must(t, err)
	defer e.Close()
	e.stopCutter()
	for reports := 1; reports <= maxUnexplained+1; reports++ {
		e.isDamage(pebble.ErrCorruption)
		if e.CutOutDamage(); (failure != nil) != (reports > maxUnexplained) {
			t.Fatalf("after %d reports: %v", reports, failure)
		}
	}
}

func TestOpenDoesNotWaitForACompaction(t *testing.T) {
	opts := testOptions(t)
	e, err := Open(opts)
	must(t, err)
	must(t, e.Close())

	behind := e.pebbleOptions()
	behind.DisableAutomaticCompactions = true
	db, err := pebble.Open(opts.Dir, behind)
	must(t, err)
	for range 2 * deepL0 {
		must(t, db.Set(appendRow(nil, 1, []byte("key"), nil), nil, pebble.NoSync))
		must(t, db.Flush())
	}
	must(t, db.Close())

	opened, compacting := make(chan struct{}), make(chan struct{}, 2*deepL0)
	opts.BeforeTable = func() {
		compacting <- struct{}{}
		select {
		case <-opened:
		case <-time.After(20 * time.Second):
			t.Error("Open is waiting for a compaction")
		}
	}
	e, err = Open(opts)
	must(t, err)
	close(opened)
	<-compacting // It must still happen, with no write to set it off.
	must(t, e.Close())
}
