package test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
)

const redisPassword = "swordfish"

// startRedis runs a real one, on the loopback address that the Picket cluster has to itself.
func startRedis(t *testing.T, c *cluster.Cluster, port int, flags ...string) *redis.Client {
	host, _, _ := net.SplitHostPort(c.NodeAddrs()[0])
	server := exec.CommandContext(t.Context(), "redis-server", slices.Concat([]string{"--bind", host, "--bind-source-addr", host,
		"--port", fmt.Sprint(port), "--dir", t.TempDir(), "--save", "", "--requirepass", redisPassword}, flags)...)
	must(t, server.Start())
	t.Cleanup(func() { server.Wait() })
	r := redis.NewClient(&redis.Options{Addr: net.JoinHostPort(host, fmt.Sprint(port)), Password: redisPassword, ReadTimeout: clustertest.Patience})
	t.Cleanup(func() { r.Close() })
	eventually(t, func(context.Context) error {
		conn, err := net.Dial("tcp", r.Options().Addr)
		if err == nil {
			conn.Close()
		}
		return err
	})
	return r
}

func startRedisCluster(t *testing.T, c *cluster.Cluster) *redis.ClusterClient {
	var masters []*redis.Client
	for i, slots := range [][2]int{{0, 5000}, {5001, 11000}, {11001, 16383}} {
		m := startRedis(t, c, 6380+i, "--cluster-enabled", "yes")
		must(t, m.Do(t.Context(), "CLUSTER", "ADDSLOTSRANGE", slots[0], slots[1]).Err())
		must(t, m.Do(t.Context(), "CLUSTER", "SET-CONFIG-EPOCH", i+1).Err()) // as `redis-cli --cluster create` does
		for _, other := range masters {
			host, port, _ := net.SplitHostPort(other.Options().Addr)
			must(t, m.ClusterMeet(t.Context(), host, port).Err())
		}
		masters = append(masters, m)
	}
	for _, m := range masters {
		eventually(t, func(ctx context.Context) error {
			if info := m.ClusterInfo(ctx).Val(); !strings.Contains(info, "cluster_state:ok") {
				return errors.New(info)
			}
			return nil
		})
	}
	r := redis.NewClusterClient(&redis.ClusterOptions{Addrs: []string{masters[0].Options().Addr}, Password: redisPassword})
	t.Cleanup(func() { r.Close() })
	return r
}

// plain connects to a node as to a single Redis.
func plain(t *testing.T, c *cluster.Cluster) *redis.Client {
	r := redis.NewClient(&redis.Options{Addr: c.NodeAddrs()[0], ReadTimeout: clustertest.Patience})
	t.Cleanup(func() { r.Close() })
	return r
}

// stock makes so many keys, of each type and with and without a deadline, and returns their names.
func stock(t *testing.T, r redis.Cmdable, prefix string, count int) (keys []string) {
	ctx := t.Context()
	_, err := r.Pipelined(ctx, func(p redis.Pipeliner) error {
		for i := range count {
			key := fmt.Sprintf("%s:%d:\xff\r\n", prefix, i)
			switch keys = append(keys, key); i % 3 {
			case 0:
				p.Set(ctx, key, strings.Repeat("\x00\xfe", i), 0)
			case 1:
				p.HSet(ctx, key, "sword", i, "", "\r\n")
			default:
				p.SAdd(ctx, key, i, "season-9")
			}
			if i%2 == 0 {
				p.PExpire(ctx, key, time.Hour+time.Duration(i)*time.Millisecond)
			}
		}
		return nil
	})
	must(t, err)
	return keys
}

// expectSame compares the keys' values, and their deadlines to within the leeway.
func expectSame(t *testing.T, source, target redis.Cmdable, keys []string, leeway time.Duration) {
	t.Helper()
	read := func(r redis.Cmdable) (values []string, deadlines []time.Duration) {
		ctx, p := t.Context(), r.Pipeline()
		for _, key := range keys {
			p.Get(ctx, key)
			p.HGetAll(ctx, key)
			p.SMembersMap(ctx, key)
			p.Do(ctx, "PEXPIRETIME", key)
		}
		replies, _ := p.Exec(ctx) // Two of each key's three reads are of the wrong type.
		for r := range slices.Chunk(replies, 4) {
			text, hash, set := r[0].(*redis.StringCmd).Val(), r[1].(*redis.MapStringStringCmd).Val(), r[2].(*redis.StringStructMapCmd).Val()
			deadline, err := r[3].(*redis.Cmd).Int64()
			must(t, err)
			values = append(values, fmt.Sprintf("%q %q %q", text, hash, slices.Sorted(maps.Keys(set))))
			deadlines = append(deadlines, time.Duration(deadline)*time.Millisecond)
		}
		return values, deadlines
	}
	want, wantDeadlines := read(source)
	got, gotDeadlines := read(target)
	for i := range want {
		if got[i] != want[i] || (gotDeadlines[i]-wantDeadlines[i]).Abs() > leeway {
			t.Fatalf("got %.200s until %v, want %.200s until %v", got[i], gotDeadlines[i], want[i], wantDeadlines[i])
		}
	}
}

func importing(t *testing.T, c *cluster.Cluster, from, dir string, flags ...string) *exec.Cmd {
	return exec.CommandContext(clustertest.Context(t), clustertest.Binary(t),
		append([]string{"import", "--from", from, "--addr", c.NodeAddrs()[0], "--dir", dir}, flags...)...)
}

