package test

import (
	"crypto/rand"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/tallow-arcade/picket/client"
	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/control"
)

//ci:long
func TestBothChainsOfAMergeAreRestoredFromAnEarlierLayout(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Config{Managers: 1, Nodes: 1, Settings: view.Settings{Chains: 4, Replicas: 1}, Prepare: func(p *cluster.Process) {
		if p.Role == cluster.Node {
			p.Argv = append(p.Argv, "--copy-rate=16KiB")
		}
	}})
	ledger, dir := newLedger(t, c), t.TempDir()
	ledger.payEveryone()
	picket(t, c, "backup", dir)
	reshape(t, c, "settings --chains=2")
	for p := range ledger.coins { // With these, the next merge takes minutes.
		save := make([]byte, 256<<10)
		rand.Read(save)
		_, err := ledger.store.Commit(clustertest.Context(t), client.NewTxn().Set(player(p)+":save", string(save)))
		must(t, err)
	}
	picket(t, c, "settings", "--chains=1")
	move := await(t, c, "the merge is ordered", func(s *control.Status) bool { return len(s.Moves) == 1 && s.Moves[0].Ordered }).Moves[0]
	node := c.Nodes()[0]
	node.Kill()
	must(t, node.Wipe())
	must(t, node.Start())
	await(t, c, "both chains are lost", func(s *control.Status) bool { return len(s.Chains) == 2 && s.Chains[0].Lost && s.Chains[1].Lost })

	restore := func(id view.ChainID, flags ...string) []string {
		return append([]string{"restore", dir, fmt.Sprint("--chain=", id), "--managers", managers(c)}, flags...)
	}
	expectRestored := func(id view.ChainID) {
		t.Helper()
		out, err := exec.CommandContext(clustertest.Context(t), clustertest.Binary(t), restore(id, "--partial")...).CombinedOutput()
		if !strings.Contains(string(out), fmt.Sprintf("restored chain %d ", id)) {
			t.Fatalf("restoring chain %d: %v\n%s", id, err, out)
		}
	}
	expectRefusal(t, "restore the other chain", restore(move.To, "--partial")...)
	expectRefusal(t, "--partial", restore(move.From)...)
	expectRestored(move.From)
	await(t, c, "the merge is called off", func(s *control.Status) bool {
		return !slices.ContainsFunc(s.Moves, func(m control.MoveStatus) bool { return m.Ordered })
	})
	expectRestored(move.To)
	for p := range ledger.coins { // The ledger's check repeats the first coin, which would pay a lost one again.
		expectOnEveryReplica(t, c, player(p), "1")
	}
	ledger.check()
	await(t, c, "the merge is done", func(s *control.Status) bool { return len(s.Chains) == 1 && s.Reshaped() && s.Chains[0].Writable })
	ledger.payEveryone()
	ledger.check()
}
