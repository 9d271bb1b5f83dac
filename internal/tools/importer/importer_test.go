package importer

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/redis/rueidis"

	"github.com/tallow-arcade/picket/client"
	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
	"github.com/tallow-arcade/picket/internal/model/view"
)

var must = clustertest.Must

func TestMain(m *testing.M) { clustertest.Main(m) }

// sides is a real Redis and a Picket of one node, with the options of an import from one to the other.
type sides struct {
	*testing.T
	Options
	host          string
	redis, picket *redis.Client
	// These are for a follower.
	reported     func(Status)
	otherMasters []*redis.Client
	// withholdsConsent is for a test of that. Otherwise a follower that is asked runs again with the offered ID.
	withholdsConsent bool
}

func newSides(t *testing.T, redisFlags ...string) *sides {
	t.Parallel()
	s := &sides{T: t, Options: Options{TargetName: "picket", Dir: t.TempDir(), Parallel: 64, Progress: func(_, _ int64) {}}}
	s.setDefaults()
	s.reported = func(Status) {}
	s.startPicket()
	s.redis = s.startRedis("6380", redisFlags...)
	s.Source = rueidis.ClientOption{InitAddress: []string{s.redis.Options().Addr}}
	return s
}

func (s *sides) startPicket() {
	s.usePicket(cluster.Config{Managers: 1, Settings: view.Settings{Chains: 1, Replicas: 1}})
}

func (s *sides) usePicket(config cluster.Config) {
	addrs := clustertest.Start(s, config).NodeAddrs()
	s.host, _, _ = net.SplitHostPort(addrs[0])
	target, err := client.Dial(clustertest.Context(s), addrs, client.Options{})
	must(s, err)
	s.Cleanup(target.Close)
	s.Target, s.picket = target, s.connect(addrs[0])
	s.Picket = rueidis.ClientOption{InitAddress: addrs}
}

func (s *sides) connect(addr string) *redis.Client {
	r := redis.NewClient(&redis.Options{Addr: addr, ReadTimeout: clustertest.Patience})
	s.Cleanup(func() { r.Close() })
	return r
}

func (s *sides) startRedis(port string, flags ...string) *redis.Client {
	server := exec.CommandContext(s.Context(), "redis-server", append([]string{"--bind", s.host, "--bind-source-addr", s.host,
		"--protected-mode", "no", "--port", port, "--dir", s.TempDir(), "--save", ""}, flags...)...)
	must(s, server.Start())
	s.Cleanup(func() { server.Wait() })
	addr := net.JoinHostPort(s.host, port)
	s.await(func() bool {
		conn, err := net.Dial("tcp", addr)
		return err == nil && conn.Close() == nil
	})
	return s.connect(addr)
}

func (s *sides) await(done func() bool) {
	s.Helper()
	for ctx := clustertest.Context(s); !done(); time.Sleep(time.Millisecond) {
		must(s, ctx.Err())
	}
}

// repeat runs a call of Redis for each i from 1 to count.
func (s *sides) repeat(r *redis.Client, count int, call string) {
	must(s, r.Eval(s.Context(), fmt.Sprintf("for i = 1, %d do redis.call(%s) end return 0", count, call), nil).Err())
}

func (s *sides) finish() *Result {
	s.Helper()
	result, err := Run(s.Context(), s.Options)
	must(s, err)
	return result
}

// interruptAfterAPage stops an import at its first checkpoint.
func (s *sides) interruptAfterAPage() {
	ctx, cancel := context.WithCancel(s.Context())
	defer cancel()
	o := s.Options
	o.Progress = func(more, _ int64) {
		if more > 0 {
			cancel()
		}
	}
	if _, err := Run(ctx, o); !errors.Is(err, context.Canceled) {
		s.Fatalf("the first run ended with %v", err)
	}
}