func expectImport(t *testing.T, cmd *exec.Cmd, code int, saying ...string) {
	t.Helper()
	out, _ := cmd.CombinedOutput()
	if cmd.ProcessState.ExitCode() != code || slices.ContainsFunc(saying, func(s string) bool { return !bytes.Contains(out, []byte(s)) }) {
		t.Fatalf("got %v, want exit code %d and %q:\n%s", cmd.ProcessState, code, saying, out)
	}
}

func redisURL(addr string) string { return "redis://:" + redisPassword + "@" + addr }

//ci:long
func TestImport(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Config{})
	target := plain(t, c)

	t.Run("a cluster", func(t *testing.T) {
		ctx, dir, source := t.Context(), t.TempDir(), startRedisCluster(t, c)
		keys := append(stock(t, source, "cluster", 300), "largest", "saves")
		largest := strings.Repeat("x", 1<<20)
		must(t, errors.Join(source.Set(ctx, "largest", largest, 0).Err(), source.HSet(ctx, "saves", "a", largest, "b", largest).Err(),
			source.RPush(ctx, "queue", 1).Err(), source.XAdd(ctx, &redis.XAddArgs{Stream: "log", Values: []any{"a", 1}}).Err(),
			source.Set(ctx, "too-large", largest+"x", 0).Err(), source.Set(ctx, strings.Repeat("k", 1025), 1, 0).Err(),
			source.HSet(ctx, "bad-save", "a", largest, "b", largest, "c", largest+"x").Err(),
			source.Set(ctx, "wallet", "old", 0).Err(), target.Set(ctx, "wallet", "new", 0).Err()))

		from := redisURL(source.Options().Addrs[0])
		expectImport(t, importing(t, c, from, dir), 3, "Imported 303 keys", "1 were in Picket already", "4 cannot be imported", "importing: 100%",
			`"queue" is of type list`, `"too-large" has a value of over 1 MiB`, `in the field "c"`, `"wallet" is in Picket`)
		expectSame(t, source, target, keys, 0)
		if got, want := fmt.Sprint(target.XRange(ctx, "log", "-", "+").Val()), fmt.Sprint(source.XRange(ctx, "log", "-", "+").Val()); got != want {
			t.Errorf("the stream is %s, want %s", got, want)
		}
		if wallet, unfit := target.Get(ctx, "wallet").Val(), target.Exists(ctx, "bad-save").Val(); wallet != "new" || unfit != 0 {
			t.Errorf("the wallet is %q, and the hash that does not fit exists: %d", wallet, unfit)
		}

		must(t, source.Persist(ctx, keys[0]).Err())
		expectImport(t, importing(t, c, from, dir, "--replace"), 3, "Imported 304 keys")
		expectSame(t, source, target, append(keys, "wallet"), 0)
	})

	t.Run("killed amid a large key", func(t *testing.T) {
		ctx, dir, source := t.Context(), t.TempDir(), startRedis(t, c, 6390)
		keys := append(stock(t, source, "single", 1500), "members")
		must(t, source.Eval(ctx, "for i = 1, 20000 do redis.call('SADD', 'members', 'm' .. i) end return 0", nil).Err())
		must(t, source.Do(ctx, "COPY", keys[0], "elsewhere", "DB", 3).Err())

		from := redisURL(source.Options().Addr)
		first := importing(t, c, from, dir)
		must(t, first.Start())
		eventually(t, func(ctx context.Context) error {
			if target.Exists(ctx, "members").Val() == 0 {
				return errors.New("the large key has not been begun")
			}
			return nil
		})
		first.Process.Kill()
		first.Wait()
		saying := []string{"db3"}
		if _, err := os.Stat(filepath.Join(dir, "progress.json")); err == nil { // It nearly always is.
			saying = append(saying, "Carried on")
		}
		expectImport(t, importing(t, c, from, dir), 0, saying...)
		expectSame(t, source, target, keys, 0)
	})

	t.Run("before Redis 7", func(t *testing.T) {
		source := startRedis(t, c, 6391)
		keys := stock(t, source, "old", 30)
		old := startRedis(t, c, 6392, "--rename-command", "PEXPIRETIME", "")
		for _, key := range keys {
			deadline, _ := source.Do(t.Context(), "PEXPIRETIME", key).Int64()
			must(t, old.Do(t.Context(), "RESTORE", key, max(deadline, 0), source.Dump(t.Context(), key).Val(), "ABSTTL").Err())
		}
		expectImport(t, importing(t, c, redisURL(old.Options().Addr), t.TempDir()), 0, "Imported 30 keys")
		expectSame(t, source, target, keys, time.Minute)
		expectImport(t, importing(t, c, old.Options().Addr, t.TempDir()), 1, "NOAUTH")
	})

	// Debian's Redis has no deadlines for fields yet, so another Picket stands in for one that has.
	t.Run("deadlines of fields", func(t *testing.T) {
		other := clustertest.Start(t, cluster.Config{})
		ctx, source := t.Context(), plain(t, other)
		must(t, source.HSet(ctx, "rentals", "kart", 1, "boat", 1).Err())
		must(t, source.HExpire(ctx, "rentals", time.Hour, "kart").Err())
		expectImport(t, importing(t, c, other.NodeAddrs()[0], t.TempDir()), 0, "Imported 1 keys")
		got, want := target.HPExpireTime(ctx, "rentals", "kart", "boat").Val(), source.HPExpireTime(ctx, "rentals", "kart", "boat").Val()
		if !slices.Equal(got, want) || len(got) != 2 {
			t.Errorf("got %v, want %v", got, want)
		}
	})
}
