package feed

import (
	"bytes"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/store/blob"
	"github.com/tallow-arcade/picket/internal/store/disk"
)

const (
	retention = 320 * time.Second
	// slack is how much longer than that a node may serve an entry: its block's span, and the wait for a trim.
	slack = retention/filesKept + time.Second
)

// history is a chain's log, and when each entry was really made. The entries' own dates are nonsense.
type history struct {
	entries []kv.Entry
	made    []time.Time
}

func (h *history) add(effects kv.Batch) {
	at := view.Position{View: 1, Seq: view.Seq(len(h.entries) + 1)}
	date := time.Now().Add(time.Duration(at.Seq*7919%5-2) * 48 * time.Hour)
	h.entries = append(h.entries, kv.Entry{Position: at, PrevView: 1, Time: kv.Timestamp(date.UnixMilli()), Effects: effects})
	h.made = append(h.made, time.Now())
}

func (h *history) write(value string) {
	var effects kv.Batch
	effects.Add(kv.Op{Kind: kv.Put, Key: []byte("dkey"), Value: []byte(value)})
	h.add(effects)
}

// node has one chain's feed, and replays the log as a store does.
type node struct {
	t *testing.T
	*history
	fs         *vfs.MemFS
	store      *Store // nil while it is down
	checkpoint disk.Checkpoint
	added      []time.Time // when each applied entry was last given to the feed, or when the node started, if that is later
}

func newNode(t *testing.T, h *history) *node {
	n := &node{t: t, history: h, fs: vfs.NewCrashableMem()}
	n.start()
	t.Cleanup(func() { n.crash(0) })
	return n
}

func (n *node) must(err error) {
	n.t.Helper()
	if err != nil {
		n.t.Fatal(err)
	}
}

func (n *node) start() {
	blobs, err := blob.Open(blob.Options{Dir: "blobs", FS: n.fs, Check: n.must})
	n.must(err)
	n.store, err = Open(Options{Limits: Limits{retention, 1 << 30}, Dir: "feed", FS: n.fs, Blobs: blobs,
		Logger: slog.New(slog.DiscardHandler), Damaged: n.must, Check: n.must})
	n.must(err)
	n.store.Start(map[view.ChainID]disk.Checkpoint{0: n.checkpoint})
	n.added = slices.Repeat([]time.Time{time.Now()}, int(n.checkpoint.Seq))
	n.catchUp()
}

func (n *node) crash(percentKept int) {
	if n.store != nil {
		synctest.Wait()
		n.fs = n.fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percentKept, RNG: rand.New(rand.NewPCG(1, 1))})
		n.must(n.store.Close())
		n.store = nil
	}
}

func (n *node) catchUp() {
	for _, e := range n.entries[len(n.added):] {
		n.store.Chain(0).Add(e, nil)
		n.added = append(n.added, time.Now())
	}
}

func (n *node) writeBack() {
	n.store.Chain(0).Seal()
	n.store.Sync()
	n.checkpoint.Position = view.Position{View: 1, Seq: view.Seq(len(n.added))}
}

func (n *node) copyFrom(source *node) {
	var stream bytes.Buffer
	upTo := view.Seq(len(source.added))
	n.must(source.store.Chain(0).Send(&stream, upTo, nil))
	copied, err := n.store.Chain(0).Receive(&stream, upTo)
	n.must(err)
	defer copied.Release()
	n.store.Sync()
	n.checkpoint = disk.Checkpoint{Position: view.Position{View: 1, Seq: upTo}, Generation: n.checkpoint.Generation + 1}
	n.store.Chain(0).Replace(copied, n.checkpoint.Generation)
	n.added = slices.Repeat([]time.Time{time.Now()}, int(upTo))
}

// expired returns how many entries the node no longer serves. It must serve all the others.
func (n *node) expired() int {
	n.t.Helper()
	synctest.Wait()
	c, newest := n.store.Chain(0), view.Seq(len(n.added))
	oldest, any := c.Oldest(newest)
	if !any {
		oldest.Seq = newest
	}
	for seq := view.Seq(1); seq <= newest; seq++ {
		if served := len(c.Entries(seq)) > 0; served != (seq > oldest.Seq) {
			n.t.Fatalf("the feed starts after entry %d of %d, but serves entry %d: %t", oldest.Seq, newest, seq, served)
		}
	}
	return int(oldest.Seq)
}

func (n *node) filesHave(text string) bool {
	names, err := n.fs.List("feed")
	n.must(err)
	return slices.ContainsFunc(names, func(name string) bool {
		data, _ := disk.ReadFile(n.fs, "feed/"+name)
		return bytes.Contains(data, []byte(text))
	})
}

