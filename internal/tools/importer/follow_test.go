package importer

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/redis/go-redis/v9"

	"github.com/tallow-arcade/picket/client"
)

// dump reads all of some servers, with none of the importer's code. It skips keys that are running out, which each side deletes in its own time.
func (s *sides) dump(servers ...*redis.Client) map[string]string {
	ctx, all := s.Context(), map[string]string{}
	for _, r := range servers {
		keys := r.Scan(ctx, 0, "", 1000).Iterator()
		for key := range keys.Vals(ctx) {
			var value any
			kind := r.Type(ctx, key).Val()
			switch kind {
			case "none":
				continue
			case "string":
				value = r.Get(ctx, key).Val()
			case "hash":
				value = r.HGetAll(ctx, key).Val()
			case "set":
				value = r.SMembersMap(ctx, key).Val()
			case "zset":
				value = r.ZRangeWithScores(ctx, key, 0, -1).Val()
			case "stream":
				value = r.Do(ctx, "XRANGE", key, "-", "+").Val()
			}
			deadline, err := r.Do(ctx, "PEXPIRETIME", key).Int64()
			must(s, err)
			if deadline == -1 || deadline > time.Now().Add(time.Minute).UnixMilli() {
				all[key] = fmt.Sprintf("%s until %d: %#v", kind, deadline, value)
			}
		}
		must(s, keys.Err())
	}
	return all
}

func (s *sides) expectInPicket(want map[string]string) {
	s.Helper()
	got := s.dump(s.picket)
	for _, key := range slices.Concat(slices.Collect(maps.Keys(got)), slices.Collect(maps.Keys(want))) {
		if got[key] != want[key] {
			s.Fatalf("%q is %.300q, want %.300q", key, got[key], want[key])
		}
	}
}

func (s *sides) run(r *redis.Client, commands ...string) {
	s.Helper()
	for _, command := range commands {
		var words []any
		for word := range strings.FieldsSeq(command) {
			words = append(words, word)
		}
		must(s, r.Do(s.Context(), words...).Err())
	}
}

type following struct {
	*sides
	status atomic.Pointer[Status]
	ended  atomic.Bool
	stop   func() (Status, error)
}

func (s *sides) follow() *following {
	f := &following{sides: s}
	f.status.Store(new(Status))
	o := FollowOptions{Options: s.Options, Report: func(status Status) { s.reported(status); f.status.Store(&status) }}
	agrees := !s.withholdsConsent
	ctx, cancel := context.WithCancel(s.Context())
	var running sync.WaitGroup
	var last Status
	var err error
	running.Go(func() {
		last, err = Follow(ctx, o)
		if id := offeredID.FindStringSubmatch(fmt.Sprint(err)); id != nil && agrees {
			o.SameSource = id[1]
			last, err = Follow(ctx, o)
		}
		f.ended.Store(true)
	})
	f.stop = func() (Status, error) { cancel(); running.Wait(); return last, err }
	s.Cleanup(func() { f.stop() })
	return f
}

func (s *sides) setFence(height int) {
	for _, master := range append([]*redis.Client{s.redis}, s.otherMasters...) {
		s.run(master, fmt.Sprint("CONFIG SET min-replicas-to-write ", height))
	}
}

// verdict waits for one from a round that begins after this call.
func (f *following) verdict() Status {
	f.Helper()
	since, status := time.Now(), new(Status)
	f.await(func() bool {
		if f.ended.Load() {
			f.Fatal(f.stop())
		}
		status = f.status.Load()
		return status.Through.After(since) && (status.State >= Incomplete || status.State == Following && status.Unfenced != "")
	})
	return *status
}

// reach fences the source for the time of one verdict.
func (f *following) reach(state State) Status {
	f.Helper()
	f.setFence(fenceHeight)
	defer f.setFence(0)
	status := f.verdict()
	if status.State != state {
		list, _ := os.ReadFile(status.List)
		f.Fatalf("%v\n%s", status, list)
	}
	return status
}

// expectEnd waits for the run to fail by itself, with Picket as it was.
func (f *following) expectEnd(want map[string]string) error {
	f.Helper()
	f.await(func() bool {
		ended := f.ended.Load()
		f.expectInPicket(want)
		return ended
	})
	status, err := f.stop()
	if err == nil || status.State > Following || status.Unfenced != "" {
		f.Fatalf("it ended with %v, and %v", err, status)
	}
	return err
}

