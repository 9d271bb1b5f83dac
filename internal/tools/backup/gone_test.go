package backup_test

import (
	"slices"
	"testing"

	"github.com/tallow-arcade/picket/client"
	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
	"github.com/tallow-arcade/picket/internal/net/control"
	"github.com/tallow-arcade/picket/internal/tools/backup"
)

// Chain 2 is made, takes a transfer, is merged away and goes. Only a backup from before that leaves the list incomplete.
//
//ci:long
func TestARestoreMissesAChainThatHasComeAndGoneSinceTheBackup(t *testing.T) {
	s := start(t, cluster.Config{Nodes: 9})
	ctx, before, after := clustertest.Context(t), t.TempDir(), t.TempDir()
	const ann, bob = "{a}coins", "{b}coins"
	s.commit(client.NewTxn().Set(bob, "100"))
	_, err := backup.Take(ctx, s.options(), before)
	must(t, err)
	_, err = s.picket("chain", "split", "1", "--at=15000")
	must(t, err)
	s.reshape(3, func() {})
	sent := gift("sent", bob, ann, 30)
	must(t, s.store.Transfer(ctx, sent))
	s.reshape(2, func() {})
	s.giveUpRetired()
	s.awaitApart()
	_, err = backup.Take(ctx, s.options(), after)
	must(t, err)
	s.lose(0)

	ctx = clustertest.Context(t)
	options := s.options()
	options.DryRun = true
	_, err = backup.RestoreChain(ctx, options, after, 0, nil)
	must(t, err)
	must(t, backup.LeaveOutLastChain(after)) // as an earlier release did
	_, err = backup.RestoreChain(ctx, options, after, 0, nil)
	must(t, err)

	_, err = backup.RestoreChain(ctx, s.options(), before, 0, nil)
	expectError(t, err, "chain 2", "--partial", "nothing was changed")
	s.expectExit(3, "INCOMPLETE", "restore", before, "--chain=0", "--partial")
	if err := s.store.Transfer(ctx, sent); err == nil {
		t.Error("a repeat in the blind spot is taken")
	}
	s.expectNumber(ann, 30)
}

// giveUpRetired wipes the nodes of the one retired chain, once they hold no other, and declares them lost.
func (s *shop) giveUpRetired() {
	ctx := clustertest.Context(s.t)
	status, err := s.Await(ctx, func(s *control.Status) bool {
		return s.Whole() && !slices.ContainsFunc(s.Nodes, func(n control.NodeStatus) bool { return n.Replicas != 1 })
	})
	must(s.t, err)
	names := status.Slotless[0].Members
	var doomed []*cluster.Process
	for _, name := range names {
		doomed = append(doomed, s.Process(name))
		s.Process(name).Kill()
	}
	eventually(s.t, "they are declared lost", func() bool {
		_, err := s.picket(append([]string{"node", "lost"}, names...)...)
		return err == nil
	})
	_, err = s.Await(ctx, func(s *control.Status) bool { return len(s.Slotless) == 0 })
	must(s.t, err)
	s.wipe(doomed)
}

//ci:long
func TestARestoreWaitsForNoChainWhoseEndIsArchived(t *testing.T) {
	dir, s := t.TempDir(), start(t, cluster.Config{Nodes: 3})
	s.commit(client.NewTxn().Set("{a}coins", "100"))
	a := s.startArchive(s.options(), dir)
	a.await(1)
	s.reshape(1, func() {})
	a.await(2)
	a.stop()
	for _, node := range s.Nodes() {
		node.Kill()
	}
	s.wipe(s.Nodes())
	_, err := s.Await(clustertest.Context(t), func(s *control.Status) bool { return s.Chain(0).Lost && s.Chain(1).Lost })
	must(t, err)
	_, err = backup.RestoreChain(clustertest.Context(t), s.options(), dir, 0, nil)
	must(t, err)
	s.expectNumber("{a}coins", 100)
}