// check is F5.
func (n *node) check() {
	n.t.Helper()
	expired := n.expired()
	if expired > 0 && time.Since(n.made[expired-1]) < retention {
		n.t.Fatalf("entry %d has gone after %v", expired, time.Since(n.made[expired-1]))
	}
	if expired == len(n.added) {
		return
	}
	if had := time.Since(n.added[expired]); had > retention+slack {
		n.t.Fatalf("entry %d is served, though this node has had it for %v", expired+1, had)
	}
	var stretches []time.Duration
	for _, e := range n.entries[expired:len(n.added)] {
		if ran := kv.RunningTimeIn(e.Effects); ran > 0 {
			stretches = append(stretches, ran)
		}
	}
	var ran time.Duration
	for i := 1; i < len(stretches); i++ {
		ran += stretches[i]
	}
	if ran >= retention {
		n.t.Fatalf("entry %d is served, though its chain has since run for %v", expired+1, ran)
	}
}

func TestF5EntriesAgeByRunningTimeAlone(t *testing.T) {
	for seed := range uint64(40) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				random, h, counted := rand.New(rand.NewPCG(seed, 0)), new(history), time.Now()
				nodes := []*node{newNode(t, h), newNode(t, h)}
				for range 200 {
					i := random.IntN(2)
					switch n, other, event := nodes[i], nodes[1-i], random.IntN(20); {
					case event < 5:
						h.write("value")
					case event < 8 && seed%4 > 0: // The other chains have a head of format 8.
						h.add(kv.WithRunningTime(time.Since(counted), nil))
						counted = time.Now()
					case event < 13:
						time.Sleep(time.Duration(random.Int64N(int64(retention) >> random.IntN(6))))
					case n.store == nil:
						n.start()
					case event < 15:
						n.crash(50 * random.IntN(3))
					case event < 19:
						n.writeBack()
					case other.store != nil:
						n.copyFrom(other)
					}
					for _, n := range nodes {
						if n.store != nil {
							n.catchUp()
							n.check()
						}
					}
				}
			})
		})
	}
}

func TestF5AReplayRevivesNoEntry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNode(t, new(history))
		n.write("erased")
		n.catchUp()
		time.Sleep(retention / 2)
		n.write("recent")
		n.catchUp()
		time.Sleep(retention/2 + 2*slack)
		n.crash(0)
		n.start()
		if n.writeBack(); n.expired() != 1 || n.filesHave("erased") {
			t.Errorf("%d entries have expired, want the first; the files have it: %t", n.expired(), n.filesHave("erased"))
		}
	})
}

// Nothing is logged meanwhile, as when the chain is down.
func TestF5ANodeThatKeepsRestartingDropsItsFiles(t *testing.T) {
	for _, lasts := range []time.Duration{1500 * time.Millisecond, 7 * time.Second, 100 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			n := newNode(t, new(history))
			n.write("erased")
			n.catchUp()
			n.writeBack()
			var ran time.Duration
			for ; n.expired() == 0 || n.filesHave("erased"); ran += lasts {
				if ran > 2*retention {
					t.Fatalf("a node that lasts for %v has an entry after %v", lasts, ran)
				}
				time.Sleep(lasts)
				n.crash(0)
				time.Sleep(retention)
				n.start()
			}
			if ran < retention {
				t.Errorf("a node that lasts for %v has dropped an entry after %v", lasts, ran)
			}
		})
	}
}

func TestF5ACopyAtTheLastMomentLeavesTheFilesInTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := new(history)
		source, learner := newNode(t, h), newNode(t, h)
		h.write("erased")
		source.catchUp()
		source.writeBack()
		time.Sleep(retention - time.Second)
		if learner.copyFrom(source); !learner.filesHave("erased") {
			t.Fatal("the copy lacks an entry that has not expired")
		}
		time.Sleep(retention * 9 / 8)
		if synctest.Wait(); source.filesHave("erased") || learner.filesHave("erased") {
			t.Error("it has outlasted 2⅛ times the retention")
		}
	})
}

// dropStamps leaves the indexes as a release of format 8 writes them, and returns how many labels it would find.
func (n *node) dropStamps() (count int) {
	n.must(disk.Remove(n.fs, "feed/"+agesFile))
	names, err := n.fs.List("feed")
	n.must(err)
	for _, name := range slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, ".index") }) {
		index, err := disk.ReadFile(n.fs, "feed/"+name)
		n.must(err)
		labels := slices.DeleteFunc(slices.Collect(slices.Chunk(index, labelLen)), func(label []byte) bool { return !sound(label) })
		n.must(disk.ReplaceFile(n.fs, "feed/"+name, slices.Concat(labels...)))
		count += len(labels)
	}
	return count
}

func TestF5FilesWithoutStampsOpenWholeAndExpire(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNode(t, new(history))
		for range 5 {
			n.write("old")
			n.catchUp()
			n.writeBack()
			time.Sleep(retention / 10)
		}
		if n.crash(0); n.dropStamps() != 5 {
			t.Fatal("a release of format 8 would not find each block once")
		}
		for ran := time.Duration(0); ran < retention; ran += retention / 4 {
			if n.start(); n.expired() > 0 {
				t.Fatalf("entries have gone after %v", ran)
			}
			n.write("new")
			n.catchUp()
			n.writeBack()
			time.Sleep(retention / 4)
			n.crash(0)
		}
		n.start()
		time.Sleep(5 * slack) // Each restart may have lost some.
		if n.expired() != 6 || n.filesHave("old") {
			t.Errorf("%d entries have expired, want 6; the files have the old ones: %t", n.expired(), n.filesHave("old"))
		}
	})
}