// interruptOnce stops an import as soon as it can after something has come to hold.
func (s *sides) interruptOnce(holds func() bool) {
	ctx, cancel := context.WithCancel(s.Context())
	ended := make(chan struct{})
	go func() { defer close(ended); Run(ctx, s.Options) }()
	defer func() { cancel(); <-ended }()
	s.await(holds)
}

const wallets = 1500 // more than a page

func (s *sides) expectWallets(want string) {
	s.Helper()
	for i := 1; i <= wallets; i++ {
		if got, err := s.Target.Get(s.Context(), fmt.Sprint("wallet", i)); got != want {
			s.Fatalf("wallet %d is %q (%v), want %s", i, got, err, want)
		}
	}
}

func TestReplaceDoesNotCarryOnFromOlderValues(t *testing.T) {
	for _, replace := range []bool{false, true} {
		t.Run(fmt.Sprint("after a run with replace ", replace), func(t *testing.T) {
			s := newSides(t)
			s.repeat(s.redis, wallets, "'SET', 'wallet' .. i, 100")
			s.Replace = replace
			s.interruptAfterAPage()
			s.repeat(s.redis, wallets, "'SET', 'wallet' .. i, 500")
			s.Replace = true
			s.finish()
			s.expectWallets("500")
		})
	}
}

func TestAnotherClusterAtTheSameAddressGetsEveryKey(t *testing.T) {
	s := newSides(t)
	s.repeat(s.redis, wallets, "'SET', 'wallet' .. i, 100")
	s.interruptAfterAPage()
	s.startPicket()
	s.finish()
	s.expectWallets("100")
}

func TestAnOpenSlotFailsTheImport(t *testing.T) {
	s := newSides(t, "--cluster-enabled", "yes")
	ctx, receiver := t.Context(), s.startRedis("6381", "--cluster-enabled", "yes")
	id := receiver.Do(ctx, "CLUSTER", "MYID").Val()
	must(t, s.redis.ClusterAddSlotsRange(ctx, 0, 16383).Err())
	must(t, s.redis.ClusterMeet(ctx, s.host, "6381").Err())
	s.await(func() bool { return s.redis.Do(ctx, "CLUSTER", "SETSLOT", 7, "MIGRATING", id).Err() == nil })
	if _, err := Run(ctx, s.Options); err == nil || !strings.Contains(err.Error(), "a slot is being moved") {
		t.Errorf("got %v", err)
	}
}

// The first node's file is from before a failover, and it can reach no other node.
func TestAnOldMasterThatIsBackIsNotBelieved(t *testing.T) {
	s := newSides(t)
	old, other, successor := strings.Repeat("a", 40), strings.Repeat("b", 40), strings.Repeat("c", 40)
	start := func(port, nodes string) *redis.Client {
		file := s.TempDir() + "/nodes.conf"
		must(t, os.WriteFile(file, []byte(strings.ReplaceAll(nodes, "HOST", s.host)+"vars currentEpoch 3 lastVoteEpoch 0\n"), 0o600))
		return s.startRedis(port, "--cluster-enabled", "yes", "--cluster-config-file", file)
	}
	start("6382", other+" HOST:6382@1 myself,master - 0 0 2 connected 8000-16383\n"+successor+" HOST:6383@1 master - 0 0 3 connected 0-7999\n")
	back := start("6381", old+" HOST:6381@1 myself,master - 0 0 1 connected 0-7999\n"+other+" HOST:6382@1 master - 0 0 2 connected 8000-16383\n")
	s.Source.InitAddress = []string{back.Options().Addr}
	if result, err := Run(t.Context(), s.Options); !errors.Is(err, errDisputed) {
		t.Errorf("got %+v and %v", result, err)
	}
}

