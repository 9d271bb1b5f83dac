package test

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/control"
	"github.com/tallow-arcade/picket/internal/store"
)

// pair is a chain of two members, in which the key is "old".
type pair struct {
	*forgetful
	late, early *cluster.Process // after the power cut
}

func startPair(t *testing.T) pair {
	settings := view.Settings{Chains: 1, Replicas: 2, Lease: time.Second}
	f := &forgetful{T: t, Cluster: clustertest.Start(t, cluster.Config{Nodes: 2, Settings: settings})}
	awaitWhole(t, f.Cluster)
	f.set("old")
	return pair{f, f.Nodes()[0], f.Nodes()[1]}
}

// copyFolder stops the node for a moment. The copy is what a crash would have left.
func (p pair) copyFolder(node *cluster.Process) (dir string) {
	node.Pause()
	defer node.Resume()
	eventually(p, func(context.Context) error { // A rename that was under way may still take a file away.
		dir = filepath.Join(p.TempDir(), node.Name)
		return os.CopyFS(dir, os.DirFS(node.Dir))
	})
	return dir
}

type strictDisk struct{}

func (strictDisk) Synced(view.ChainID, uint64) {}
func (strictDisk) Failed(err error)            { panic(err) }

// awaitMarks waits until the node's disk shows all of its entries to have committed.
func (p pair) awaitMarks(node *cluster.Process) {
	eventually(p, func(context.Context) error {
		time.Sleep(time.Second) // Each look copies the folder, and pauses the node.
		dir := p.copyFolder(node)
		disk, err := store.Open(store.Options{Dir: dir, CacheBytes: 1 << 20, Logger: slog.New(slog.DiscardHandler), Events: strictDisk{}})
		must(p, err)
		defer disk.Close()
		if _, unapplied := disk.Chain(0).Recover(); len(unapplied) > 0 {
			return errors.New("the log does not say that its last entries have committed")
		}
		return nil
	})
}

// goOnFromAnOldDisk kills both members, and has the chain go on from an old copy of one. The other then returns.
func (p pair) goOnFromAnOldDisk(old string) {
	p.awaitMarks(p.late)
	kill(p.late, p.early)
	must(p, p.early.Wipe())
	must(p, os.Rename(old, p.early.Dir))
	startEach(p, p.early)
	eventually(p, func(ctx context.Context) error { return p.Admin().Lost(ctx, p.late.Name) })
	p.expect(p.early, "old")
	startEach(p, p.late)
}

func TestTheLastWriteOfAKilledNodeHaltsAChainThatLacksIt(t *testing.T) {
	t.Parallel()
	p := startPair(t)
	old := p.copyFolder(p.early)
	p.set("new")
	p.goOnFromAnOldDisk(old)
	p.expectHalted(p.early)
}

func TestMarkersAloneHaltNoChain(t *testing.T) {
	t.Parallel()
	p := startPair(t)
	old := p.copyFolder(p.early)
	must(t, p.early.Stop())
	awaitRemoval(t, p.Cluster, p.early)
	startEach(t, p.early)
	awaitWhole(t, p.Cluster)
	p.goOnFromAnOldDisk(old)
	await(t, p.Cluster, "all is well", func(s *control.Status) bool { return s.Whole() && len(s.Problems) == 0 })
	p.expect(p.late, "old")
}
