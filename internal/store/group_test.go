package store

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// inGroup returns a key of the group with this number.
func inGroup(group int, name any) string { return fmt.Sprintf("d%04d:%v", group, name) }

func groupsOf(groups, keys, size int) (ops []kv.Op) {
	for g := range groups {
		for k := range keys {
			ops = append(ops, put(inGroup(g, k), "", noise(g*keys+k, size)))
		}
	}
	return ops
}

// evictRoster is for a chain that is not complete, where a deletion is as good as an eviction.
func (s *testStore) evictRoster(c view.ChainID, key string) {
	name := rosterName(kv.GroupOf([]byte(key)))
	s.small.Delete(c, name[:])
}

func TestAMissFetchesItsGroupAndNoOther(t *testing.T) {
	t.Parallel()
	s, _ := coldStore(t, groupsOf(3, 7, 100)...)
	s.get(1, inGroup(1, "absent"), "")
	for k := range 7 {
		if s.misses(1, inGroup(1, k)) || s.get(1, inGroup(1, k), "") != string(noise(7+k, 100)) {
			t.Errorf("key %d was not fetched", k)
		}
		if !s.misses(1, inGroup(0, k)) || !s.misses(1, inGroup(2, k)) {
			t.Errorf("key %d of a neighbour was fetched", k)
		}
	}
	unknown := 0
	for k := range 1000 {
		if s.misses(1, inGroup(1, 7+k)) {
			unknown++
		}
	}
	if unknown > 20 {
		t.Errorf("%d of 1000 keys that do not exist need the tables", unknown)
	}
}

func TestAGroupOverTheLimitsIsFetchedKeyByKey(t *testing.T) {
	t.Parallel()
	heavy := append(groupsOf(1, 4, 10), bulk(inGroup(0, 0), 30_000)...)
	heavy = append(append(heavy, bulk(inGroup(0, 1), 30_000)...), bulk(inGroup(0, 2), 30_000)...)
	for _, ops := range [][]kv.Op{groupsOf(1, 2*maxGroupKeys, 10), heavy} {
		s, _ := coldStore(t, ops...)
		if s.get(1, inGroup(0, 0), ""); s.misses(1, inGroup(0, 0)) || !s.misses(1, inGroup(0, 1)) {
			t.Error("a miss did not fetch just its key")
		}
		for _, op := range ops {
			if s.get(1, string(op.Key), string(op.Field)) != string(op.Value) {
				t.Fatalf("%s is wrong", op.Key)
			}
		}
	}
}

func TestANewKeyIsNeverTakenForAbsent(t *testing.T) {
	t.Parallel()
	old, made := inGroup(0, 0), inGroup(0, "new")
	stages := []string{"before", "applied", "being written back", "written back"}
	for opened := range stages {
		for fetched := opened; fetched < len(stages); fetched++ {
			s, _ := coldStore(t, groupsOf(1, 1, 10)...)
			var r *Reading
			var finish func()
			for stage, reach := range []func(){
				func() {},
				func() { s.commit(1, entry(2, put(made, "", []byte("paid")), mustBeRead("dcold"))) },
				func() { finish = s.stallWriteBack(1, 2) },
				func() { finish() },
			} {
				if reach(); stage == opened {
					r = s.Chain(1).Read([]byte(old), []byte(old))
				}
				if stage == fetched {
					r.Get([]byte(old), nil)
					r.Close()
				}
			}
			if s.small.Delete(1, []byte(made)); s.get(1, made, "") != "paid" {
				t.Errorf("it is gone, after a reading that opened at %q and fetched at %q", stages[opened], stages[fetched])
			}
		}
	}
}