// failingOver dials through a proxy, which turns from one server to another after ten pages of a set.
func failingOver(from, to string) func(context.Context, string, *net.Dialer, *tls.Config) (net.Conn, error) {
	var pages atomic.Int64
	return func(context.Context, string, *net.Dialer, *tls.Config) (net.Conn, error) {
		server, err := net.Dial("tcp", from)
		next, nextErr := net.Dial("tcp", to)
		if err = errors.Join(err, nextErr); err != nil {
			return nil, err
		}
		near, far := net.Pipe()
		go io.Copy(far, server)
		go io.Copy(far, next)
		go func() {
			defer server.Close()
			defer next.Close()
			for buffer := make([]byte, 64<<10); ; {
				n, err := far.Read(buffer)
				if err != nil {
					return
				} else if pages.Add(int64(bytes.Count(buffer[:n], []byte("SSCAN")))) > 10 {
					server = next
				}
				server.Write(buffer[:n])
			}
		}()
		return near, nil
	}
}

func TestAFailoverOfRedisLeavesNoKeyCutShort(t *testing.T) {
	const members = 10000
	s := newSides(t)
	replica := s.startRedis("6381")
	s.repeat(s.redis, members, "'SADD', 'owners', 'p' .. i")
	s.repeat(replica, members, "'SADD', 'owners', 'p' .. i")
	s.Source.DialCtxFn = failingOver(s.redis.Options().Addr, replica.Options().Addr)
	if _, err := Run(t.Context(), s.Options); !errors.Is(err, errSourceChanged) {
		t.Fatalf("got %v", err)
	}
	s.finish()
	if got := s.picket.SCard(t.Context(), "owners").Val(); got != members {
		t.Errorf("Picket has %d of %d members", got, members)
	}
}

func TestAReplicaIsReadOnlyOnceItHasItsCopy(t *testing.T) {
	s := newSides(t, "--repl-diskless-sync-delay", "0")
	ctx, replica := t.Context(), s.startRedis("6381", "--replicaof", s.host, "6382")
	s.repeat(s.redis, 10, "'SET', 'wallet' .. i, 100")
	s.Source.InitAddress = []string{replica.Options().Addr}
	if result, err := Run(ctx, s.Options); !errors.Is(err, errUnsynced) {
		t.Fatalf("got %+v and %v", result, err)
	}
	must(t, replica.Do(ctx, "REPLICAOF", s.host, "6380").Err())
	s.await(func() bool { return strings.Contains(replica.Info(ctx).Val(), "master_link_status:up") })
	if result := s.finish(); result.Counts != (Counts{Copied: 10}) {
		t.Errorf("the import came to %+v", result.Counts)
	}
}

func TestReplaceDeletesNothingBeforeItsReplacementIsWhole(t *testing.T) {
	const fields = 5000
	s := newSides(t)
	ctx := t.Context()
	s.repeat(s.redis, fields, "'HSET', 'saves', 'slot' .. i, 'old'")
	s.finish()
	s.Replace = true

	var last string // the field that a scan meets last
	for cursor := uint64(0); last == "" || cursor != 0; {
		pairs, next, err := s.redis.HScan(ctx, "saves", cursor, "", 256).Result()
		must(t, err)
		if cursor = next; len(pairs) > 0 {
			last = pairs[len(pairs)-2]
		}
	}
	must(t, s.redis.HSet(ctx, "saves", last, strings.Repeat("x", 1<<20+1)).Err())
	if result, held := s.finish(), s.picket.HLen(ctx, "saves").Val(); result.Unfit != 1 || held != fields {
		t.Fatalf("%d keys are unfit, and Picket has %d of %d fields", result.Unfit, held, fields)
	}

	s.repeat(s.redis, fields, "'HSET', 'saves', 'slot' .. i, 'new'")
	must(t, errors.Join(s.picket.HSet(ctx, "saves", "surplus", 1).Err(), s.picket.Expire(ctx, "saves", time.Hour).Err(),
		s.picket.HExpire(ctx, "saves", time.Hour, "slot1").Err()))
	cursors, err := s.Target.Cursors(ctx, client.Newest)
	must(t, err)
	s.finish()
	var changes []string
	errEnd := errors.New("the end")
	err = s.Target.Follow(ctx, cursors, func(page client.Page) error {
		for _, entry := range page.Entries {
			for _, change := range entry.Changes {
				changes = append(changes, change.Command)
			}
		}
		if page.Behind == 0 {
			return errEnd
		}
		return nil
	})
	if all := strings.Join(changes, " ") + " "; err != errEnd || strings.Index(all, "DEL ") < strings.LastIndex(all, "HSET") {
		t.Errorf("something was deleted before the last field was written (%v)", err)
	}
	got := s.picket.HGetAll(ctx, "saves").Val()
	if ttl, fieldTTL := s.picket.TTL(ctx, "saves").Val(), s.picket.HTTL(ctx, "saves", "slot1").Val(); len(got) != fields || got[last] != "new" || ttl != -1 || fieldTTL[0] != -1 {
		t.Errorf("Picket has %d fields, such as %q, with %v and %v left", len(got), got[last], ttl, fieldTTL)
	}

	must(t, s.picket.Set(ctx, "saves", "another type", 0).Err())
	if s.finish(); s.picket.HLen(ctx, "saves").Val() != fields {
		t.Error("a key of another type was not replaced")
	}
}

