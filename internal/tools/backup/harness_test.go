package backup_test

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"net"
	"os/exec"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/tallow-arcade/picket/client"
	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/transport"
	"github.com/tallow-arcade/picket/internal/tools/backup"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

var must = clustertest.Must

const (
	chains  = 2
	players = 8
	saves   = 3 // for each player, so that every chain takes several chunks
)

// shop is a cluster and a client of it.
type shop struct {
	*cluster.Cluster
	t     *testing.T
	store *client.Client
}

func start(t *testing.T, config cluster.Config) *shop {
	config.Managers, config.Settings.Replicas = max(config.Managers, 1), cmp.Or(config.Settings.Replicas, 3)
	if config.Settings.Chains == 0 {
		config.Settings.Chains = chains
	}
	s := &shop{Cluster: clustertest.Start(t, config), t: t}
	var err error
	s.store, err = client.Dial(clustertest.Context(t), s.NodeAddrs(), client.Options{TLS: s.Access().TLS, Password: s.Access().Password})
	must(t, err)
	t.Cleanup(s.store.Close)
	return s
}

func withRetention(retention time.Duration) cluster.Config {
	return cluster.Config{Settings: view.Settings{RequestRetention: retention}}
}

func (s *shop) options() backup.Options {
	return backup.Options{Managers: s.ManagerAddrs(), Network: s.Access().Network, Parallel: 1}
}

// picket runs an admin command.
func (s *shop) picket(args ...string) (string, error) {
	out, err := s.command(args...).CombinedOutput()
	return string(out), err
}

func (s *shop) command(args ...string) *exec.Cmd {
	args = append(args, "--managers", strings.Join(s.ManagerAddrs(), ","), "--certs", s.Access().AdminCerts)
	return exec.CommandContext(clustertest.Context(s.t), clustertest.Binary(s.t), args...)
}

// direct asks one node, which answers from its own replica or not at all.
func direct(t *testing.T, node *cluster.Process, command ...any) (any, error) {
	conn := redis.NewClient(&redis.Options{Addr: node.Addr, MaxRetries: -1,
		OnConnect: func(ctx context.Context, conn *redis.Conn) error { return conn.Do(ctx, "PICKET", "DIRECT").Err() }})
	defer conn.Close()
	return conn.Do(t.Context(), command...).Result()
}

func key(player int, name string) string { return fmt.Sprintf("{p:%d}:%s", player, name) }

// coin is a player's n'th TXN. It changes two keys, which a torn copy would show apart.
func coin(player int, n int64) *client.Txn {
	return client.NewTxnWithID(fmt.Sprint("coin-", player, "-", n)).
		IncrBy(key(player, "wallet"), 1).SAdd(key(player, "coins"), fmt.Sprint(n))
}

// fill gives every player saves, and returns them.
func (s *shop) fill() map[string]string {
	written := map[string]string{}
	for i := range players * saves {
		name, value := key(i%players, fmt.Sprint("save", i)), strings.Repeat(rand.Text(), 4000)
		_, err := s.store.Commit(clustertest.Context(s.t), client.NewTxn().Set(name, value))
		must(s.t, err)
		written[name] = value
	}
	return written
}

// traffic has every player earn coins, one after another.
type traffic struct {
	acknowledged [players]atomic.Int64
	stop         func()
}

func (s *shop) startTraffic() *traffic {
	ctx, cancel := context.WithCancel(clustertest.Context(s.t))
	var running, started sync.WaitGroup
	tr := &traffic{stop: func() { cancel(); running.Wait() }}
	s.t.Cleanup(tr.stop)
	for p := range players {
		started.Add(1)
		running.Go(func() {
			begun := sync.OnceFunc(started.Done)
			defer begun()
			for n := int64(1); ; n++ {
				if _, err := s.store.Commit(ctx, coin(p, n)); err != nil {
					if ctx.Err() == nil {
						s.t.Errorf("player %d: %v", p, err)
					}
					return
				}
				tr.acknowledged[p].Store(n)
				begun()
				time.Sleep(5 * time.Millisecond)
			}
		})
	}
	started.Wait()
	return tr
}

func (tr *traffic) counts() (counts [players]int64) {
	for p := range counts {
		counts[p] = tr.acknowledged[p].Load()
	}
	return counts
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for ctx := clustertest.Context(t); !holds(); time.Sleep(20 * time.Millisecond) {
		if ctx.Err() != nil {
			t.Fatalf("waited in vain until %s", what)
		}
	}
}

func expectError(t *testing.T, err error, saying ...string) {
	t.Helper()
	for _, words := range saying {
		if err == nil || !strings.Contains(err.Error(), words) {
			t.Fatalf("got %v, want an error saying %q", err, words)
		}
	}
}

func (s *shop) expectEqualReplicas() {
	s.t.Helper()
	must(s.t, s.WaitWhole(clustertest.Context(s.t)))
	if out, err := s.picket("verify"); err != nil || !strings.Contains(out, "6 replicas of 2 chains") {
		s.t.Fatalf("verify: %v\n%s", err, out)
	}
}

// deadly is a Network that kills a node once one connection has carried so many bytes.
type deadly struct {
	transport.Network
	after int
	kill  func()
	once  sync.Once
}

func (d *deadly) Dial(ctx context.Context, addr string) (net.Conn, error) {
	conn, err := d.Network.Dial(ctx, addr)
	if err != nil {
		return nil, err
	}
	return &deadlyConn{Conn: conn, network: d}, nil
}

type deadlyConn struct {
	net.Conn
	network *deadly
	carried atomic.Int64
}

func (c *deadlyConn) Read(b []byte) (int, error)  { return c.count(c.Conn.Read(b)) }
func (c *deadlyConn) Write(b []byte) (int, error) { return c.count(c.Conn.Write(b)) }

func (c *deadlyConn) count(n int, err error) (int, error) {
	if c.carried.Add(int64(n)) > int64(c.network.after) {
		c.network.once.Do(func() {
			c.network.kill()
			c.Close() // On loopback, the rest of the stream may be in the socket already.
		})
	}
	return n, err
}
