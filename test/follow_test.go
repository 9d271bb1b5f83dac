package test

import (
	"bufio"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
	"github.com/tallow-arcade/picket/internal/model/view"
)

func TestATenantFollowsItsRedis(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Config{TLS: true, Managers: 1, Settings: view.Settings{Chains: 2, Replicas: 1}})
	addTenants(t, c, map[string]string{"t2": "~{t2:* +@all -@dangerous", "t3": "~t3:* +@all -@dangerous"})
	ctx, source := clustertest.Context(t), startRedis(t, c, 6380)
	must(t, source.Set(ctx, "wallet", 7, 0).Err())
	must(t, source.ConfigSet(ctx, "min-replicas-to-write", "99").Err())
	importAs := func(user string, flags ...string) *exec.Cmd {
		cmd := exec.CommandContext(ctx, clustertest.Binary(t), append([]string{"import", "--dir", t.TempDir(), "--user", user,
			"--from", source.Options().Addr, "--from-password", redisPassword, "--addr", c.NodeAddrs()[0], "--tls-ca", c.Access().CAFile}, flags...)...)
		cmd.Env = append(os.Environ(), "PICKET_PASSWORD="+c.Access().Password)
		return cmd
	}
	// This tenant's patterns do not name its tags, so it has no feed. A plain import needs none.
	if said, err := importAs("t3", "--rewrite", "(.*)=t3:$1").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, said)
	} else if coins, err := dialAs(t, c, "t3").GetInt(ctx, "t3:wallet"); coins != 7 {
		t.Errorf("the wallet has %d, %v", coins, err)
	}
	followUntil := func(user, rewrite, want string) {
		cmd := importAs(user, "--follow", "--rewrite", rewrite)
		out, err := cmd.StdoutPipe()
		must(t, err)
		cmd.Stderr = cmd.Stdout
		must(t, cmd.Start())
		defer cmd.Wait()
		defer cmd.Process.Kill()
		for lines, said := bufio.NewScanner(out), ""; !strings.Contains(said, want); said += lines.Text() + "\n" {
			if strings.Contains(said, "NOPERM") || strings.Contains(said, "access denied") || strings.Contains(said, "safe to switch") || !lines.Scan() {
				t.Fatal(said)
			}
		}
	}
	followUntil("t3", "(.*)=t3:$1", "each pattern that it may read must start with its hash tags' prefix")
	followUntil("t2", "(.*)={t2:$1}", "safe to switch")
	if coins, err := dialAs(t, c, "t2").GetInt(ctx, "{t2:wallet}"); coins != 7 {
		t.Errorf("the wallet has %d, %v", coins, err)
	}
}
