package test

import (
	"context"
	"fmt"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/control"
	"github.com/tallow-arcade/picket/internal/tools/backup"
)

// Each power cut comes a little later after the command, so they meet the moves at different steps.
//
//ci:long
func TestPowerCutsAmidMoves(t *testing.T) {
	t.Parallel()
	config := threeNodes(4)
	config.Settings.Lease = time.Second
	c := clustertest.Start(t, config)
	ledger, conn := newLedger(t, c), plain(t, c)
	const saves = 400
	save := func(n int) string { return strings.Repeat(fmt.Sprint(n, " "), 10_000) }
	for n := range saves {
		eventually(t, func(ctx context.Context) error { return conn.Set(ctx, fmt.Sprint("save:", n), save(n), 0).Err() })
	}
	ledger.payEveryone()
	for round := range 6 {
		ledger.during(func() {
			must(t, c.Admin().Configure(clustertest.Context(t), control.SettingsRequest{Chains: new(24 - round%2*21)}))
			time.Sleep(time.Duration(1+round) * 70 * time.Millisecond)
			c.KillAll()
			must(t, c.StartAll())
			reshape(t, c, "status --wait=100s")
		})
		ledger.check()
	}
	for n := range saves {
		expectOnEveryReplica(t, c, fmt.Sprint("save:", n), save(n))
	}
	await(t, c, "every key is counted once", func(s *control.Status) bool { return int(s.Traffic.Keys) == saves+len(ledger.coins) })
	picket(t, c, "verify")
}

// expectRestores fills a new cluster, which must have the ledger's wallets and request IDs.
func expectRestores(t *testing.T, l *ledger, location string) {
	t.Helper()
	other := clustertest.Start(t, cluster.Config{Managers: 1, Nodes: 1, Settings: view.Settings{Chains: 1, Replicas: 1}})
	reshape(t, other, "settings --chains=3")
	picket(t, other, "restore", location)
	for p, coins := range l.coins {
		expectOnEveryReplica(t, other, player(p), fmt.Sprint(coins))
	}
	reshape(t, other, "settings --chains=2")
	(&ledger{t: t, cluster: other, store: dial(t, other), coins: l.coins}).check()
}

//ci:long
func TestBackupsAcrossMoves(t *testing.T) {
	t.Parallel()
	c, dir := clustertest.Start(t, threeNodes(2)), t.TempDir()
	ledger := newLedger(t, c)
	ledger.payEveryone()
	archive := exec.CommandContext(t.Context(), clustertest.Binary(t), "archive", dir+"/archive", "--every=300ms", "--managers", managers(c))
	archive.Stderr = t.Output()
	must(t, archive.Start())
	defer archive.Wait()
	defer archive.Process.Kill()
	awaitCut := func() time.Time {
		after := time.Now()
		eventually(t, func(ctx context.Context) error {
			m, err := backup.Check(ctx, backup.Options{Parallel: 4}, dir+"/archive")
			if err == nil && m.CutAt.Before(after.Add(time.Second)) {
				err = fmt.Errorf("the last cut is from %v", m.CutAt)
			}
			return err
		})
		return time.Now()
	}
	beforeMoves := awaitCut()
	ledger.during(func() {
		for _, chains := range []int{6, 1, 5} {
			picket(t, c, "settings", fmt.Sprint("--chains=", chains))
			picket(t, c, "backup", fmt.Sprint(dir, "/amid", chains))
			reshape(t, c, fmt.Sprint("restore --check ", dir, "/amid", chains))
		}
	})
	picket(t, c, "backup", dir+"/after")
	awaitCut()
	expectRestores(t, ledger, dir+"/after")
	expectRestores(t, ledger, dir+"/archive")
	for p := range 6 {
		picket(t, c, "restore", dir+"/archive", "--tag", player(p), "--to", beforeMoves.UTC().Format(time.RFC3339Nano))
		expectOnEveryReplica(t, c, player(p), "1")
	}
}

//ci:long
func TestALostHalfOfASplitIsRestored(t *testing.T) {
	t.Parallel()
	c, dir := clustertest.Start(t, cluster.Config{Managers: 1, Nodes: 2, Settings: view.Settings{Chains: 1, Replicas: 1}}), t.TempDir()
	ledger := newLedger(t, c)
	ledger.payEveryone()
	picket(t, c, "backup", dir+"/before")
	reshape(t, c, "chain split 0")
	for id, location := range []string{dir + "/before", dir + "/after"} {
		if id == 1 {
			picket(t, c, "backup", location)
		}
		node := c.Process(await(t, c, "the chains are apart", func(s *control.Status) bool {
			return s.Whole() && replicasOn(s, c.Nodes()[0]) == 1 && replicasOn(s, c.Nodes()[1]) == 1
		}).Chains[id].Members[0])
		node.Kill()
		must(t, node.Wipe())
		must(t, node.Start())
		await(t, c, "the chain is lost", func(s *control.Status) bool { return s.Chains[id].Lost })
		if id == 0 {
			reshape(t, c, fmt.Sprint("restore ", location, " --chain=0"))
		} else {
			picket(t, c, "restore", dir+"/before", "--chain=1", "--check")
			reshape(t, c, fmt.Sprint("restore ", location, " --chain=1"))
		}
		for p := range ledger.coins {
			expectOnEveryReplica(t, c, player(p), "1")
		}
	}
	ledger.check()
}
