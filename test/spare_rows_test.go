package test

import (
	"crypto/rand"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/tallow-arcade/picket/client"
	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
	"github.com/tallow-arcade/picket/internal/lab/wan"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/control"
)

// B12. The target has the player's rows, and is cut off from the source before it can replay the erasure.
//
//ci:long
func TestNoBackupBeginsAmidAStalledMerge(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Config{Managers: 3, Nodes: 2, Geography: wan.Three(time.Millisecond, time.Millisecond, time.Millisecond),
		Settings: view.Settings{Chains: 2, Replicas: 1}, Prepare: func(p *cluster.Process) {
			if p.Role == cluster.Node {
				p.Argv = append(p.Argv, "--copy-rate=512KiB")
			}
		}})
	const secret, erased, other = "Ada Lovelace of Ockham", "{d}", "{a}" // Both are in chain 1, and are copied in that order.
	store := dial(t, c)
	_, err := store.Commit(clustertest.Context(t), client.NewTxn().Set(erased, secret))
	must(t, err)
	for i := range 100 {
		save := make([]byte, 64<<10)
		rand.Read(save)
		_, err := store.Commit(clustertest.Context(t), client.NewTxn().Set(fmt.Sprint(other, i), string(save)))
		must(t, err)
	}
	picket(t, c, "settings", "--chains=1")
	status := await(t, c, "the player has been copied", func(s *control.Status) bool { return len(s.Moves) > 0 && s.Moves[0].Done > 0 })
	target := c.Process(status.Chain(status.Moves[0].To).Members[0])
	if target.Name == status.Chain(status.Moves[0].From).Members[0] || status.Moves[0].From != 1 {
		t.Fatalf("the move is %+v, to node %s", status.Moves[0], target.Name)
	}
	c.WAN().CutOff(target.Region)
	_, err = store.EraseTag(clustertest.Context(t), erased)
	must(t, err)

	backup := t.TempDir()
	expectRefusal(t, "a split or merge has stalled", "backup", backup, "--managers", managers(c))
	if files, _ := os.ReadDir(backup); len(files) > 0 {
		t.Fatalf("the backup has written %v, with the erased data in %v", files, filesWith(backup, secret))
	}
	c.WAN().CutOff()
	picket(t, c, "backup", backup)
	if paths := filesWith(backup, secret); len(paths) > 0 {
		t.Errorf("the erased data is in %v", paths)
	}
}

// B12. The target's progress goes back and forth, since it keeps beginning its copy again.
//
//ci:long
func TestTheOtherChainsAreRescuedAmidAMergeWhoseSourceIsDown(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Config{Managers: 1, Nodes: 2, Settings: view.Settings{Chains: 2, Replicas: 1}, Prepare: func(p *cluster.Process) {
		if p.Role == cluster.Node {
			p.Argv = append(p.Argv, "--copy-rate=256KiB")
		}
	}})
	store := dial(t, c)
	for i := range 100 {
		save := make([]byte, 64<<10)
		rand.Read(save)
		_, err := store.Commit(clustertest.Context(t), client.NewTxn().Set(fmt.Sprint("{a}", i), string(save)))
		must(t, err)
	}
	picket(t, c, "settings", "--chains=1")
	status := await(t, c, "the copy has begun", func(s *control.Status) bool { return len(s.Moves) > 0 && s.Moves[0].Done > 0 })
	c.Process(status.Chain(status.Moves[0].From).Members[0]).Kill()
	t.Run("without consent", func(t *testing.T) {
		t.Parallel()
		backup := t.TempDir()
		expectRefusal(t, "give --spare-rows too", "backup", backup, "--partial", "--managers", managers(c))
		if files, _ := os.ReadDir(backup); len(files) > 0 {
			t.Errorf("the backup has written %v", files)
		}
	})
	t.Run("with it", func(t *testing.T) {
		t.Parallel()
		expectRefusal(t, "only 1 of 2 chains", "backup", t.TempDir(), "--partial", "--spare-rows", "--managers", managers(c))
	})
}
