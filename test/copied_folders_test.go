package test

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/control"
	"github.com/tallow-arcade/picket/internal/sys/durable"
)

func TestManagersOnRestoredFoldersLetNoLoneMemberTakeOver(t *testing.T) {
	t.Parallel()
	expectNoTakeoverAfter(t, 4, replaceWithCopy)
}

// Three members of five need no bar, and are most of the witnesses.
func TestManagersOnRestoredFoldersLetNoMajorityGoOn(t *testing.T) {
	t.Parallel()
	expectNoTakeoverAfter(t, 2, replaceWithCopy)
}

// The release of format 9 kept no record of its folder.
func TestManagersOnCopiesWithNoRecordLetNoMajorityGoOn(t *testing.T) {
	t.Parallel()
	expectNoTakeoverAfter(t, 2, func(t *testing.T, m *cluster.Process) {
		replaceWithCopy(t, m)
		must(t, os.RemoveAll(filepath.Join(m.Dir, "origin.json")))
	})
}

// rsync leaves the files that have not changed alone.
func TestManagersWhoseLogsWerePutBackLetNoLoneMemberTakeOver(t *testing.T) {
	t.Parallel()
	expectNoTakeoverAfter(t, 4, func(t *testing.T, m *cluster.Process) {
		path := filepath.Join(m.Dir, "raft.db")
		log, err := os.ReadFile(path)
		must(t, err)
		must(t, durable.ReplaceFile(path, log))
	})
}

// For all that such managers can tell, the silent nodes have gone on without the rest, in a view that the copies lack.
func expectNoTakeoverAfter(t *testing.T, silent int, restoreManager func(*testing.T, *cluster.Process)) {
	f := &forgetful{T: t, Cluster: clustertest.Start(t, cluster.Config{Nodes: 5, Settings: view.Settings{Chains: 1}})}
	awaitWhole(t, f.Cluster)
	f.set("old")
	lone, away := f.Nodes()[0], f.Nodes()[1:1+silent]
	kill(f.Managers()...)
	kill(away...)
	for _, m := range f.Managers() {
		restoreManager(t, m)
	}
	startEach(t, f.Managers()...)

	awaitAdvice(t, f.Cluster, "the rest cannot take over")
	node := direct(f.Cluster, lone)
	defer node.Close()
	if value, err := node.Get(t.Context(), forgottenKey).Result(); err == nil {
		t.Fatalf("the lone member answers %q", value)
	}
	for _, n := range away {
		eventually(t, func(ctx context.Context) error { return f.Admin().Lost(ctx, n.Name) })
	}
	f.set("new")
}

// replaceWithCopy leaves a stopped process with the same bytes in other files.
func replaceWithCopy(t *testing.T, p *cluster.Process) {
	restore, err := p.SaveDisk()
	must(t, err)
	must(t, restore())
}

func TestAWriteThatCopiesLackHaltsTheChain(t *testing.T) {
	t.Parallel()
	f := &forgetful{T: t, Cluster: clustertest.Start(t, cluster.Config{Nodes: 5, Settings: view.Settings{Chains: 1, Lease: 2 * time.Second}})}
	awaitWhole(t, f.Cluster)
	late, copied, former := f.Nodes()[0], f.Nodes()[1:4], f.Nodes()[4]
	former.Kill()
	awaitRemoval(t, f.Cluster, former)
	f.set("old")
	var copies []string
	for _, n := range copied {
		copies = append(copies, pair{forgetful: f}.copyFolder(n))
	}
	await(t, f.Cluster, "the four are members", func(s *control.Status) bool { return len(s.Chains[0].Members) == 4 })
	f.set("new")
	kill(f.Nodes()[:4]...)
	for i, n := range copied {
		must(t, n.Wipe())
		must(t, os.Rename(copies[i], n.Dir))
	}
	startEach(t, former)
	startEach(t, copied...)
	eventually(t, func(ctx context.Context) error { return f.Admin().Lost(ctx, late.Name) })
	f.expect(copied[0], "old")
	startEach(t, late)
	status := await(t, f.Cluster, "the chain stops", func(s *control.Status) bool { return !s.Writable() })
	f.expectHalted(f.head(status))

	// The runbook's way on, with the members' history.
	must(t, late.Wipe())
	startEach(t, late)
	f.expect(copied[0], "old")
}

func TestCopiesAndAnEmptyFolderAtOtherAddressesWaitForTheOperator(t *testing.T) {
	t.Parallel()
	f := &forgetful{T: t, Cluster: clustertest.Start(t, cluster.Config{Nodes: 5, Settings: view.Settings{Chains: 1, Lease: 2 * time.Second}})}
	awaitWhole(t, f.Cluster)
	f.set("old")
	nodes := f.Nodes()
	kill(nodes...)
	must(t, nodes[0].Wipe())
	for _, n := range nodes[1:] {
		replaceWithCopy(t, n)
		swapAddresses(nodes[0], n)
	}
	startEach(t, nodes...)
	awaitAdvice(t, f.Cluster, "`picket node moved`")
	picket(t, f.Cluster, "node", "moved")
	f.expect(nodes[1], "old")
}

func swapAddresses(a, b *cluster.Process) {
	a.Argv[slices.Index(a.Argv, a.Addr)] = b.Addr
	b.Argv[slices.Index(b.Argv, b.Addr)] = a.Addr
	a.Addr, b.Addr = b.Addr, a.Addr
}
