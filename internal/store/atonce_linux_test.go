package store

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/store/disk"
)

// readsWithoutWaiting reports whether the file system of the test's folders can tell what the page cache has.
func readsWithoutWaiting(t *testing.T) bool {
	f, err := os.Create(filepath.Join(t.TempDir(), "probe"))
	must(t, err)
	defer f.Close()
	_, err = f.WriteString("cached")
	must(t, err)
	return disk.IsInMemory(f.Fd()) || disk.ReadCached(f.Fd(), make([]byte, 1), 0)
}

// Another goroutine fetches and evicts all the while, so its fills meet writes, write-backs and stale directories.
func TestAFetchAtOnceNeverCachesAnOldValue(t *testing.T) {
	t.Parallel()
	const groups, keys = 8, 3
	opts := testOptions(unsynced{vfs.Default})
	opts.Dir = t.TempDir()
	first := entry(1, groupsOf(groups, keys-1, 10)...)
	s := open(t, opts)
	s.commit(1, first)
	must(t, s.Close())
	s = open(t, opts)
	defer s.Close()
	c := s.Chain(1)
	fetch := func(key string) bool {
		s.small.Delete(1, []byte(key))
		return c.FetchAtOnce([][]byte{[]byte(key)})
	}
	if fetch(inGroup(0, 0)) {
		t.Error("it fetched with no directory")
	}
	fetched := false
	for try := 0; try < 100 && !fetched; try++ { // A compaction may take a table from under the directory.
		s.engine.RenewDirectory(t.Context())
		must(t, s.flush())
		fetched = fetch(inGroup(0, 0))
	}
	if !fetched && readsWithoutWaiting(t) {
		t.Error("it did not fetch what the page cache has")
	} else if fetched && (s.misses(1, inGroup(0, 0)) || s.misses(1, inGroup(0, 1)) || !s.misses(1, inGroup(1, 0))) {
		t.Error("it did not fetch just its group")
	}
	made := entry(2, kv.Op{Kind: kv.Clear, Key: []byte(inGroup(0, "new"))}, put(inGroup(0, "new"), "", []byte("paid")))
	if s.commit(1, made); fetch(inGroup(0, "new")) {
		t.Error("it fetched for a key that only the changes have")
	}

	var stop atomic.Bool
	var fetcher sync.WaitGroup
	defer fetcher.Wait()
	defer stop.Store(true)
	fetcher.Go(func() {
		for random := rand.New(rand.NewPCG(3, 4)); !stop.Load(); {
			fetch(inGroup(random.IntN(groups), random.IntN(keys)))
		}
	})
	want, seq, random := stateAfter([]kv.Entry{first, made}), view.Seq(2), rand.New(rand.NewPCG(1, 2))
	for step := range 600 {
		key := inGroup(random.IntN(groups), random.IntN(keys))
		switch random.IntN(12) {
		case 0, 1:
			seq++
			e := entry(seq, pick(random, kv.Op{Kind: kv.Clear, Key: []byte(key)}, put(key, "", noise(step, 8))))
			s.commit(1, e)
			want.Apply(e.Effects)
		case 2, 3:
			c.writeBack()
		case 4:
			must(t, s.flush())
			s.engine.RenewDirectory(t.Context())
		case 5:
			s.evictRoster(1, key)
		default:
			fetch(key)
		}
		if value, _ := want.Get([]byte(key), nil); s.get(1, key, "") != string(value) {
			t.Fatalf("%s is wrong at step %d", key, step)
		}
	}
}
