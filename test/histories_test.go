package test

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/control"
)

// startLeftBehind returns a cluster that has been killed. The key is "old" on n1
// and n2, which had been stopped, and "new" on the three nodes that went on.
func startLeftBehind(t *testing.T) *forgetful {
	f := &forgetful{T: t, Cluster: clustertest.Start(t, cluster.Config{Settings: view.Settings{Chains: 2, Lease: time.Second}})}
	f.first, f.others = f.Nodes()[:2], f.Nodes()[2:]
	awaitWhole(t, f.Cluster)
	f.set("old")
	for _, p := range f.first {
		must(t, p.Stop())
		awaitRemoval(t, f.Cluster, p)
	}
	f.set("new")
	kill(slices.Concat(f.Managers(), f.others)...)
	return f
}

// expect waits until a node serves the key, which must have this value.
func (f *forgetful) expect(node *cluster.Process, want string) {
	f.Helper()
	conn := direct(f.Cluster, node)
	defer conn.Close()
	var got string
	eventually(f, func(ctx context.Context) (err error) {
		got, err = conn.Get(ctx, forgottenKey).Result()
		return err
	})
	if got != want {
		f.Fatalf("%s answers %q, want %q", node.Name, got, want)
	}
}

// expectHalted waits until a head refuses writes and reads because its chain has two histories.
func (f *forgetful) expectHalted(head *cluster.Process) {
	f.Helper()
	f.expectRefused(head, "two histories")
}

func (f *forgetful) expectRefused(head *cluster.Process, saying string) {
	f.Helper()
	conn := direct(f.Cluster, head)
	defer conn.Close()
	eventually(f, func(ctx context.Context) error {
		// If it is taken, it changes nothing that the test reads.
		if err := conn.Set(ctx, "{"+forgottenKey+"}:probe", "x", 0).Err(); err == nil || !regexp.MustCompile(saying).MatchString(err.Error()) {
			return fmt.Errorf("a write to %s gives %v", head.Name, err)
		}
		if err := conn.Get(ctx, forgottenKey).Err(); err == nil || !regexp.MustCompile(saying).MatchString(err.Error()) {
			return fmt.Errorf("a read at %s gives %v", head.Name, err)
		}
		return nil
	})
}

func (f *forgetful) head(s *control.Status) *cluster.Process {
	return f.Process(s.Chains[f.ChainOf(forgottenKey)].Members[0])
}

func (f *forgetful) emptyManagers() {
	for _, m := range f.Managers() {
		must(f, m.Wipe())
	}
	startEach(f, f.Managers()...)
}

// Status once pointed to a rebuild here, which served the old value for good.
//
//ci:long
func TestManagersThatRestartBesideStaleCopiesLoseNoWrite(t *testing.T) {
	t.Parallel()
	for _, managersUp := range []int{3, 2} {
		t.Run(fmt.Sprint(managersUp, " managers"), func(t *testing.T) {
			f := startLeftBehind(t)
			startEach(t, slices.Concat(f.Managers()[:managersUp], f.first)...)
			if advice := awaitAdvice(t, f.Cluster, "picket node lost"); strings.Contains(advice, "rebuild") {
				t.Errorf("status advises a rebuild:\n%s", advice)
			}
			picket(t, f.Cluster, "node", "lost", "n3", "n4", "n5")
			awaitAdvice(t, f.Cluster, "an older copy is on n1, n2")
			if f.read() {
				t.Fatal("a node answers")
			}
			startEach(t, f.others...)
			awaitWhole(t, f.Cluster)
			f.expect(f.first[0], "new")
		})
	}
}

// rebuildWithoutTheOthers accepts the loss of "new", and brings its disks back. It returns once that has halted the chain.
func (f *forgetful) rebuildWithoutTheOthers() {
	f.emptyManagers()
	startEach(f, f.first...)
	rebuild := []string{"manager", "rebuild", "--lost", "n3,n4,n5", "--managers", managers(f.Cluster)}
	expectRefusal(f, "2 of 2 chains may lose acknowledged writes (0-1)", rebuild...)
	expectRefusal(f, "--accept-loss=0-1", append(rebuild, "--accept-loss", "1")...)
	run(f, clustertest.Binary(f), append(rebuild, "--accept-loss", "0-1")...)
	f.expect(f.first[0], "old")
	f.set("other")

	startEach(f, f.others...)
	awaitAdvice(f, f.Cluster, "entries that are on n3, n4, n5")
	f.expectHalted(f.head(await(f, f.Cluster, "there is an alarm", func(s *control.Status) bool { return s.Alarm })))
}

