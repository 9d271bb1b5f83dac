package store

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/store/blob"
	"github.com/tallow-arcade/picket/internal/store/feed"
)

// feedOptions keep little log, so that only the feed can have the older entries.
func feedOptions(disk vfs.FS, bytes int64) Options {
	opts := testOptions(disk)
	opts.LogBytes, opts.Feed = 256<<10, feed.Limits{Retention: time.Hour, Bytes: bytes}
	return opts
}

// commitMore adds entries of up to 8 KiB to a chain that has the given ones.
func (s *testStore) commitMore(c view.ChainID, log []kv.Entry, count int, age time.Duration) []kv.Entry {
	for range count {
		e := entry(view.Seq(len(log)+1), put("dkey", "", noise(len(log), len(log)*7919%8192)))
		e.Time = kv.Timestamp(time.Now().Add(-age).UnixMilli())
		s.commit(c, e)
		log = append(log, e)
	}
	return log
}

// fed reads a chain's feed from its oldest entry up to its first gap.
func (s *testStore) fed(c view.ChainID) (all []kv.Entry) {
	history := s.Chain(c).History()
	for next := history.Oldest().Seq + 1; next <= history.Newest().Seq; next = all[len(all)-1].Seq + 1 {
		entries := history.Entries(next)
		if all = append(all, entries...); len(entries) == 0 {
			break
		}
	}
	return all
}

func (s *testStore) expectFeed(c view.ChainID, want []kv.Entry) {
	s.t.Helper()
	if got := s.fed(c); !slices.EqualFunc(got, want, func(a, b kv.Entry) bool { return sameEntry(a, b) && a.Time == b.Time }) {
		s.t.Fatalf("chain %d's feed has %d entries after %v, want %d", c, len(got), s.Chain(c).History().Oldest(), len(want))
	}
}

func TestFeedOutlastsPowerCuts(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	disk, logs := vfs.NewCrashableMem(), make([][]kv.Entry, 2)
	for range 12 {
		s := open(t, feedOptions(disk, 64<<20))
		for id, log := range logs {
			c := view.ChainID(id)
			if _, unapplied := s.Chain(c).Recover(); len(unapplied) > 0 {
				must(t, s.apply(c, unapplied...))
			}
			s.expectFeed(c, log)
			logs[id] = s.commitMore(c, log, random.IntN(60), 0)
			if random.IntN(3) == 0 {
				must(t, s.flush())
			} else if random.IntN(3) == 0 {
				must(t, s.sweep())
			}
		}
		disk = disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: random.IntN(2) * 50, RNG: random})
		must(t, s.Close())
	}
}

func TestFeedTravelsWithACopy(t *testing.T) {
	disk := vfs.NewCrashableMem()
	source, learner := open(t, feedOptions(vfs.NewMem(), 64<<20)), open(t, feedOptions(disk, 64<<20))
	defer source.Close()
	learner.commitMore(0, nil, 20, time.Minute) // These must not show afterwards.
	log := source.commitMore(0, nil, 100, 0)

	var stream bytes.Buffer
	must(t, source.Chain(0).WriteCopy(&stream, true, nil))
	if _, err := learner.Chain(0).ReceiveCopy(bytes.NewReader(stream.Bytes()[:stream.Len()-5000]), nil); err == nil {
		t.Fatal("a copy that was cut short was taken")
	}
	snapshot, err := learner.Chain(0).ReceiveCopy(&stream, nil)
	must(t, err)
	must(t, learner.Chain(0).Install(snapshot))
	crashed := disk.CrashClone(vfs.CrashCloneCfg{})
	learner.expectFeed(0, learner.commitMore(0, log, 10, 0))

	must(t, learner.Chain(0).Drop())
	if learner.feed.Trim(); learner.FeedSize() > 0 {
		t.Errorf("a node with no chain keeps %d bytes of feed", learner.FeedSize())
	}
	must(t, learner.Close())
	learner = open(t, feedOptions(crashed, 64<<20))
	defer learner.Close()
	learner.expectFeed(0, log)
}

// feedFiles returns the feed's files but for its links and ages, their size, and all the room that it alone takes.
func feedFiles(t *testing.T, disk vfs.FS) (paths []string, own, size int64) {
	const dir = "node/data/feed/"
	names, err := disk.List(dir)
	must(t, err)
	orphans := map[int]int64{}
	for _, name := range slices.Sorted(slices.Values(names)) {
		if strings.HasPrefix(name, "ages") {
			continue
		}
		info, err := disk.Stat(dir + name)
		must(t, err)
		var pair, id int
		if _, err := fmt.Sscanf(name, "%d.%d.values", &pair, &id); err != nil {
			paths, own = append(paths, dir+name), own+info.Size()
		} else if _, gone := disk.Stat("node/data/blobs/" + blob.FileID(id).String()); gone != nil {
			orphans[id] = info.Size()
		}
	}
	for _, bytes := range orphans {
		size += bytes
	}
	return paths, own, own + size
}

func TestFeedKeepsWithinItsLimits(t *testing.T) {
	const limit = 1 << 20
	disk := vfs.NewMem()
	s := open(t, feedOptions(disk, limit))
	defer s.Close()

	log := s.commitMore(0, nil, 50, 0)
	s.expectFeed(0, log)

	// Each entry overwrites the last, so a sweep leaves nearly all of the large values to the feed alone.
	log = s.commitMore(0, log, 700, 0)
	must(t, s.flush())
	if _, own, _ := feedFiles(t, disk); own > limit/4 {
		t.Error("the feed has written the large values again")
	}
	must(t, s.sweep())
	s.feed.Trim()
	kept := s.fed(0)
	if _, _, size := feedFiles(t, disk); size > limit || kv.SizeOf(kept) < limit*3/4 {
		t.Errorf("%d bytes of entries take %d, with a limit of %d", kv.SizeOf(kept), size, limit)
	}
	s.expectFeed(0, log[len(log)-len(kept):])
}

