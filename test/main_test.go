// Package test tries the picket binary from outside, as real processes with
// real sockets and disks. `make test` installs the clients that it needs.
package test

import (
	"context"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/tallow-arcade/picket/client"
	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
	"github.com/tallow-arcade/picket/internal/net/control"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

var must = clustertest.Must

// run runs a program that must succeed, and returns its output.
func run(t testing.TB, program string, args ...string) string {
	t.Helper()
	cmd := exec.CommandContext(clustertest.Context(t), program, args...)
	var stderr strings.Builder
	cmd.Stderr = &stderr
	out, err := cmd.Output()
	if err != nil {
		t.Fatalf("%v: %v\n%s%s", cmd, err, out, &stderr)
	}
	return string(out)
}

// picket runs an admin command that must succeed.
func picket(t testing.TB, c *cluster.Cluster, args ...string) string {
	t.Helper()
	return run(t, clustertest.Binary(t), append(args, "--managers", managers(c), "--certs", c.Access().AdminCerts)...)
}

// expectRefusal runs picket, which must fail by itself with an error that says so.
func expectRefusal(t testing.TB, saying string, args ...string) {
	t.Helper()
	ctx := clustertest.Context(t)
	out, err := exec.CommandContext(ctx, clustertest.Binary(t), args...).CombinedOutput()
	if err == nil || ctx.Err() != nil || !strings.Contains(string(out), saying) || strings.Contains(string(out), "panic:") {
		t.Errorf("picket %s: %v, want an error saying %q:\n%s", strings.Join(args, " "), err, saying, out)
	}
}

func managers(c *cluster.Cluster) string { return strings.Join(c.ManagerAddrs(), ",") }

func dial(t testing.TB, c *cluster.Cluster) *client.Client {
	t.Helper()
	store, err := client.Dial(clustertest.Context(t), c.NodeAddrs(), client.Options{TLS: c.Access().TLS, Password: c.Access().Password})
	must(t, err)
	t.Cleanup(store.Close)
	return store
}

// direct connects to one node, which will answer from its own replicas or not at all.
func direct(c *cluster.Cluster, node *cluster.Process) *redis.Client {
	return redis.NewClient(&redis.Options{Addr: node.Addr, MaxRetries: -1, TLSConfig: c.Access().TLS, Password: c.Access().Password,
		OnConnect: func(ctx context.Context, conn *redis.Conn) error { return conn.Do(ctx, "PICKET", "DIRECT").Err() }})
}

func await(t testing.TB, c *cluster.Cluster, what string, done func(*control.Status) bool) *control.Status {
	t.Helper()
	status, err := c.Await(clustertest.Context(t), done)
	if err != nil {
		t.Fatalf("waiting until %s: %v\n%+v", what, err, status)
	}
	return status
}

// replicasOn counts the chains that a node is a member of.
func replicasOn(status *control.Status, node *cluster.Process) (n int) {
	for _, chain := range status.Chains {
		if slices.Contains(chain.Members, node.Name) {
			n++
		}
	}
	return n
}

func awaitRemoval(t testing.TB, c *cluster.Cluster, node *cluster.Process) {
	t.Helper()
	await(t, c, node.Name+" is in no chain", func(s *control.Status) bool { return s.Writable() && replicasOn(s, node) == 0 })
}

func awaitWhole(t testing.TB, c *cluster.Cluster) {
	t.Helper()
	await(t, c, "every chain is whole", (*control.Status).Whole)
}

// eventually retries what may fail for a while, such as a direct read from a replica that has just joined.
func eventually(t testing.TB, try func(context.Context) error) {
	t.Helper()
	ctx := clustertest.Context(t)
	for err := try(ctx); err != nil; err = try(ctx) {
		select {
		case <-time.After(20 * time.Millisecond):
		case <-ctx.Done():
			t.Fatal(err)
		}
	}
}

func player(n int) string { return fmt.Sprintf("{p:%d}", n) }
