package test

import (
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/tallow-arcade/picket/client"
	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
	"github.com/tallow-arcade/picket/internal/model/view"
)

func TestAnImportNeedsReadsOnlyToReplaceAndAFollowerNeedsScripts(t *testing.T) {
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
		if out, err := importAs("plain", "--follow", "--replace").CombinedOutput(); err == nil || !strings.Contains(string(out), "must be allowed EVAL") {
			t.Errorf("%v: %s", err, out)
		}
	})
	t.Run("replace", func(t *testing.T) {
		if out, err := importAs("blind", "--replace").CombinedOutput(); err == nil || !strings.Contains(string(out), "must be allowed to read") {
			t.Errorf("%v: %s", err, out)
		}
	})
	t.Run("dropped flags", func(t *testing.T) {
		for _, flag := range []string{"--quiet-for=3s", "--unused-replica=unseen", "--other-writers"} {
			if out, err := importAs("plain", "--follow", flag).CombinedOutput(); err == nil || !strings.Contains(string(out), "min-replicas-to-write") {
				t.Errorf("%s: %v: %s", flag, err, out)
			}
		}
	})
	t.Run("reads", func(t *testing.T) {
		if out, err := importAs("blind").CombinedOutput(); err != nil || !strings.Contains(string(out), "WAS NOT COMPARED") {
			t.Errorf("%v: %s", err, out)
		}
	})
	if boost, err := store.HGet(ctx, "player", "boost"); boost != "1" {
		t.Errorf("the boost is %q, %v", boost, err)
	}
}