// The clocks are right here, but for the one entry that each case dates.
func TestF5AnUpgradeMakesNoEntryYounger(t *testing.T) {
	const days = 48 * time.Hour
	for name, c := range map[string]struct {
		misdated    int
		by          time.Duration
		wantExpired int
	}{
		"all dates are right":      {0, 0, 5},
		"a late one is far ahead":  {8, days, 5},
		"the newest is far ahead":  {9, days, 5},
		"a late one is far behind": {8, -days, 5},
		"an early one is ahead":    {2, days, 2},
	} {
		synctest.Test(t, func(t *testing.T) {
			n := newNode(t, new(history))
			for i := range 10 { // Their ages will be from 1.8 times the retention down to 0.
				n.write(fmt.Sprint("value", i))
				date := time.Now().Add(time.Duration(i-9) * retention / 5)
				if i == c.misdated {
					date = date.Add(c.by)
				}
				n.entries[i].Time = kv.Timestamp(date.UnixMilli())
				n.catchUp()
				n.writeBack()
				n.crash(0) // Each gets a file of its own.
				n.start()
			}
			n.crash(0)
			n.dropStamps()
			for range 2 {
				if n.start(); n.expired() != c.wantExpired {
					t.Errorf("%s: %d entries have expired, want %d", name, n.expired(), c.wantExpired)
				}
				time.Sleep(2 * time.Second)
				if synctest.Wait(); n.filesHave(fmt.Sprint("value", c.wantExpired-1)) {
					t.Errorf("%s: the files keep an entry that had expired", name)
				}
				n.crash(0)
			}
		})
	}
}

// Each copy makes the entry new to its node, so only the log ends it.
func TestF5CopiesOfCopiesLeaveTheFilesWhenAPurgeSays(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := new(history)
		nodes := []*node{newNode(t, h)}
		h.write("erased")
		const step = longestStretch / 5
		for ran := step; ran <= (Limits{Retention: retention}).Stays(); ran += step {
			source := nodes[len(nodes)-1]
			source.catchUp()
			source.writeBack()
			learner := newNode(t, new(history))
			learner.history, nodes = h, append(nodes, learner)
			learner.copyFrom(source)
			if time.Sleep(step); ran%longestStretch == 0 {
				h.add(kv.WithRunningTime(longestStretch, nil))
			}
		}
		if synctest.Wait(); slices.ContainsFunc(nodes, func(n *node) bool { return n.filesHave("erased") }) {
			t.Error("the files have outlasted the time that a purge names")
		}
	})
}

func TestF5AnUpgradeRevivesNoEntryOfALongBlock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNode(t, new(history))
		for i, age := range []time.Duration{9 * retention, retention + time.Second, retention - slack, 9 * retention, 0} {
			n.write("value")
			n.entries[i].Time = kv.Timestamp(time.Now().Add(-age).UnixMilli())
		}
		n.catchUp()
		n.writeBack()
		n.crash(0)
		n.dropStamps()
		n.start()
		learner := newNode(t, new(history))
		if learner.copyFrom(n); n.expired() != 2 || learner.expired() != 2 {
			t.Errorf("%d entries have expired, and %d in a copy; want 2", n.expired(), learner.expired())
		}
	})
}

func TestF5AnUpgradeAfterACrashRevivesNoEntry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		logged := new(history)
		for i, age := range []time.Duration{9 * retention, retention + time.Second, retention - slack, 9 * retention} {
			logged.write("value")
			logged.entries[i].Time = kv.Timestamp(time.Now().Add(-age).UnixMilli())
		}
		n, unapplied := newNode(t, logged), kv.Timestamp(time.Now().UnixMilli())
		for range 2 {
			if n.store.Replayed(func(view.ChainID) kv.Timestamp { return unapplied }); n.expired() != 2 {
				t.Errorf("%d entries have expired, want 2", n.expired())
			}
			time.Sleep(time.Second)
			n.crash(0)
			n.start()
		}
	})
}

func TestF5ARestartCountsTheTimeSinceAnUpgradeOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNode(t, new(history))
		write := func(date time.Time) {
			n.write("value")
			n.entries[len(n.entries)-1].Time = kv.Timestamp(date.UnixMilli())
			n.catchUp()
			n.writeBack()
			n.crash(0)
		}
		write(time.Now())
		n.start()
		write(time.Now().Add(48 * time.Hour))
		n.dropStamps()
		n.start()
		write(time.Now())
		n.start()
		time.Sleep(retention * 6 / 10)
		n.crash(0)
		if n.start(); n.expired() != 0 {
			t.Errorf("%d entries have expired within the retention", n.expired())
		}
	})
}
