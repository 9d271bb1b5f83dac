package test

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
)

const knowsNoMoves = "knows no moves"

func someWallets(t *testing.T, c *cluster.Cluster) *keepsake {
	k := &keepsake{t: t, conn: plain(t, c)}
	for n := range 100 {
		k.write("OK", "SET "+player(n)+"wallet 500")
		k.note("500", "GET "+player(n)+"wallet")
	}
	return k
}

// reshapeOld is reshape for a cluster of format 9, which only its own release's commands can reach.
func reshapeOld(t *testing.T, c *cluster.Cluster, command string) {
	t.Helper()
	for _, words := range []string{command, "status --wait=100s"} {
		run(t, c.Config().Binary, append(strings.Fields(words), "--managers", managers(c))...)
	}
}

// expectUnusable checks that every reader refuses a backup, and leaves a new cluster empty.
func expectUnusable(t *testing.T, dir string, fresh *cluster.Cluster) {
	t.Helper()
	expectRefusal(t, knowsNoMoves, "restore", "--check", dir)
	expectRefusal(t, knowsNoMoves, "export", dir)
	expectRefusal(t, "--to; nothing was changed", "restore", dir, "--managers", managers(fresh))
}

// Nodes of format 9's release let the command of format 8 in (B6).
//
//ci:long
func TestABackupThatMissedASplitIsRefusedByEveryReader(t *testing.T) {
	t.Parallel()
	old, c, dir := clustertest.ReleaseBinary(t, releaseOfFormat8), clustertest.StartRelease(t, releaseOfFormat9, threeNodes(4)), t.TempDir()
	wallets := someWallets(t, c)
	reshapeOld(t, c, "chain split 3 --at 14000")
	run(t, old, "backup", dir, "--managers", managers(c))
	restartOn(t, c, clustertest.Binary(t))

	for _, chains := range []int{4, 5} { // Only the second takes the chains as they are.
		fresh := clustertest.Start(t, threeNodes(chains))
		expectUnusable(t, dir, fresh)
		for n := range 10 {
			expectRefusal(t, knowsNoMoves, "restore", dir, "--tag", player(n), "--managers", managers(c))
			expectRefusal(t, knowsNoMoves, "restore", dir, "--tag", player(n), "--partial", "--managers", managers(fresh))
		}
		fresh.KillAll()
	}
	wallets.expectIn(t, c)
}

//ci:long
func TestAnArchiveThatMissedASplitIsRefusedUntilThisReleaseCarriesItOn(t *testing.T) {
	t.Parallel()
	old, c, dir := clustertest.ReleaseBinary(t, releaseOfFormat8), clustertest.StartRelease(t, releaseOfFormat9, threeNodes(2)), t.TempDir()
	wallets := someWallets(t, c)
	archiver := exec.CommandContext(t.Context(), old, "archive", dir, "--every=3s", "--recent-every=0", "--managers", managers(c))
	must(t, archiver.Start())
	cuts := func() int {
		stored, _ := os.ReadDir(filepath.Join(dir, "cuts"))
		return len(slices.DeleteFunc(stored, func(file os.DirEntry) bool { return !strings.HasSuffix(file.Name(), ".json") }))
	}
	awaitCuts := func(least int) {
		eventually(t, func(context.Context) error {
			if cuts() < least {
				return fmt.Errorf("the archive has %d cuts of %d", cuts(), least)
			}
			return nil
		})
	}
	awaitCuts(1)
	must(t, archiver.Process.Signal(syscall.SIGSTOP)) // Its next cut then has the whole split.
	beforeSplit, sound := time.Now().UTC().Format(time.RFC3339Nano), cuts()
	reshapeOld(t, c, "settings --chains=4")
	must(t, archiver.Process.Signal(syscall.SIGCONT))
	awaitCuts(sound + 1)
	archiver.Process.Kill()
	archiver.Wait()

	fresh := clustertest.Start(t, threeNodes(4))
	expectUnusable(t, dir, fresh)
	picket(t, fresh, "restore", dir, "--to", beforeSplit)
	wallets.expectIn(t, fresh)
	fresh.KillAll()

	restartOn(t, c, clustertest.Binary(t))
	archiveDuring(t, clustertest.Binary(t), c, dir, func() { wallets.add("later") })
	fresh = clustertest.Start(t, threeNodes(3))
	picket(t, fresh, "restore", dir)
	wallets.expectIn(t, fresh)
}

//ci:long
func TestAPlayerComesFromAnotherClustersDamagedBackup(t *testing.T) {
	t.Parallel()
	c, dir := clustertest.Start(t, threeNodes(2)), t.TempDir()
	someWallets(t, c)
	picket(t, c, "backup", dir)
	must(t, os.Truncate(filepath.Join(dir, fmt.Sprintf("chain-%05d.snapshot", 1-c.ChainOf(player(1)))), 10))
	fresh := clustertest.Start(t, threeNodes(2))
	expectRefusal(t, "restored", "restore", dir, "--tag", player(1), "--partial", "--managers", managers(fresh)) // Its list is incomplete.
	awaitAnswer(t, plain(t, fresh), "500", "GET "+player(1)+"wallet")
}