func TestAKeyOfAnotherTypeIsReplacedAtOneInstantOrNotAtAll(t *testing.T) {
	const fits, tooMany = 7000, 9000
	s := newSides(t)
	ctx := t.Context()
	s.Replace = true
	s.repeat(s.redis, fits, "'SADD', 'owners', 'p' .. i")
	must(t, s.picket.Set(ctx, "owners", "Picket's own", 0).Err())
	source, err := openSource(ctx, s.Source)
	must(t, err)
	defer source.close()
	saved, _, err := openCheckpoint(s.Dir, job{Target: s.TargetName})
	must(t, err)
	_, err = newRun(s.Options, saved, 1).copyPage(untilAPart{ctx, saved}, source.shards[0], []string{"owners"})
	saved.close()
	if held := s.picket.SCard(ctx, "owners").Val(); err != nil || held != fits {
		t.Fatalf("Picket has %d of %d members (%v)", held, fits, err)
	}

	s.repeat(s.redis, tooMany, "'SADD', 'owners', 'p' .. i")
	must(t, s.picket.Set(ctx, "owners", "Picket's own", 0).Err())
	if result, held := s.finish(), s.picket.Get(ctx, "owners").Val(); result.Counts != (Counts{Unfit: 1}) || held != "Picket's own" {
		t.Errorf("Picket has %q, and the import came to %+v", held, result.Counts)
	}
}

func TestCarryingOnUndoesNoWriteToAPartialKey(t *testing.T) {
	const fields = 20000
	for name, request := range map[string][]any{"added": {"HSET", "bought", 1}, "changed": {"HINCRBY", nil, 5}, "removed": {"HDEL", nil}} {
		t.Run(name, func(t *testing.T) {
			s := newSides(t)
			ctx := t.Context()
			s.repeat(s.redis, fields, "'HSET', 'bank', 'item' .. i, 1")
			s.interruptOnce(func() bool { return s.picket.Exists(ctx, "bank").Val() == 1 })
			if request[1] == nil {
				request[1] = s.picket.HRandField(ctx, "bank", 1).Val()[0]
			}
			must(t, s.picket.Do(ctx, append([]any{request[0], "bank"}, request[1:]...)...).Err())
			field := request[1].(string)
			want := s.picket.HGet(ctx, "bank", field).Val()
			for range 2 {
				result := s.finish()
				if got := s.picket.HGet(ctx, "bank", field).Val(); got != want {
					t.Fatalf("the client left %q, which is now %q", want, got)
				}
				if held := s.picket.HLen(ctx, "bank").Val(); name == "added" && held != fields+1 || held < fields-1 && result.Unfit != 1 {
					t.Fatalf("Picket has %d fields, and the import came to %+v", held, result.Counts)
				}
			}
		})
	}
}

