package test

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/tallow-arcade/picket/client"
	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/control"
)

// TestStatusOfADyingChain reads `picket status` as one chain goes from well to beyond repair.
func TestStatusOfADyingChain(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Config{Managers: 1, Nodes: 3, Settings: view.Settings{Chains: 1, Replicas: 3}})
	expect := func(code int, saying, notSaying string) {
		t.Helper()
		cmd := exec.CommandContext(clustertest.Context(t), clustertest.Binary(t), "status", "--managers", managers(c))
		out, _ := cmd.CombinedOutput()
		if got := cmd.ProcessState.ExitCode(); got != code || !strings.Contains(string(out), saying) || strings.Contains(string(out), notSaying) {
			t.Errorf("exit code %d, want %d with %q and without %q:\n%s", got, code, saying, notSaying, out)
		}
	}
	_, err := dial(t, c).Commit(clustertest.Context(t), client.NewTxn().Set("sword", "wooden"))
	must(t, err)
	await(t, c, "all is well", func(s *control.Status) bool { return len(s.Problems) == 0 })
	expect(0, "All is well", "Fix")

	n1, n2, n3 := c.Process("n1"), c.Process("n2"), c.Process("n3")
	n1.Kill()
	awaitRemoval(t, c, n1)
	expect(3, "no node is spare", "by itself")

	n2.Pause() // Both stop before either can notice and report the other.
	n3.Kill()
	n2.Kill()
	await(t, c, "no member reports", func(s *control.Status) bool { return s.Chains[0].Health == "unheard" })
	expect(4, "start those nodes", "by itself")
	picket(t, c, "status", "--json") // Programs read the verdict from the JSON, so this must succeed.

	must(t, n2.Wipe())
	must(t, n3.Wipe())
	must(t, c.StartAll())
	await(t, c, "n1's copy is found", func(s *control.Status) bool { return strings.Contains(s.Chains[0].Problem, "older copy") })
	expect(4, "an older copy is on n1", "no node holds")

	c.KillAll()
	expect(1, "error", "All is well")
}

// Memory is the fast case and never a condition.
func TestDataLargerThanTheCache(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Config{Managers: 1, Cache: "1MiB", Settings: view.Settings{Replicas: 1}})
	const notice, players = "active players do not fit", 3000
	await(t, c, "the node reports its memory", func(s *control.Status) bool { return s.Nodes[0].Memory.Capacity > 0 && len(s.Problems) == 0 })
	if out := picket(t, c, "status"); strings.Contains(out, notice) {
		t.Errorf("with no data:\n%s", out)
	}

	node, ctx := direct(c, c.Nodes()[0]), clustertest.Context(t)
	defer node.Close()
	value := func(n int) string { return strings.Repeat(player(n), 100) }
	_, err := node.Pipelined(ctx, func(p redis.Pipeliner) error {
		for n := range players {
			p.Set(ctx, player(n), value(n), 0)
		}
		return nil
	})
	must(t, err)
	await(t, c, "the cache is partial", func(s *control.Status) bool { return s.Nodes[0].Memory.Full })
	if out := picket(t, c, "status"); strings.Contains(out, notice) || !strings.Contains(out, "active keys") {
		t.Errorf("with twice the cache's size, all idle:\n%s", out)
	}
	// Until it is written back, all of so little data is in memory as changes.
	must(t, c.Nodes()[0].Stop())
	must(t, c.Nodes()[0].Restart())
	await(t, c, "the node serves again", func(s *control.Status) bool { return s.Writable() && node.DBSize(ctx).Val() == players })
	for i := range 3 * players {
		if got, err := node.Get(ctx, player(i%players)).Result(); got != value(i%players) {
			t.Fatalf("player %d has %.20q (%v)", i%players, got, err)
		}
	}
	await(t, c, "there is a notice", func(s *control.Status) bool { return len(s.Notices) > 0 })
	if out := picket(t, c, "status"); !strings.Contains(out, notice) || !strings.Contains(out, "All is well") {
		t.Errorf("with twice the cache's size in use:\n%s", out)
	}
	await(t, c, "the keys are counted", func(s *control.Status) bool { return s.Traffic.Keys == players && s.Nodes[0].Disk.FreeBytes > 0 })
}
