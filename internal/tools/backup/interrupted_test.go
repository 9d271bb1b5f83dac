package backup_test

import (
	"context"
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallow-arcade/picket/client"
	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/control"
	"github.com/tallow-arcade/picket/internal/protocol/plan"
	"github.com/tallow-arcade/picket/internal/tools/backup"
)

func unreplicated(nodes, chains int) cluster.Config {
	return cluster.Config{Nodes: nodes, Settings: view.Settings{Chains: chains, Replicas: 1, MinReplicas: 1}}
}

func (s *shop) awaitStatus(holds func(*control.Status) bool) *control.Status {
	s.t.Helper()
	status, err := s.Await(clustertest.Context(s.t), holds)
	must(s.t, err)
	return status
}

func isLed(status *control.Status) bool { return status.Leader != "" }

// killOnlyMember returns once the managers miss it.
func (s *shop) killOnlyMember(id view.ChainID) *cluster.Process {
	node := s.Process(s.awaitStatus(isLed).Chain(id).Members[0])
	node.Kill()
	s.awaitStatus(func(status *control.Status) bool { return status.Chain(id).Health == string(plan.Unheard) })
	return node
}

//ci:long
func TestARestoreCarriesOnAfterItsFinishedChainsHaveMoved(t *testing.T) {
	const each, last = 1_000_000, 3
	ctx, old := clustertest.Context(t), start(t, withChains(last+1))
	ann, bob := old.on(last, 0, "coins"), old.on(last, 1, "coins")
	old.commit(client.NewTxn().Set(ann, fmt.Sprint(each)))
	old.commit(client.NewTxn().Set(bob, fmt.Sprint(each)))
	saves := old.fill()
	for i := range 12 {
		name := old.on(last, i, "large")
		saves[name] = strings.Repeat(rand.Text(), 4000)
		old.commit(client.NewTxn().Set(name, saves[name]))
	}
	stop := old.trade(ctx, func(i, n int) *client.Transfer { return gift(fmt.Sprint(i, "-", n), ann, bob, 1) })
	defer stop()
	dir := t.TempDir()
	a := old.startArchive(old.options(), dir)
	a.await(2)
	a.stop()
	stop()
	old.KillAll()
	m, err := backup.Check(ctx, backup.Options{}, dir)
	must(t, err)

	for chains, move := range map[int][]string{3: {"settings", "--chains=2"}, 5: {"chain", "split", "0"}} {
		t.Run(move[1], func(t *testing.T) {
			ctx, fresh := clustertest.Context(t), start(t, unreplicated(last+1, last+1))
			interrupted, interrupt := context.WithCancel(ctx)
			defer interrupt()
			options, sent := fresh.options(), int64(0)
			options.Progress = func(p backup.Progress) {
				if p.Stage != "restoring" {
					return
				}
				sent += p.Done
				if sent > p.Total-m.Chains[last].Size()/2 {
					interrupt()
				}
			}
			_, err := backup.Restore(interrupted, options, dir)
			expectError(t, err, "run it again")
			node := fresh.killOnlyMember(last)
			fresh.expectOutput(nil, move...)
			fresh.awaitStatus(func(status *control.Status) bool { return len(status.Chains) == chains })
			must(t, node.Start())

			_, err = backup.Restore(ctx, fresh.options(), dir)
			must(t, err)
			fresh.awaitStatus(func(status *control.Status) bool { return status.Reshaped() && status.Whole() })
			fresh.expectSaves(saves)
			if keys := keysIn(fresh.awaitSettled()); keys != int64(len(saves)+2) {
				t.Errorf("the chains count %d keys of %d", keys, len(saves)+2)
			}
			hers, err := fresh.store.GetInt(ctx, ann)
			must(t, err)
			fresh.expectNumber(bob, 2*each-hers)
			_, err = backup.Restore(ctx, fresh.options(), dir)
			expectError(t, err, "restored here already")
		})
	}
}

func TestAnArchiveWaitsForItsFolderToComeBack(t *testing.T) {
	s, disk, bare, root := start(t, cluster.Config{}), t.TempDir(), t.TempDir(), t.TempDir()
	mount := func(dir string) {
		must(t, os.Symlink(dir, filepath.Join(root, "next")))
		must(t, os.Rename(filepath.Join(root, "next"), filepath.Join(root, "backups")))
	}
	mount(disk)
	ctx, stop := context.WithCancel(clustertest.Context(t))
	defer stop()
	dir, wallet := filepath.Join(root, "backups", "monday"), key(0, "wallet")
	var attempts int64
	attempted := func(added bool) {
		if attempts == 0 && !added {
			return
		} else if attempts > 2 && added {
			stop()
			return
		}
		attempts++
		if attempts == 1 {
			mount(bare)
		} else if attempts == 3 {
			mount(disk)
		}
		s.commit(client.NewTxn().IncrBy(wallet, 1))
	}
	must(t, backup.Archive(ctx, s.options(), dir, backup.Archiving{Every: 10 * time.Millisecond, Began: func(*backup.Manifest) {},
		Added: func(backup.Cut) { attempted(true) }, Missed: func(error) { attempted(false) }}))
	if strays := filesIn(t, bare); len(strays) > 0 {
		t.Errorf("%d files were written beneath the mount point", len(strays))
	}
	must(t, check(t, dir))
	states, err := backup.States(t.Context(), backup.Options{}, dir)
	if must(t, err); numberIn(states, wallet) != attempts {
		t.Errorf("the archive has %d of %d coins", numberIn(states, wallet), attempts)
	}
}

func TestAnArchiveReadsTheOtherChainsWhileManyAreDown(t *testing.T) {
	s, dir := start(t, unreplicated(2, 24)), t.TempDir()
	must(t, addCut(t, s.options(), dir))
	node := s.killOnlyMember(0)
	status := s.awaitStatus(isLed)
	working := slices.DeleteFunc(status.Chains, func(chain control.ChainStatus) bool { return chain.Members[0] == node.Name })
	id := working[len(working)-1].ID

	ctx, stop := context.WithCancel(clustertest.Context(t))
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	var missed atomic.Int32
	stored := func() int {
		files, _ := os.ReadDir(filepath.Join(dir, "changes", fmt.Sprintf("%05d", id)))
		return len(files)
	}
	before := stored()
	s.commit(client.NewTxn().IncrBy(s.on(id, 0, "coins"), 1))
	running.Go(func() {
		err := backup.Archive(ctx, s.options(), dir, backup.Archiving{Every: 50 * time.Millisecond, Began: func(*backup.Manifest) {},
			Added: func(backup.Cut) { t.Error("a cut lacks chains") }, Missed: func(error) { missed.Add(1) }})
		if err != nil {
			t.Error(err)
		}
	})
	eventually(t, "the archive has read the last chain that works, and tried another cut", func() bool { return stored() > before && missed.Load() > 1 })
}

func TestAPurgeRefusesWhileNoMemberOfAChainRuns(t *testing.T) {
	s := start(t, unreplicated(2, 2))
	s.killOnlyMember(1)
	_, err := backup.Purge(clustertest.Context(t), s.options())
	expectError(t, err, "chain 1", "nothing was changed")
}
