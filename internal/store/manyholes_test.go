package store

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/store/engine"
)

// earlierRelease is a group that knows nothing of Need.Only.
type earlierRelease struct{ group }

func (e earlierRelease) Ask(ctx context.Context, node string, need Need) (Supply, error) {
	need.Only = nil
	return e.group.Ask(ctx, node, need)
}

// stopClocks stops the clock that cuts the stores' answers short, so that a count of questions is the same on a slow machine.
func stopClocks(stores ...*testStore) {
	for _, s := range stores {
		s.since = func(time.Time) time.Duration { return 0 }
	}
}

//ci:long
func TestALargeTableCostsOnlyItsOwnKeys(t *testing.T) {
	t.Parallel()
	const own = 4500
	log := []kv.Entry{entry(1), entry(2)}
	for i := range own {
		if i%10 == 0 {
			log[0].Effects.Add(put(fmt.Sprintf("d%04d sound", i), "", noise(i, 8)))
		}
		log[1].Effects.Add(put(fmt.Sprintf("d%04d", i), "", []byte("recent")))
	}
	disk, peer := vfs.NewCrashableMem(), storeWith(t, log)
	s := open(t, testOptions(disk))
	for _, e := range log {
		s.commit(1, e)
		must(t, s.flush())
	}
	must(t, s.Close())
	badBlocks := func(_ *vfs.MemFS, _ string, data []byte) {
		table, err := openTable(data)
		must(t, err)
		defer table.Close()
		layout, err := table.Layout()
		must(t, err)
		for _, block := range layout.Data {
			flip(data, int(block.Offset))
		}
	}
	for how, spoil := range map[string]func(*vfs.MemFS, string, []byte){"missing": spoilings["missing"], "bad blocks": badBlocks} {
		clone := disk.CrashClone(vfs.CrashCloneCfg{})
		for _, file := range filesWith(t, clone, "node/data/state", "recent") {
			data, _ := clone.UnsafeGetFileDataBuffer(file)
			spoil(clone, file, data)
		}
		s := open(t, testOptions(clone))
		s.tryMend(group{})
		if lost := s.expectTruth(1, log); lost != own {
			t.Errorf("%s: %d keys are lost, and the table had %d", how, lost, own)
		}
		stopClocks(s, peer)
		asked := 0
		if must(t, s.tryMend(watched{group{s, peer}, func(Supply) { asked++ }})); asked > own/100 {
			t.Errorf("%s: mending took %d questions", how, asked)
		}
		s.expectWhole(1, log)
		must(t, s.Close())
	}
}

// Each store lacks other keys, of every kind, and some are lost on all. The peers are behind.
func TestKeysThatAreAskedForTogetherComeFromWhoeverHasThem(t *testing.T) {
	t.Parallel()
	var keys []string
	first := entry(1)
	for i := range 60 {
		key := fmt.Sprintf("%c%02d", []byte{kv.SpaceData, kv.SpaceTimed}[i/40], i)
		keys = append(keys, key)
		first.Effects.Add(put(key, "kept", noise(i, 20)))
		first.Effects.Add(put(key, "gone", noise(i, 20)))
		for _, op := range map[int][]kv.Op{4: asRows(key), 8: asRows(key), 10: bulk(key, 5*maxSupplyBytes/4), 14: {put(key, "save", noise(i, 5000))}}[i] {
			first.Effects.Add(op)
		}
	}
	for _, earlier := range []bool{false, true} {
		log := []kv.Entry{first, entry(2)}
		stores := group{storeWith(t, log[:1]), storeWith(t, log[:1]), storeWith(t, log[:1])}
		for i, key := range keys {
			for j, every := range []int{2, 3, 4} {
				if i%every == 0 {
					stores[j].Chain(1).writeBack()
					stores[j].engine.Lose(1, engine.SpanOf([]byte(key)))
				}
			}
			if log[1].Effects.Add(kv.Op{Kind: kv.Delete, Key: []byte(key), Field: []byte("gone")}); i%8 == 0 {
				log[1].Effects.Add(kv.Op{Kind: kv.Clear, Key: []byte(key)})
			}
		}
		s := stores[0]
		log = append(log, entry(3, put("d02", "new", nil), put("d03", "new", nil)))
		s.commit(1, log[1:]...)
		var peers Peers = stores[1:]
		if earlier {
			peers = earlierRelease{stores[1:]}
		}
		if err := s.tryMend(peers); err == nil || len(s.engine.Holes(1)) != len(keys)/12 {
			t.Errorf("earlier release: %v; the holes are %q", earlier, s.engine.Holes(1))
		}
		s.expectTruth(1, log)
		mend(t, s, storeWith(t, log))
		s.expectWhole(1, log)
	}
}

