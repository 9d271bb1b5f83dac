package engine

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/record"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/store/disk"
)

const testGroups, keysInGroup = 40, 6

func testGroup(n int) kv.Group { return kv.Group{kv.SpaceData, 0, byte(n / 4), 0xff, byte(n%4) * 85} }

func testKey(group, n int) []byte {
	g := testGroup(group)
	return append(g[:], "key-key"[:n]...)
}

// listed returns what a walk yields, as text.
func listed(walk func(kv.Group, func([]byte, record.Record) bool) bool, g kv.Group) (all string) {
	whole := walk(g, func(key []byte, stored record.Record) bool {
		all += fmt.Sprintf("%q=%x ", key, SumOf(stored))
		return true
	})
	return fmt.Sprint(all, whole)
}

func changeAtRandom(e *Engine, random *rand.Rand) {
	chain, value := view.ChainID(random.IntN(2)), func() []byte { return bytes.Repeat([]byte{byte(random.Int())}, random.IntN(900)) }
	if random.IntN(15) == 0 {
		copied := e.NewReplacement(chain)
		for group := random.IntN(3); group < testGroups; group += 1 + random.IntN(3) {
			e.check(copied.Add(kv.Op{Kind: kv.Put, Key: testKey(group, 1), Value: value()}))
		}
		e.check(copied.Install(disk.Checkpoint{}))
		return
	}
	b := e.NewBatch(chain)
	if from := random.IntN(testGroups); random.IntN(8) == 0 {
		b.Fill(Spans{{testKey(from, random.IntN(3)), testKey(from+random.IntN(3), 4)}})
	}
	for i := random.IntN(40); i < testGroups*keysInGroup; i += 1 + random.IntN(1+random.IntN(40)) {
		delta := []record.Record{record.Empty, record.NewWhole(nil).Add(nil, value()), record.NewDelta().Add([]byte{byte(random.IntN(4))}, value())}
		b.ChangeRecord(testKey(i/keysInGroup, i%keysInGroup), delta[min(random.IntN(4), 2)])
	}
	b.Commit(disk.Checkpoint{})
}

// compareAtOnce returns how many groups GroupAtOnce serves, which must be as Pebble has them.
func compareAtOnce(t *testing.T, e *Engine, chain view.ChainID) (served int) {
	e.directories.mu.Lock() // No other directory is made meanwhile.
	defer e.directories.mu.Unlock()
	for _, table := range e.directories.open {
		if table != nil {
			table.inMemory = true // as it is
		}
	}
	r := e.Read(chain)
	defer r.Close()
	atOnce := func(g kv.Group, yield func([]byte, record.Record) bool) bool { return e.GroupAtOnce(chain, g, yield) }
	for group := range testGroups {
		if got, want := listed(atOnce, testGroup(group)), listed(r.NextGroup, testGroup(group)); got == want {
			served++
		} else if got != "false" {
			t.Fatalf("at once: got %s, want %s", got, want)
		}
	}
	return served
}

// Readers and snapshots stay open across changes, so the tables have several rows of a key, and directories go stale.
func TestTheDirectoryShowsWhatPebbleDoes(t *testing.T) {
	for seed := range uint64(3) {
		random := rand.New(rand.NewPCG(seed, 0))
		e, err := Open(testOptions(t))
		must(t, err)
		var readers []*Reader
		held, direct, atOnce := e.Snapshot(0), 0, 0
		for step := range 100 {
			changeAtRandom(e, random)
			switch random.IntN(12) {
			case 0:
				e.Compact(t.Context())
			case 1:
				held.Close()
				held = e.Snapshot(0)
			case 2, 3, 4, 5, 6:
				e.Flush()
			}
			if random.IntN(3) > 0 {
				e.RenewDirectory(t.Context())
			}
			if readers = append(readers, e.Read(view.ChainID(random.IntN(2)))); len(readers) > 2 {
				readers[0].Close()
				readers = readers[1:]
			}
			if step%5 == 0 {
				atOnce += compareAtOnce(t, e, view.ChainID(step%2))
			}
			for i := range testGroups * len(readers) {
				r, g := readers[i/testGroups], testGroup(i%testGroups)
				if r.directGroup(g) {
					direct++
				}
				if got, want := listed(r.Group, g), listed(r.NextGroup, g); got != want {
					t.Fatalf("seed %d, step %d: got %s, want %s", seed, step, got, want)
				}
			}
		}
		if direct < 500 || atOnce < 20 {
			t.Errorf("seed %d: the directory served only %d reads, and %d at once", seed, direct, atOnce)
		}
		for _, r := range readers {
			r.Close()
		}
		held.Close()
		must(t, e.Close())
	}
}

func TestTheDirectoryLeavesABadBlockToPebble(t *testing.T) {
	opts := testOptions(t)
	opts.Damaged = func(error) {}
	e, err := Open(opts)
	must(t, err)
	defer e.Close()
	b := e.NewBatch(1)
	b.ChangeRecord(testKey(0, 1), record.NewWhole(nil).Add(nil, []byte("a wallet")))
	b.Commit(disk.Checkpoint{Position: view.Position{Seq: 1}})
	e.Flush()
	e.RenewDirectory(t.Context())
	r := e.Read(1)
	defer r.Close()
	if !r.directGroup(testGroup(0)) {
		t.Fatal("the directory does not serve the group")
	}
	for _, table := range e.liveTables() {
		data, _ := opts.FS.(*vfs.MemFS).UnsafeGetFileDataBuffer(e.tablePath(table))
		if at := bytes.Index(data, []byte("a wallet")); at >= 0 {
			data[at]++
		}
	}
	if got := listed(r.Group, testGroup(0)); got != "false" {
		t.Errorf("a bad block showed %s", got)
	}
}

func TestTheDirectoryShowsNothingOfAHole(t *testing.T) {
	e, err := Open(testOptions(t))
	must(t, err)
	defer e.Close()
	b := e.NewBatch(1)
	b.ChangeRecord(testKey(0, 1), record.NewWhole(nil).Add(nil, []byte("a wallet")))
	b.Commit(disk.Checkpoint{Position: view.Position{Seq: 1}})
	e.Flush()
	e.RenewDirectory(t.Context())
	e.Lose(1, SpanOf(testKey(0, 1)))
	r := e.Read(1)
	defer r.Close()
	if got := listed(r.Group, testGroup(0)); got != "false" {
		t.Errorf("a hole showed %s", got)
	}
	if e.GroupAtOnce(1, testGroup(1), nil) {
		t.Error("a chain with a hole was read at once")
	}
}