func TestDamageToTheFeedIsOnlyAGap(t *testing.T) {
	disk := vfs.NewMem()
	s := open(t, feedOptions(disk, 2<<20))
	defer s.Close()
	log := s.commitMore(0, nil, 100, 0)
	must(t, s.flush())
	paths, _, _ := feedFiles(t, disk)
	paths = slices.DeleteFunc(paths, func(path string) bool { return !strings.HasSuffix(path, ".blocks") })
	file, err := disk.OpenReadWrite(paths[1], vfs.WriteCategoryUnspecified)
	must(t, err)
	_, err = file.WriteAt([]byte("damage"), 30)
	must(t, err)
	must(t, file.Close())

	got := s.fed(0)
	if len(got) == 0 || len(got) == len(log) || len(s.Chain(0).History().Entries(100)) == 0 {
		t.Fatalf("%d of %d entries come before the gap, or none after it", len(got), len(log))
	}
	s.expectFeed(0, log[:len(got)])
}

// trimming is a slow copy's link, behind which the source's feed loses its oldest entries.
type trimming struct {
	bytes.Buffer
	trim func()
}

func (w *trimming) Write(p []byte) (int, error) {
	if trim := w.trim; trim != nil && w.Len() > 100<<10 {
		w.trim = nil
		trim()
	}
	return w.Buffer.Write(p)
}

func TestTheOldestEntryLeadsToTheNewest(t *testing.T) {
	source, learner := open(t, feedOptions(vfs.NewMem(), 2<<20)), open(t, feedOptions(vfs.NewMem(), 64<<20))
	defer source.Close()
	defer learner.Close()
	log := source.commitMore(0, nil, 400, 0)
	stream := &trimming{trim: func() {
		source.commitMore(1, nil, 300, 0)
		source.feed.Trim()
	}}
	must(t, source.Chain(0).WriteCopy(stream, true, nil))
	snapshot, err := learner.Chain(0).ReceiveCopy(stream, nil)
	must(t, err)
	must(t, learner.Chain(0).Install(snapshot))
	kept := source.fed(0)
	if len(kept) == 0 || len(kept) > 300 {
		t.Fatalf("the source has kept %d entries", len(kept))
	}
	learner.expectFeed(0, log[len(log)-len(kept):])
}

// runFor logs so much running time, which begins only now.
func (s *testStore) runFor(c view.ChainID, log []kv.Entry, ran time.Duration) []kv.Entry {
	for _, stretch := range []time.Duration{time.Second, ran} {
		e := entry(view.Seq(len(log) + 1))
		e.Effects = kv.WithRunningTime(stretch, nil)
		s.commit(c, e)
		log = append(log, e)
	}
	return log
}

func TestNoDateAgesTheFeedThroughARestartOrACopy(t *testing.T) {
	opts := feedOptions(vfs.NewMem(), 64<<20)
	s := open(t, opts)
	log := s.runFor(0, s.commitMore(0, nil, 30, -48*time.Hour), time.Hour)
	for _, wrongBy := range []time.Duration{time.Minute, 48 * time.Hour, -48 * time.Hour, 0} {
		log = s.commitMore(0, log, 40, wrongBy)
	}
	s.expectFeed(0, log[31:])
	must(t, s.Close())
	s = open(t, opts)
	defer s.Close()
	spare := open(t, feedOptions(vfs.NewMem(), 64<<20))
	defer spare.Close()
	var stream bytes.Buffer
	must(t, s.Chain(0).WriteCopy(&stream, true, nil))
	copied, err := spare.Chain(0).ReceiveCopy(&stream, nil)
	must(t, err)
	must(t, spare.Chain(0).Install(copied))
	for _, s := range []*testStore{s, spare} {
		s.feed.Trim()
		if s.expectFeed(0, log[31:]); len(s.Chain(0).History().Entries(30)) > 0 {
			t.Error("an entry that has expired is served")
		}
	}
}

func TestACopyLeavesExpiredEntriesBehind(t *testing.T) {
	s := open(t, feedOptions(vfs.NewMem(), 64<<20))
	defer s.Close()
	log := []kv.Entry{entry(1, put("dkey", "", []byte("long ago"))), entry(2), entry(3, kv.Op{Kind: kv.Clear, Key: []byte("dkey")}), entry(4)}
	s.commit(0, log...)
	s.runFor(0, log, time.Hour)
	var stream bytes.Buffer
	if must(t, s.Chain(0).WriteCopy(&stream, true, nil)); bytes.Contains(stream.Bytes(), []byte("long ago")) {
		t.Error("it has one")
	}
}

func TestFilesGoAfterTheRetentionWhateverTheirDates(t *testing.T) {
	opts := feedOptions(vfs.NewMem(), 64<<20)
	opts.Feed.Retention = 50 * time.Millisecond
	s := open(t, opts)
	defer s.Close()
	s.commitMore(0, s.commitMore(0, nil, 5, -48*time.Hour), 5, 2*time.Hour)
	must(t, s.flush())
	time.Sleep(opts.Feed.Retention)
	if s.feed.Trim(); s.FeedSize() > 0 {
		t.Errorf("%d bytes outlast the retention", s.FeedSize())
	}
}
