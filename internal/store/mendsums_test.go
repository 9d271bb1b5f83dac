package store

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// replaced gives a key one value, in place of all that it had.
func replaced(key string, value []byte) []kv.Op {
	return []kv.Op{{Kind: kv.Clear, Key: []byte(key)}, put(key, "", value)}
}

// withShortLog opens a store that soon forgets its entries.
func withShortLog(t *testing.T, files vfs.FS) *testStore {
	opts := testOptions(files)
	opts.LogBytes = 64 << 10
	s := open(t, opts)
	return s
}

// outrunLog writes a request ID, which is in tables of its own, until the log has lost every earlier entry.
func (s *testStore) outrunLog(log []kv.Entry) []kv.Entry {
	for first := view.Seq(len(log) + 1); len(log) < int(first) || len(s.Chain(1).Entries(first, 1)) > 0; must(s.t, s.flush()) {
		log = append(log, entry(view.Seq(len(log)+1), put(string(kv.SpaceReceipt)+"filler", "", make([]byte, 100<<10))))
		s.commit(1, log[len(log)-1])
	}
	return log
}

func TestASumLetsAPeerThatIsFarBehindSupplyOnlyTheRightVersion(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		beforeCut, afterCut []kv.Op
		mended              bool
	}{
		"unchanged":                 {mended: true},
		"changed after the cut":     {afterCut: []kv.Op{put("dsave", "more", nil)}, mended: true},
		"deleted after the cut":     {afterCut: replaced("dsave", nil)[:1], mended: true},
		"changed in a newer table":  {beforeCut: []kv.Op{put("dsave", "more", nil)}},
		"replaced in a newer table": {beforeCut: replaced("dsave", noise(3, 400))},
		"deleted in a newer table":  {beforeCut: replaced("dsave", nil)[:1]},
	} {
		t.Run(name, func(t *testing.T) {
			files := vfs.NewMem()
			s := withShortLog(t, files)
			log := []kv.Entry{entry(1, replaced("dsave", noise(1, 400))...), entry(2, replaced("dsave", noise(2, 400))...), entry(3, c.beforeCut...)}
			for _, e := range log {
				s.commit(1, e)
				must(t, s.flush())
			}
			log = s.outrunLog(log)
			must(t, s.Close())
			for _, table := range filesWith(t, files, "node/data/state", string(noise(2, 32))) {
				flipIn(files, table, noise(2, 32))
			}
			s = withShortLog(t, files)
			s.tryMend(group{storeWith(t, log[:1])})
			if s.expectTruth(1, log) != 1 && c.mended {
				t.Fatal("the key is no hole")
			}
			must(t, s.Close())

			s = withShortLog(t, files)
			defer s.Close()
			log = append(log, entry(view.Seq(len(log)+1), c.afterCut...))
			s.commit(1, log[len(log)-1])
			s.tryMend(group{storeWith(t, log[:2])})
			if s.expectTruth(1, log) > 0 && c.mended {
				t.Fatal("the good copy was not used")
			} else if c.mended {
				s.expectWhole(1, log)
				if _, err := files.Stat("node/data/state.sums"); err == nil {
					t.Error("the key's name is still on file")
				}
			}
		})
	}
}

func TestNoStaleKeyIsTakenFromPeersThatAreFarBehind(t *testing.T) {
	t.Parallel()
	var mended uint64
	for seed := range uint64(8) {
		random, files := rand.New(rand.NewPCG(seed, 0)), vfs.NewMem()
		var log []kv.Entry
		var peers group
		for range 3 { // Later rounds meet the holes, cuts and fills of earlier ones.
			s := withShortLog(t, files)
			var values [][]byte
			for range 4 {
				var ops []kv.Op
				for range 10 {
					key, value := fmt.Sprint("d", random.IntN(30)), noise(random.IntN(1<<30), 500)
					ops = append(ops, pick(random, replaced(key, value), replaced(key, nil)[:1], []kv.Op{put(key, pick(random, "a", "b"), value[:40])})...)
					values = append(values, value[:32])
				}
				log = append(log, entry(view.Seq(len(log)+1), ops...))
				s.commit(1, log[len(log)-1])
				must(t, s.flush())
			}
			peers = append(peers, storeWith(t, log[:len(log)-random.IntN(4)]))
			log = s.outrunLog(log)
			must(t, s.Close())
			for range 3 {
				value := pick(random, values...)
				for _, table := range filesWith(t, files, "node/data/state", string(value)) {
					flipIn(files, table, value)
				}
			}
			s = withShortLog(t, files)
			s.tryMend(peers)
			s.expectTruth(1, log)
			mended += s.Damage().Mended
			must(t, s.Close())
		}
	}
	if mended == 0 {
		t.Error("no key was taken at all")
	}
}

func TestATableThatIsLostWithItsListCostsOnlyTheKeysThatNeedIt(t *testing.T) {
	t.Parallel()
	files := vfs.NewMem()
	s := open(t, testOptions(files))
	log := []kv.Entry{entry(1),
		entry(2, slices.Concat(replaced("d000", noise(1000, 100)), replaced("d050", noise(1001, 100)), replaced("d099", nil))...),
		entry(3, append(replaced("d099", []byte("anew")), put("d050", "more", nil))...)}
	for i := range 100 {
		log[0].Effects.Add(put(fmt.Sprintf("d%03d", i), "", noise(i, 100)))
	}
	for _, e := range log {
		s.commit(1, e)
		must(t, s.flush())
	}
	must(t, s.Close())
	for _, table := range filesWith(t, files, "node/data/state", string(noise(1000, 100))) {
		must(t, files.Remove(table))
		must(t, files.Remove(strings.TrimSuffix(table, ".sst")+".keys"))
	}
	s = open(t, testOptions(files))
	defer s.Close()
	if s.tryMend(group{}); s.expectTruth(1, log) != 2 {
		t.Errorf("the holes are %q", s.engine.Holes(1))
	}
}