// One peer has lost every other key of a span that this store has lost whole. Another has a few of those.
func TestAPeerNamesManyOfItsHolesInOneAnswer(t *testing.T) {
	t.Parallel()
	const keys = 2000
	log := []kv.Entry{entry(1), entry(2)}
	for i := range keys {
		log[0].Effects.Add(put(fmt.Sprintf("d%04d sound", i), "", noise(i, 8)))
		log[1].Effects.Add(put(fmt.Sprintf("d%04d", i), "", []byte([]string{"recent", "spared"}[i/(keys-10)])))
	}
	log[0].Effects.Add(put("dz", "save", noise(1, 5000)))
	lose := func(written []kv.Entry) *testStore {
		disk := vfs.NewMem()
		s := open(t, testOptions(disk))
		for _, e := range written {
			s.commit(1, e)
			must(t, s.flush())
		}
		must(t, s.Close())
		must(t, disk.Remove(filesWith(t, disk, "node/data/state", "recent")[0]))
		s = open(t, testOptions(disk))
		t.Cleanup(func() { s.Close() })
		s.engine.CutOutDamage()
		return s
	}
	s, peer, other := storeWith(t, log), lose(log), storeWith(t, log)
	must(t, s.Chain(1).Disown(t.Context()))
	other.Chain(1).writeBack()
	other.engine.Lose(1, engine.Span{From: []byte("d"), To: fmt.Appendf(nil, "d%04d", keys-10)})
	other.Chain(1).forgetCached()
	stopClocks(peer, other)
	asked := 0
	if s.tryMend(watched{group{peer, other}, func(Supply) { asked++ }}) == nil || asked > keys/100 {
		t.Errorf("mending took %d questions", asked)
	}
	if lost := s.expectTruth(1, log); lost != keys-10 {
		t.Errorf("%d keys are lost", lost)
	}
	mend(t, s, storeWith(t, log))
	s.expectWhole(1, log)
}

// A walk to the next live key would pass a whole run of deleted ones, for each of them. Here it would meet a hole.
func TestASupplyLooksNoFurtherThanItsKeys(t *testing.T) {
	s := storeWith(t, []kv.Entry{entry(1, put("dlater", "", []byte("value")))})
	s.Chain(1).writeBack()
	s.engine.Lose(1, engine.SpanOf([]byte("dlater")))
	asked := engine.SpanOf([]byte("dgone"))
	if supply := s.Chain(1).supplyKeys(Need{Chain: 1, Keys: asked}); !supply.Keys.Has(asked.From) || supply.DamageEnds != nil {
		t.Errorf("it supplies %q, and has met damage that ends at %q", supply.Keys, supply.DamageEnds)
	}
}

// endlessHoles is a peer that has lost chain 1's keys one by one. It tells of each question.
type endlessHoles struct {
	group
	asked func()
}

func (e endlessHoles) Ask(ctx context.Context, node string, need Need) (Supply, error) {
	if e.asked(); need.Chain != 1 {
		return e.group.Ask(ctx, node, need)
	}
	time.Sleep(time.Millisecond)
	return Supply{DamageEnds: engine.SpanOf(need.Keys.From).To}, ctx.Err()
}

func TestKeysThatNobodyHasHoldUpNoOtherChainsMending(t *testing.T) {
	t.Parallel()
	log := []kv.Entry{entry(1, put("dkey", "", []byte("value")))}
	s, peer := storeWith(t, log), storeWith(t, log)
	s.commit(2, log...)
	peer.commit(2, log...)
	must(t, s.flush())
	s.engine.Lose(1, engine.AllKeys)
	first := make(chan struct{})
	begun := sync.OnceFunc(func() { close(first) })
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	var mending sync.WaitGroup
	defer mending.Wait()
	defer cancel()
	mending.Go(func() { s.Mend(ctx, endlessHoles{group{s, peer}, begun}) })
	<-first
	for s.engine.Lose(2, engine.AllKeys); len(s.engine.Holes(2)) > 0; time.Sleep(time.Millisecond) {
		if ctx.Err() != nil {
			t.Fatal("it has not been mended")
		}
	}
}

// An answer that is out of time ends early, but not empty, and claims no key that it has not looked at.
func TestAnAnswerThatIsOutOfTimeEndsEarly(t *testing.T) {
	t.Parallel()
	log := []kv.Entry{entry(1)}
	var keys engine.Spans
	for i := range 5 {
		key := fmt.Sprint("d", i)
		log[0].Effects.Add(put(key, "", noise(i, 8)))
		keys = append(keys, engine.SpanOf([]byte(key)))
	}
	s, peer := storeWith(t, log), storeWith(t, log)
	peer.Chain(1).writeBack()
	peer.engine.Lose(1, keys[1])
	peer.engine.Lose(1, keys[3])
	all := engine.Span{From: keys[0].From, To: keys[4].To}
	for name, need := range map[string]Need{"keys": {Chain: 1, Keys: all, Only: keys}, "holes": {Chain: 1, Keys: all, PastHoles: true}} {
		stopClocks(peer)
		if supply := peer.Supply(need); !supply.Keys.Has(keys[4].From) || len(supply.Lost) != 2 {
			t.Errorf("%s, in time: it supplies %q without %q", name, supply.Keys, supply.Lost)
		}
		peer.since = func(time.Time) time.Duration { return 2 * maxSupplyTime }
		if supply := peer.Supply(need); !supply.Keys.Has(keys[0].From) || supply.Keys.Has(keys[1].From) || len(supply.Lost) > 0 {
			t.Errorf("%s, out of time: it supplies %q without %q", name, supply.Keys, supply.Lost)
		}
	}
	must(t, s.Chain(1).Disown(t.Context()))
	s.tryMend(group{peer})
	if lost := s.expectTruth(1, log); lost != 2 {
		t.Errorf("%d keys are lost, and the peer lacks 2", lost)
	}
}