func TestCarryingOnUndoesNoSwapOfMembers(t *testing.T) {
	s := newSides(t)
	ctx := t.Context()
	s.repeat(s.redis, 5000, "'SADD', 'owned', 'item' .. i")
	source, err := openSource(ctx, s.Source)
	must(t, err)
	defer source.close()
	saved, _, err := openCheckpoint(s.Dir, job{Target: s.TargetName})
	must(t, err)
	_, err = newRun(s.Options, saved, 1).copyPage(untilAPart{ctx, saved}, source.shards[0], []string{"owned"})
	if saved.close(); !errors.Is(err, context.Canceled) {
		t.Fatalf("the first run ended with %v", err)
	}
	copied := s.picket.SMembers(ctx, "owned").Val()
	spent, all := copied[0], s.redis.SMembers(ctx, "owned").Val()
	bought := all[slices.IndexFunc(all, func(name string) bool { return !slices.Contains(copied, name) })]
	must(t, errors.Join(s.picket.SRem(ctx, "owned", spent).Err(), s.picket.SAdd(ctx, "owned", bought).Err()))
	if result, back := s.finish(), s.picket.SIsMember(ctx, "owned", spent).Val(); result.Unfit != 1 || back {
		t.Errorf("the spent member is back: %t; the import came to %+v", back, result.Counts)
	}
}

// untilAPart interrupts the copy of a large key after its first part.
type untilAPart struct {
	context.Context
	saved *checkpoint
}

func (u untilAPart) Err() error {
	if len(u.saved.Partial) > 0 {
		return context.Canceled
	}
	return nil
}

func TestCarryingOnBringsNoDeadlineBack(t *testing.T) {
	for _, inPicket := range []bool{false, true} {
		t.Run(fmt.Sprint("lifted in Picket ", inPicket), func(t *testing.T) {
			s := newSides(t)
			ctx, side := t.Context(), s.redis
			s.repeat(s.redis, 20000, "'SADD', 'owners', 'p' .. i")
			must(t, s.redis.Expire(ctx, "owners", time.Hour).Err())
			s.interruptOnce(func() bool { return s.picket.Exists(ctx, "owners").Val() == 1 })
			if inPicket {
				side = s.picket
			}
			must(t, side.Persist(ctx, "owners").Err())
			// Should the first run have finished the key after all, it is rightly left as it is.
			if result, left := s.finish(), s.picket.TTL(ctx, "owners").Val(); left != -1 && result.Present == 0 {
				t.Errorf("the set has %v left, and the import came to %+v", left, result.Counts)
			}
		})
	}
}

// The first part may have come, though the checkpoint does not know that, and a client may have replaced all that it brought.
func TestAKeyThatMayHaveHadAPartIsListed(t *testing.T) {
	s := newSides(t)
	s.repeat(s.redis, 5000, "'SADD', 'owners', 'p' .. i")
	must(t, s.picket.SAdd(t.Context(), "owners", "a client's").Err())
	saved, _, err := openCheckpoint(s.Dir, job{Target: s.TargetName})
	must(t, err)
	must(t, saved.notePartial(partial{Key: []byte("owners"), After: 1000, Deadline: noDeadline}))
	saved.close()
	if result, held := s.finish(), s.picket.SCard(t.Context(), "owners").Val(); result.Unfit != 1 || held != 1 {
		t.Errorf("Picket has %d members, and the import came to %+v", held, result.Counts)
	}
}

