package test

import (
	"path/filepath"
	"slices"
	"testing"

	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/control"
)

// The release of format 8 left no trace of a transfer within one chain, so after a split only its away half is left (B10).
//
//ci:long
func TestABackupOfFormat8PaysNoTransferTwiceAfterASplit(t *testing.T) {
	t.Parallel()
	old, dir := clustertest.ReleaseBinary(t, releaseOfFormat8), filepath.Join(t.TempDir(), "backup")
	c := clustertest.StartRelease(t, releaseOfFormat8, cluster.Config{Managers: 1, Nodes: 4, Settings: view.Settings{Chains: 1, Replicas: 2}})
	const gift = "TRANSFER {b} gift 4 GIVE {b}coins {a}coins 10"
	k := &keepsake{t: t, conn: plain(t, c)}
	k.write("OK", "SET {b}coins 100")
	run(t, old, "backup", dir, "--managers", managers(c))
	k.write("DONE", gift)

	restartOn(t, c, clustertest.Binary(t))
	picket(t, c, "upgrade")
	picket(t, c, "settings", "--chains=2")
	status, err := c.Await(clustertest.Context(t), func(s *control.Status) bool {
		return len(s.Chains) == 2 && s.Reshaped() && s.Whole() &&
			!slices.ContainsFunc(s.Chains[0].Members, func(node string) bool { return slices.Contains(s.Chains[1].Members, node) })
	})
	must(t, err)
	for _, step := range []func(*cluster.Process){
		func(p *cluster.Process) { p.Pause() },
		func(p *cluster.Process) { p.Kill() },
		func(p *cluster.Process) { must(t, p.Wipe()) },
		func(p *cluster.Process) { must(t, p.Start()) },
	} {
		for _, name := range status.Chains[0].Members {
			step(c.Process(name))
		}
	}
	_, err = c.Await(clustertest.Context(t), func(s *control.Status) bool { return s.Chains[0].Lost })
	must(t, err)
	expectRefusal(t, "restored chain 0", "restore", dir, "--chain=0", "--partial", "--managers", managers(c))
	await(t, c, "only the blind spot is wrong", func(s *control.Status) bool { return len(s.Problems) == 1 && s.Traffic.BlindChains > 0 })

	k.conn = plain(t, c)
	k.write("IDEXPIRED", gift)
	k.write("10", "GET {a}coins")
	picket(t, c, "chain", "trust-ids")
	awaitWell(t, clustertest.Binary(t), c)
}