//ci:long
func TestACopyWithWritesThatItsChainLacksIsKept(t *testing.T) {
	t.Parallel()
	f := startLeftBehind(t)
	f.rebuildWithoutTheOthers()

	// The halt outlasts every process and the managers' disks, and no restart or rebuild touches the copies.
	halted := func(s *control.Status) bool {
		chain := s.Chains[f.ChainOf(forgottenKey)]
		return s.Alarm && chain.Health == "halted" && chain.Open && !chain.Recovering && len(chain.Members) == 2
	}
	f.KillAll()
	f.emptyManagers()
	startEach(t, f.Nodes()...)
	expectRefusal(t, "some copies are missing", "manager", "rebuild", "--managers", managers(f.Cluster)) // Only two are of the newest view.
	expectRefusal(t, "Alarm", "manager", "rebuild", "--accept-loss", "0-1", "--managers", managers(f.Cluster))
	f.expectHalted(f.head(await(t, f.Cluster, "the chain is halted again", halted)))

	// Without those copies the chain has what it had.
	kill(f.others...)
	picket(t, f.Cluster, "node", "lost", "n3", "n4", "n5")
	f.expect(f.first[0], "other")
	startEach(t, f.others...)
	f.expectHalted(f.head(await(t, f.Cluster, "they halt it again", halted)))

	// The operator goes back to the first history.
	kill(f.first...)
	f.emptyManagers()
	picket(t, f.Cluster, "manager", "rebuild", "--lost", "n1,n2", "--accept-loss", "0-1")
	f.expect(f.others[0], "new")
	f.set("new")

	// Now the other is the one that is kept aside.
	startEach(t, f.first...)
	awaitAdvice(t, f.Cluster, "entries that are on n1, n2")
	f.expectHalted(f.head(await(t, f.Cluster, "there is an alarm", func(s *control.Status) bool { return s.Alarm })))
	kill(f.first...)
	picket(t, f.Cluster, "node", "lost", "n1", "n2")
	f.expect(f.others[0], "new")
}

//ci:long
func TestGivingUpACopyEndsTheHalt(t *testing.T) {
	t.Parallel()
	f := startLeftBehind(t)
	f.rebuildWithoutTheOthers()
	for _, p := range f.others {
		must(t, p.Wipe())
	}
	startEach(t, f.others...)
	await(t, f.Cluster, "all is well", func(s *control.Status) bool { return s.Whole() && len(s.Problems) == 0 })
	f.expect(f.others[0], "other")
	f.set("more")
}

// Managers on old disks start a chain again from an old copy, while its true members are out of reach.
//
//ci:long
func TestNeitherOfTwoHistoriesTakesWrites(t *testing.T) {
	t.Parallel()
	f := startForgetful(t)
	rollBack := f.saveManagers()
	f.moveOn()
	trueHead := f.head(await(t, f.Cluster, "the chain is whole", (*control.Status).Whole))
	kill(f.Managers()...)
	for _, p := range f.others {
		p.Pause()
	}
	rollBack()
	startEach(t, append(f.Managers(), f.first[0])...)
	picket(t, f.Cluster, "node", "lost", f.first[1].Name, f.first[2].Name)
	f.set("other")

	for _, p := range f.others {
		p.Resume()
	}
	await(t, f.Cluster, "there is an alarm", func(s *control.Status) bool { return s.Alarm })
	f.expectRefused(f.first[0], "two histories|MOVED") // It may have heard of the other history's view, and left its own.
	f.expectHalted(trueHead)

	f.emptyManagers()
	startEach(t, f.first[1:]...)
	expectRefusal(t, "two histories", "manager", "rebuild", "--managers", managers(f.Cluster))
}