func TestAFirstPartIsKnownByItsRequestID(t *testing.T) {
	s := newSides(t)
	saved, _, err := openCheckpoint(s.Dir, job{Target: s.TargetName})
	must(t, err)
	for _, key := range []string{"sent", "unsent"} {
		s.repeat(s.redis, 5000, "'SADD', '"+key+"', 'p' .. i")
		first := client.NewTxn().SAdd(key, "p1")
		must(t, saved.notePartial(partial{Key: []byte(key), After: 1, Deadline: noDeadline, First: first.ID()}))
		if key == "sent" {
			_, err := s.Target.Commit(t.Context(), first)
			must(t, errors.Join(err, s.picket.Del(t.Context(), key).Err()))
		}
		must(t, s.picket.SAdd(t.Context(), key, "a client's").Err())
	}
	saved.close()
	result := s.finish()
	if list, _ := os.ReadFile(result.List); result.Counts != (Counts{Present: 1, Differing: 1, Unfit: 1}) || !strings.Contains(string(list), `"unsent" is in Picket already`) {
		t.Errorf("the import came to %+v:\n%s", result.Counts, list)
	}
}

func TestReplaceFromAnotherPicketDoesNotCarryOnFromOlderValues(t *testing.T) {
	s := newSides(t)
	source := s.picket
	s.Source.InitAddress, s.Replace = []string{source.Options().Addr}, true
	s.startPicket()
	setAll := func(value int) {
		pipeline := source.Pipeline()
		for i := 1; i <= wallets; i++ {
			pipeline.Set(t.Context(), fmt.Sprint("wallet", i), value, 0)
		}
		_, err := pipeline.Exec(t.Context())
		must(t, err)
	}
	setAll(100)
	s.interruptAfterAPage()
	setAll(500)
	s.finish()
	s.expectWallets("500")
}

// One node answers for both masters, as if the other headed the first one's chain for as long as it was scanned.
func TestAPicketWhoseHeadsMoveIsReadWhole(t *testing.T) {
	s := newSides(t)
	addrs := clustertest.Start(s, cluster.Config{Managers: 1, Nodes: 2, Settings: view.Settings{Chains: 2, Replicas: 1}}).NodeAddrs()
	source, err := client.Dial(t.Context(), addrs, client.Options{})
	must(t, err)
	defer source.Close()
	const keys = 100
	for i := range keys {
		_, err := source.Commit(t.Context(), client.NewTxn().Set(fmt.Sprint("wallet", i), "1"))
		must(t, err)
	}
	s.Source.InitAddress = addrs[:1]
	s.Source.DialCtxFn = func(ctx context.Context, _ string, dialer *net.Dialer, _ *tls.Config) (net.Conn, error) {
		return dialer.DialContext(ctx, "tcp", addrs[0])
	}
	if result := s.finish(); result.Counts != (Counts{Copied: keys}) {
		t.Errorf("the import came to %+v", result.Counts)
	}
}

// Each connection to the source's address leads to the next of its nodes.
func TestAPicketIsReadThroughALoadBalancer(t *testing.T) {
	s := newSides(t)
	addrs := clustertest.Start(s, cluster.Config{Managers: 1, Nodes: 3, Settings: view.Settings{Chains: 1, Replicas: 1}}).NodeAddrs()
	source, err := client.Dial(t.Context(), addrs, client.Options{})
	must(t, err)
	defer source.Close()
	_, err = source.Commit(t.Context(), client.NewTxn().Set("wallet", "1"))
	must(t, err)
	const balancer = "127.0.0.1:1"
	var dials atomic.Int64
	s.Source.InitAddress = []string{balancer}
	s.Source.DialCtxFn = func(ctx context.Context, addr string, dialer *net.Dialer, _ *tls.Config) (net.Conn, error) {
		if addr == balancer {
			addr = addrs[int(dials.Add(1))%len(addrs)]
		}
		return dialer.DialContext(ctx, "tcp", addr)
	}
	if result := s.finish(); result.Counts != (Counts{Copied: 1}) {
		t.Errorf("the import came to %+v", result.Counts)
	}

	opened, err := openSource(t.Context(), s.Source)
	must(t, err)
	defer opened.close()
	shard, scan := opened.shards[0], []string{"PICKET", "SCAN", "0"}
	shard.runID = "that of another node"
	_, err = shard.scan(t.Context(), scan)
	must(t, err)
	shard.conn.Close()
	stranger, err := dialShard(t.Context(), s.Source, s.picket.Options().Addr)
	must(t, err)
	shard.conn = stranger.conn
	if _, err = shard.scan(t.Context(), scan); !errors.Is(err, errSourceChanged) {
		t.Errorf("a page from another cluster gives %v", err)
	}
}