func (f *following) expectRefusal(saying string) {
	f.Helper()
	f.await(f.ended.Load)
	if _, err := f.stop(); !errors.As(err, new(Refusal)) || !strings.Contains(err.Error(), saying) {
		f.Fatalf("got %v", err)
	}
}

// scribble sends random writes. Many fail, since any key may be of any type.
func scribble(ctx context.Context, r redis.UniversalClient, random *rand.Rand, count int) {
	for range count {
		tag, n := random.IntN(30), random.IntN(20)
		key, other := fmt.Sprintf("{%d}\xff%d", tag, random.IntN(6)), fmt.Sprintf("{%d}\xff%d", tag, random.IntN(6))
		choices := [][]any{
			{"SET", key, n}, {"INCR", key}, {"DEL", key}, {"RENAME", key, other}, {"COPY", key, other, "REPLACE"},
			{"HSET", key, n, count}, {"HDEL", key, n}, {"SADD", key, n}, {"SPOP", key}, {"SMOVE", key, other, n},
			{"ZINCRBY", key, 0.1, n}, {"ZPOPMIN", key}, {"XADD", key, "*", "b", n, "a", "", "b", 1}, {"XTRIM", key, "MAXLEN", n % 3},
			{"EXPIRE", key, 100_000 + n}, {"PERSIST", key}, {"PEXPIRE", key, 1 + n},
		}
		request := choices[random.IntN(len(choices))]
		for range 1 + random.IntN(3) {
			r.Do(ctx, request...)
		}
	}
}

func TestAFollowerCatchesUpAfterEachMishap(t *testing.T) {
	s := newSides(t, "--rename-command", "PSYNC", "")
	random := rand.New(rand.NewPCG(1, 2))
	write := func() { scribble(t.Context(), s.redis, random, 500) }
	write()
	s.run(s.picket, "SET own 1")
	own := s.dump(s.picket)
	f := s.follow()
	again := func(command string) {
		s.run(s.redis, command)
		write()
		f.await(f.ended.Load)
		f = s.follow()
	}
	for _, mishap := range []func(){
		func() {},
		func() { again("CLIENT KILL TYPE normal") },
		func() { again("SWAPDB 0 1") },
		func() { again("FLUSHALL") },
		func() { f.stop(); write(); f = s.follow() },
	} {
		write()
		mishap()
		write()
		f.reach(Safe)
		want := s.dump(s.redis)
		maps.Copy(want, own)
		s.expectInPicket(want)
	}
}

func TestAFollowerChangesLargeKeys(t *testing.T) {
	s := newSides(t)
	s.repeat(s.redis, 9000, "'XADD', 'log', i .. '-1', 'n', i")
	s.repeat(s.redis, 9000, "'HSET', 'bank', i, i")
	f := s.follow()
	for _, changes := range [][]string{
		{"EXPIRE bank 9000"},
		{"XADD log * n 0", "XTRIM log MAXLEN 10", "HDEL bank 7", "HSET bank 8 0", "PERSIST bank"},
		{"XDEL log 8995-1", "RENAME bank vault", "SET bank closed"},
		{"DEL log", "XADD log 1-1 n 1"},
	} {
		s.run(s.redis, changes...)
		f.reach(Safe)
		s.expectInPicket(s.dump(s.redis))
	}
}

func TestAFollowerUndoesNoClientsWrite(t *testing.T) {
	s := newSides(t)
	s.run(s.redis, "MSET theirs 1 same 1 bought 1 kept 1 spent 1 queue 1")
	s.run(s.picket, "SET theirs 2", "SET same 1")
	f := s.follow()
	f.reach(Incomplete)
	s.run(s.picket, "SET bought 2", "SET kept 2", "DEL spent")
	want := s.dump(s.picket)
	delete(want, "queue") // Its old value would be a wrong one.
	s.run(s.redis, "DEL theirs same kept queue", "MSET bought 3 spent 3", "RPUSH queue 1")
	if status := f.reach(Incomplete); status.LeftOut != 6 || strings.Contains(status.String(), "safe") {
		t.Error(status)
	}
	s.expectInPicket(want)

	f.stop()
	s.Replace = true
	s.run(s.redis, "DEL queue")
	s.follow().reach(Incomplete)
	replaced := s.dump(s.redis)
	replaced["theirs"], replaced["same"] = want["theirs"], want["same"]
	s.expectInPicket(replaced)
}

