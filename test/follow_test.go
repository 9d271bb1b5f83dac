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
	addTenants(t, c, map[string]string{"t2": "~t2:* +@all -@dangerous"})
	ctx, source := clustertest.Context(t), startRedis(t, c, 6380)
	must(t, source.Set(ctx, "wallet", 7, 0).Err())
	must(t, source.ConfigSet(ctx, "min-replicas-to-write", "99").Err())
	cmd := exec.CommandContext(ctx, clustertest.Binary(t), "import", "--follow", "--rewrite", "(.*)=t2:$1", "--dir", t.TempDir(),
		"--from", source.Options().Addr, "--from-password", redisPassword, "--addr", c.NodeAddrs()[0], "--tls-ca", c.Access().CAFile, "--user", "t2")
	cmd.Env = append(os.Environ(), "PICKET_PASSWORD="+c.Access().Password)
	out, err := cmd.StdoutPipe()
	must(t, err)
	cmd.Stderr = cmd.Stdout
	must(t, cmd.Start())
	defer cmd.Wait()
	defer cmd.Process.Kill()
	for lines, said := bufio.NewScanner(out), ""; !strings.Contains(said, "safe to switch"); said += lines.Text() + "\n" {
		if strings.Contains(said, "NOPERM") || !lines.Scan() {
			t.Fatal(said)
		}
	}
	if coins, err := dialAs(t, c, "t2").GetInt(ctx, "t2:wallet"); coins != 7 {
		t.Errorf("the wallet has %d, %v", coins, err)
	}
}