// The model test reads too seldom, and evicts too bluntly, to meet every order of these steps.
func TestGroupsAgainstModel(t *testing.T) {
	t.Parallel()
	first := groupsOf(3, 2, 10)
	s, _ := coldStore(t, first...)
	want, seq, random := stateAfter([]kv.Entry{entry(1, first...)}), view.Seq(1), rand.New(rand.NewPCG(1, 2))
	for step := range 20_000 {
		key := inGroup(random.IntN(3), random.IntN(4))
		switch random.IntN(8) {
		case 0, 1:
			seq++
			e := entry(seq, kv.Op{Kind: pick(random, kv.Delete, kv.Clear), Key: []byte(key)})
			if random.IntN(2) == 0 {
				e = entry(seq, put(key, "", noise(step, 8)))
			}
			s.commit(1, e)
			want.Apply(e.Effects)
		case 2:
			s.Chain(1).writeBack()
		case 3:
			s.evictRoster(1, key)
		case 4, 5:
			s.small.Delete(1, []byte(key))
		default:
			if value, _ := want.Get([]byte(key), nil); s.get(1, key, "") != string(value) {
				t.Fatalf("%s is wrong at step %d", key, step)
			}
		}
	}
}

func TestAGroupIsReadOnlyFromTheTablesThatHaveIt(t *testing.T) {
	t.Parallel()
	var reads atomic.Int64
	opts := testOptions(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, ".sst") {
			reads.Add(1)
		}
		return nil
	})))
	const tables, groups = 5, 5000
	s := open(t, opts)
	for table := range tables {
		var ops []kv.Op
		for g := table; g < groups; g += tables {
			ops = append(ops, put(inGroup(g, 0), "", noise(g, 400)))
		}
		s.commit(1, entry(view.Seq(table+1), ops...))
		must(t, s.flush())
	}
	must(t, s.Close())
	s = open(t, opts)
	defer s.Close()
	s.get(1, inGroup(groups/2, 0), "") // which reads the indexes
	before, misses := reads.Load(), int64(0)
	for g := 0; g < groups; g += 51 {
		if misses++; s.get(1, inGroup(g, 0), "") != string(noise(g, 400)) {
			t.Fatalf("group %d is wrong", g)
		}
	}
	if got := reads.Load() - before; got > 2*misses {
		t.Errorf("%d misses took %d reads", misses, got)
	}
}

func TestAScanCachesNothing(t *testing.T) {
	t.Parallel()
	s, _ := coldStore(t, groupsOf(10, 3, 10)...)
	if s.dump(1); s.Memory().Keys > 0 {
		t.Errorf("%d keys are cached", s.Memory().Keys)
	}
}

func TestOnlyAKeyThatMissesAgainSoonCountsAsRepeated(t *testing.T) {
	const keys = 100_000
	m := new(misses)
	round := func(at time.Duration) uint64 {
		for i := range keys {
			m.noteAt(at, 1, fmt.Append(nil, i))
		}
		return m.repeated.Swap(0)
	}
	if first, late, soon := round(0), round(time.Hour), round(time.Hour+time.Minute); first+late > keys/100 || soon < keys*3/4 || soon > keys*5/4 {
		t.Errorf("of %d keys, %d count at first, %d an hour later, and %d a minute after that", keys, first, late, soon)
	}
}

// Most of an active player's keys are read seldom, and logins of idle players pass through the cache far sooner.
//
//ci:long
func TestLoginsDoNotPushOutTheSeldomReadKeysOfActivePlayers(t *testing.T) {
	t.Parallel()
	const runs, allowed = 5, 70 // Eviction samples at random, so one run's count varies by half.
	missed := 0
	for range runs {
		missed += missesAmidLogins(t)
	}
	if missed > runs*allowed {
		t.Errorf("on average, %d reads of a run missed", missed/runs)
	}
}

func missesAmidLogins(t *testing.T) int {
	const players, active, keys, reads, readsPerLogin = 2500, 250, 7, 40_000, 50
	s := warmStore(t, testOptions(vfs.NewMem()))
	s.commit(1, entry(1, groupsOf(players, keys, 280)...))
	must(t, s.flush())
	random, missed := rand.New(rand.NewPCG(1, 2)), 0
	for i := range 2 * reads {
		if i%readsPerLogin == 0 {
			for k := range keys {
				s.get(1, inGroup(active+i/readsPerLogin, k), "")
			}
		}
		key := inGroup(random.IntN(active), 0)
		if random.IntN(10) == 0 {
			key = inGroup(random.IntN(active), 1+random.IntN(keys-1))
		}
		if i >= reads && s.misses(1, key) {
			missed++
		}
		s.get(1, key, "")
	}
	return missed
}