// The keys are at another master while the first run scans, and no slot is open as either run begins.
func TestASlotsMoveThatWasTakenBackHidesNoKey(t *testing.T) {
	s := newSides(t, "--cluster-enabled", "yes")
	ctx, receiver := t.Context(), s.startRedis("6381", "--cluster-enabled", "yes")
	must(t, errors.Join(s.redis.ClusterAddSlotsRange(ctx, 0, 16383).Err(), s.redis.ClusterMeet(ctx, s.host, "6381").Err()))
	epoch := func(r *redis.Client) string {
		info, _ := r.ClusterInfo(ctx).Result()
		_, own, _ := strings.Cut(info, "cluster_my_epoch:")
		if !strings.Contains(info, "cluster_state:ok") || !strings.Contains(info, "cluster_known_nodes:2") {
			return ""
		}
		return strings.Fields(own)[0]
	}
	s.await(func() bool { a, b := epoch(s.redis), epoch(receiver); return a != "" && b != "" && a != b })
	var moved []any
	pipeline := s.redis.Pipeline()
	for i := range wallets {
		if pipeline.Set(ctx, fmt.Sprint("wallet", i), 1, 0); i < 100 {
			moved = append(moved, fmt.Sprint("{ann}", i))
			pipeline.Set(ctx, moved[i].(string), 1, 0)
		}
	}
	_, err := pipeline.Exec(ctx)
	must(t, err)
	slot := s.redis.ClusterKeySlot(ctx, "{ann}").Val()
	move := func(from *redis.Client, port string) error {
		return from.Do(ctx, append([]any{"MIGRATE", s.host, port, "", 0, 5000, "KEYS"}, moved...)...).Err()
	}

	first := s.Options
	first.Progress = func(more, _ int64) {
		if more > 0 {
			t.Error("a page was taken while keys were away")
			return
		}
		must(t, receiver.Do(ctx, "CLUSTER", "SETSLOT", slot, "IMPORTING", s.redis.Do(ctx, "CLUSTER", "MYID").Val()).Err())
		must(t, move(s.redis, "6381"))
	}
	if _, err := Run(ctx, first); !errors.Is(err, errSourceChanged) {
		t.Fatalf("the first run ended with %v", err)
	}
	must(t, errors.Join(move(receiver, "6380"), receiver.Do(ctx, "CLUSTER", "SETSLOT", slot, "STABLE").Err()))
	if s.finish(); s.picket.DBSize(ctx).Val() != int64(wallets+len(moved)) {
		t.Errorf("Picket has %d keys", s.picket.DBSize(ctx).Val())
	}
}

func TestAKeyOfWhichNothingWasWrittenIsNotPartial(t *testing.T) {
	s := newSides(t)
	ctx := t.Context()
	s.Options.Parallel = 1
	s.repeat(s.redis, 8, "'HSET', 'save' .. i, 'world', string.rep('x', 300000), 'map', string.rep('x', 300000)")
	s.interruptOnce(func() bool { return s.picket.DBSize(ctx).Val() > 0 })
	var own []string
	for i := 1; i <= 8; i++ {
		if key := fmt.Sprint("save", i); s.picket.Exists(ctx, key).Val() == 0 {
			must(t, s.picket.HSet(ctx, key, []string{"world", "name"}[i%2], "the game's own").Err())
			own = append(own, key)
		}
	}
	if result := s.finish(); result.Unfit > 0 {
		t.Errorf("the import came to %+v", result.Counts)
	}
	for _, key := range own {
		if fields := s.picket.HLen(ctx, key).Val(); fields != 1 {
			t.Errorf("%s has %d fields", key, fields)
		}
	}
}
