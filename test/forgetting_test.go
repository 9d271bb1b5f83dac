package test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/control"
)

// forgetful is a cluster whose managers are about to forget that a chain has moved.
// The chain's first members keep disks on which the key is "old"; on the others it is "new".
type forgetful struct {
	*testing.T
	*cluster.Cluster
	first, others []*cluster.Process
}

const forgottenKey = "wallet"

func startForgetful(t *testing.T) *forgetful {
	f := &forgetful{T: t, Cluster: clustertest.Start(t, cluster.Config{Nodes: 7, Settings: view.Settings{Chains: 1, Replicas: 3, Lease: time.Second}})}
	awaitWhole(t, f.Cluster)
	f.set("old")
	var err error
	f.first, err = f.Members(t.Context(), forgottenKey)
	must(t, err)
	f.others = slices.DeleteFunc(slices.Clone(f.Nodes()), func(p *cluster.Process) bool { return slices.Contains(f.first, p) })
	return f
}

func (f *forgetful) set(value string) {
	eventually(f, func(ctx context.Context) error {
		members, err := f.Members(ctx, forgottenKey)
		if err != nil {
			return err
		}
		head := direct(f.Cluster, members[0])
		defer head.Close()
		return head.Set(ctx, forgottenKey, value, 0).Err()
	})
}

// saveManagers copies the managers' folders, and returns what puts the copies back.
func (f *forgetful) saveManagers() (rollBack func()) {
	var restores []func() error
	for _, m := range f.Managers() {
		restore, err := m.SaveDisk()
		must(f, err)
		restores = append(restores, restore)
	}
	startEach(f, f.Managers()...)
	return func() {
		for _, restore := range restores {
			must(f, restore())
		}
	}
}

// moveOn has each of the first members replaced in turn, and writes the key again.
func (f *forgetful) moveOn() {
	for _, p := range f.first {
		p.Kill()
		await(f, f.Cluster, p.Name+" is replaced", func(s *control.Status) bool { return s.Whole() && replicasOn(s, p) == 0 })
	}
	f.set("new")
}

// read returns whether some running node answers, and fails the test on a wrong answer.
func (f *forgetful) read() (answered bool) {
	for _, p := range f.Nodes() {
		if !p.Running() {
			continue
		}
		ctx, cancel := context.WithTimeout(f.Context(), 200*time.Millisecond)
		node := direct(f.Cluster, p)
		value, err := node.Get(ctx, forgottenKey).Result()
		node.Close()
		cancel()
		if err == nil && value != "new" {
			f.Fatalf("%s answers %q, although \"new\" was acknowledged", p.Name, value)
		}
		answered = answered || err == nil
	}
	return answered
}

// watch reads for long enough that managers which were going to revive the old chain have done so.
func (f *forgetful) watch() {
	for end := time.Now().Add(5 * time.Second); time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
		f.read()
		if status, err := f.Status(f.Context()); err == nil && len(status.Problems) == 0 {
			f.Fatal("the managers say that all is well")
		}
	}
}

func (f *forgetful) awaitAlarm() {
	eventually(f, func(ctx context.Context) error {
		f.read()
		status, err := f.Status(ctx)
		if err == nil && !status.Alarm {
			return errors.New("there is no alarm")
		}
		return err
	})
}

// rebuild is the runbook's way out. If the managers got as far as a map of their own, it cannot
// tell that they issued no view, and asks for consent. Nothing may be lost all the same.
func (f *forgetful) rebuild(args ...string) {
	f.emptyManagers()
	must(f, f.StartAll())
	picket(f, f.Cluster, append([]string{"manager", "rebuild"}, args...)...)
	await(f, f.Cluster, "all is well", func(s *control.Status) bool { return s.Whole() && !s.Alarm })
	eventually(f, func(context.Context) error {
		if !f.read() {
			return errors.New("no node answers")
		}
		return nil
	})
}

func (f *forgetful) destroyNotes() {
	for _, p := range f.Nodes() {
		must(f, os.RemoveAll(filepath.Join(p.Dir, "notes.json")))
	}
}

// startManagersFirst lets the managers find no witness, before the nodes start.
func (f *forgetful) startManagersFirst() {
	startEach(f, f.Managers()...)
	time.Sleep(3 * time.Second)
	startEach(f, f.Nodes()...)
}

// Witnesses that run stop the managers before they lead. If none does, the nodes stop them afterwards.
//
//ci:long
func TestManagersOnOldDisksLoseNoWrite(t *testing.T) {
	t.Parallel()
	t.Run("nodes first", func(t *testing.T) {
		f := startForgetful(t)
		rollBack := f.saveManagers()
		f.moveOn()
		rollBack()
		startEach(f, slices.Concat(f.first, f.Managers())...)
		f.watch()
		expectRefusal(t, "old or empty disk", "status", "--managers", managers(f.Cluster))
		f.rebuild()
	})
	t.Run("managers first", func(t *testing.T) {
		f := startForgetful(t)
		rollBack := f.saveManagers()
		f.moveOn()
		f.KillAll()
		rollBack()
		f.startManagersFirst()
		f.watch()
		f.awaitAlarm()
		f.rebuild("--accept-loss", "0")
	})
}

//ci:long
func TestTwoEmptyManagersAndOneThatWasAwayLoseNoWrite(t *testing.T) {
	t.Parallel()
	f := startForgetful(t)
	f.Managers()[2].Kill()
	f.moveOn()
	f.KillAll()
	must(t, f.Managers()[0].Wipe())
	must(t, f.Managers()[1].Wipe())
	f.startManagersFirst()
	f.watch()
	f.rebuild("--accept-loss", "0")
}

// With the witnesses' notes gone too, the managers do lead, and M4 must stop them.
//
//ci:long
func TestNodesStopManagersThatNoWitnessCould(t *testing.T) {
	t.Parallel()
	f := startForgetful(t)
	rollBack := f.saveManagers()
	f.moveOn()
	f.KillAll()
	rollBack()
	f.destroyNotes()
	f.startManagersFirst()
	f.awaitAlarm()

	// The alarm outlasts the leader, and every node that knew better.
	f.KillAll()
	startEach(f, f.Managers()...)
	startEach(f, f.first[0])
	var restores []func() error
	for _, p := range slices.Concat(f.first[1:], f.others) {
		restore, err := p.SaveDisk()
		must(t, err)
		must(t, p.Wipe())
		startEach(f, p)
		restores = append(restores, restore)
	}
	f.awaitAlarm()
	f.watch()
	for _, restore := range restores {
		must(t, restore())
	}
	f.rebuild("--accept-loss", "0")
}
