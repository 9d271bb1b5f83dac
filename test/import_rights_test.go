package test

import (
	"bufio"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/tallow-arcade/picket/client"
	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
	"github.com/tallow-arcade/picket/internal/model/view"
)

func TestAnImportNeedsNoReadsAndAFollowerNoScripts(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Config{TLS: true, Managers: 1, Settings: view.Settings{Chains: 1, Replicas: 1}})
	addTenants(t, c, map[string]string{"blind": "%W~* +@all", "plain": "~* +@all -@scripting"})
	ctx, source, store := clustertest.Context(t), startRedis(t, c, 6380), dialAs(t, c, "plain")
	importAs := func(user string, flags ...string) *exec.Cmd {
		cmd := exec.CommandContext(ctx, clustertest.Binary(t), append([]string{"import", "--dir", t.TempDir(), "--from", source.Options().Addr,
			"--from-password", redisPassword, "--addr", c.NodeAddrs()[0], "--tls-ca", c.Access().CAFile, "--user", user}, flags...)...)
		cmd.Env = append(os.Environ(), "PICKET_PASSWORD="+c.Access().Password)
		return cmd
	}

	must(t, source.HSet(ctx, "player", "boost", 2).Err())
	_, err := store.Commit(ctx, client.NewTxn().Do("HSET", "player", "boost", "1").Do("HEXPIRE", "player", "9000", "FIELDS", "1", "boost"))
	must(t, err)
	t.Run("scripts", func(t *testing.T) {
		cmd := importAs("plain", "--follow", "--replace", "--quiet-for", "100ms")
		out, err := cmd.StdoutPipe()
		must(t, err)
		cmd.Stderr = cmd.Stdout
		must(t, cmd.Start())
		defer cmd.Wait()
		defer cmd.Process.Kill()
		for lines, said := bufio.NewScanner(out), ""; !strings.Contains(said, "safe to switch"); said += lines.Text() + "\n" {
			if strings.Contains(said, `writing "player": picket: access denied`) || !lines.Scan() {
				t.Fatal(said)
			}
		}
		if boost, err := store.HGet(ctx, "player", "boost"); boost != "2" {
			t.Errorf("the boost is %q, %v", boost, err)
		}
	})
	t.Run("reads", func(t *testing.T) {
		if out, err := importAs("blind").CombinedOutput(); err != nil || !strings.Contains(string(out), "WAS NOT COMPARED") {
			t.Errorf("%v: %s", err, out)
		}
	})
}
