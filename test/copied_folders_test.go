package test

import (
	"context"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
	"github.com/tallow-arcade/picket/internal/lab/fault"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/control"
)

// Nothing shows that the managers are on old snapshots (M11). The members that they reach were removed in a view that they have forgotten.
//
//ci:long
func TestManagersThatAreRolledBackForkNoChain(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ nodes, removed int }{
		"one member was removed":      {5, 1},
		"two members have taken over": {7, 3},
		"one member has taken over":   {9, 4},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			board, err := fault.NewBoard()
			must(t, err)
			t.Cleanup(board.Close)
			lab := clustertest.LabBinary(t)
			f := &forgetful{T: t, Cluster: clustertest.Start(t, cluster.Config{Nodes: test.nodes, Settings: view.Settings{Chains: 1, Lease: time.Second},
				Prepare: func(p *cluster.Process) { p.Argv[0], p.Argv = lab, append(p.Argv, "--faults", board.Addr()) }})}
			part := func(a []*cluster.Process) {
				var names []string
				for _, p := range f.Processes() {
					names = append(names, p.Name)
				}
				board.Change(names, func(name string, faults *fault.Faults) {
					clear(faults.Links)
					for _, p := range f.Processes() {
						if slices.Contains(a, p) != slices.Contains(a, f.Process(name)) {
							for _, port := range []view.Port{view.PeerPort, view.ControlPort} {
								faults.Links[port.At(p.Addr)] = fault.Link{Out: fault.Lane{Cut: true}, In: fault.Lane{Cut: true}}
							}
						}
					}
				})
			}
			f.set("old")
			var removed []*cluster.Process
			for _, name := range await(t, f.Cluster, "the chain is whole", (*control.Status).Whole).Chains[0].Members[:test.removed] {
				removed = append(removed, f.Process(name))
			}
			kill(f.Managers()...) // The removed nodes must hold no later note than the copies, or M3 would stop the managers.
			part(removed)
			rollBack := f.saveManagers()
			await(t, f.Cluster, "they are removed", func(s *control.Status) bool {
				return s.Writable() && !slices.ContainsFunc(removed, func(p *cluster.Process) bool { return replicasOn(s, p) > 0 })
			})
			f.set("new")

			kill(f.Managers()...)
			rollBack()
			part(slices.Concat(removed, f.Managers()))
			startEach(t, f.Managers()...)
			awaitAdvice(t, f.Cluster, "the rest cannot take over")
			node := direct(f.Cluster, removed[0])
			defer node.Close()
			if value, err := node.Get(t.Context(), forgottenKey).Result(); err == nil {
				t.Fatalf("a removed member answers %q", value)
			}
			part(nil)
			await(t, f.Cluster, "there is an alarm", func(s *control.Status) bool { return s.Alarm })
		})
	}
}

// The empty folder's true disk may alone have the last write, as it does here (C3).
func TestAStoppedChainWaitsForTheDiskOfAnEmptyFolder(t *testing.T) {
	t.Parallel()
	f := &forgetful{T: t, Cluster: clustertest.Start(t, cluster.Config{Nodes: 5, Settings: view.Settings{Chains: 1, Lease: 2 * time.Second}})}
	awaitWhole(t, f.Cluster)
	f.set("old")
	late, others := f.Nodes()[0], f.Nodes()[1:]
	var copies []string
	for _, n := range others {
		copies = append(copies, pair{forgetful: f}.copyFolder(n))
	}
	awaitWhole(t, f.Cluster)
	f.set("new")
	kill(f.Nodes()...)
	for i, n := range others {
		must(t, n.Wipe())
		must(t, os.Rename(copies[i], n.Dir))
	}
	must(t, os.Rename(late.Dir, late.Dir+".disk"))
	startEach(t, f.Nodes()...)
	awaitAdvice(t, f.Cluster, "empty folders")

	must(t, late.Wipe())
	must(t, os.Rename(late.Dir+".disk", late.Dir))
	startEach(t, late)
	f.expect(others[0], "new")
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
	awaitAdvice(t, f.Cluster, "empty folders")
	picket(t, f.Cluster, "node", "lost", nodes[0].Name)
	f.expect(nodes[1], "old")
}

func swapAddresses(a, b *cluster.Process) {
	a.Argv[slices.Index(a.Argv, a.Addr)] = b.Addr
	b.Argv[slices.Index(b.Argv, b.Addr)] = a.Addr
	a.Addr, b.Addr = b.Addr, a.Addr
}