// The follower is killed with a TXN on its way, which arrives only after the next run has caught up.
func TestATxnOfAKilledFollowerCannotArriveLate(t *testing.T) {
	s := newSides(t)
	j := s.job()
	l, err := openLedger(s.Dir+"/ledger", fmt.Sprintln(j.Cluster, 0, ""))
	must(t, err)
	late := client.NewTxn().Set("wallet", "1")
	must(t, l.replace("wallet", new(record), record{exists: true, from: "wallet", pending: late.ID(), claim: brought, after: imprint{sum: 1}}, pebble.Sync))
	must(t, l.table.Close())
	s.follow().reach(Safe)
	if _, err := s.Target.Commit(t.Context(), late); !errors.Is(err, client.ErrIDReused) {
		t.Errorf("got %v", err)
	}
}

func TestAFollowerDoesNotVouchForAnotherPicket(t *testing.T) {
	s := newSides(t)
	first := s.Target
	s.startPicket()
	s.Target = first
	s.follow().expectRefusal("another Picket cluster")
}

func TestAFollowerGoesOnAfterAReshardingOnlyWithConsent(t *testing.T) {
	s := newSides(t, "--cluster-enabled", "yes")
	ctx, receiver := t.Context(), s.startRedis("6381", "--cluster-enabled", "yes")
	s.run(receiver, "CLUSTER ADDSLOTS 0", "CLUSTER SET-CONFIG-EPOCH 2")
	s.run(s.redis, "CLUSTER ADDSLOTSRANGE 1 16383", "CLUSTER SET-CONFIG-EPOCH 1", "CLUSTER MEET "+s.host+" 6381")
	for _, r := range []*redis.Client{s.redis, receiver} {
		s.await(func() bool { return strings.Contains(r.ClusterInfo(ctx).Val(), "cluster_state:ok") })
	}
	s.run(s.redis, "MSET {ann}a 1 {ann}b 1 {ann}c 1")
	s.otherMasters = []*redis.Client{receiver}
	f := s.follow()
	f.reach(Safe)
	setSlot := func(how string, other *redis.Client) string {
		return fmt.Sprintln("CLUSTER SETSLOT", s.redis.ClusterKeySlot(ctx, "{ann}").Val(), how, other.Do(ctx, "CLUSTER", "MYID").Val())
	}
	before := s.dump(s.redis)
	s.run(receiver, setSlot("IMPORTING", s.redis))
	s.run(s.redis, setSlot("MIGRATING", receiver))
	must(t, s.redis.Do(ctx, "MIGRATE", s.host, 6381, "", 0, 60_000, "KEYS", "{ann}a", "{ann}b", "{ann}c").Err())
	f.expectEnd(before)
	if err := s.follow().expectEnd(before); !errors.Is(err, errOpenSlot) {
		t.Fatalf("amid the move: %v", err)
	}
	s.run(receiver, setSlot("NODE", receiver), "DEL {ann}a", "INCR {ann}b")
	s.run(s.redis, setSlot("NODE", receiver))
	s.SameSource = s.idIn(s.expectToBeAsked())
	s.follow().reach(Safe)
	s.expectInPicket(s.dump(s.redis, receiver))
}

func TestWhatRunsOutIsNoLastingDifference(t *testing.T) {
	text := func(value string, deadline int64) *contents { return &contents{value: value, deadline: deadline} }
	hash := func(members map[string]member) *contents {
		return &contents{kind: collectionKinds["hash"], members: members, deadline: noDeadline}
	}
	lasting, later := member{deadline: noDeadline}, time.Now().Add(time.Hour).UnixMilli()
	for name, c := range map[string]struct {
		held, wanted *contents
		isWrite      bool
	}{
		"a key runs out":     {text("1", 5), nil, false},
		"a field runs out":   {hash(map[string]member{"a": lasting, "b": {deadline: 5}}), hash(map[string]member{"a": lasting}), false},
		"and another is set": {hash(map[string]member{"b": {deadline: 5}}), hash(map[string]member{"a": lasting}), true},
		"an early DEL":       {text("1", later), nil, true},
	} {
		if got := c.held.differsLastingly(c.wanted); got != c.isWrite {
			t.Errorf("%s: got %t", name, got)
		}
	}
}
