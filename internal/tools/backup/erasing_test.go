package backup_test

import (
	"slices"
	"testing"

	"github.com/tallow-arcade/picket/client"
	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/control"
	"github.com/tallow-arcade/picket/internal/tools/backup"
)

//ci:long
func TestAGiftFromAnotherLostChainRevivesNoErasedPlayer(t *testing.T) {
	const giver, player = "{b}coins", "{c}coins" // in chains 0 and 1
	dir, s := t.TempDir(), startInPairs(t, 3)
	s.commit(client.NewTxn().Set(giver, "1000"))
	s.awaitOwnNodes()
	a := s.startRounds(s.options(), dir)
	revive := s.takeDown(1)
	sent := gift("gift", giver, player, 50)
	must(t, s.store.StartTransfer(clustertest.Context(t), sent))
	s.awaitRound(dir, 0, giver)
	a.stop()
	revive()
	eventually(t, "the gift is done", func() bool { return s.store.Transfer(clustertest.Context(t), sent) == nil })
	s.loseOnly(0, 1)
	for id, undone := range []string{"outcome", "erasure"} {
		mended, err := backup.RestoreChain(clustertest.Context(t), s.options(), dir, view.ChainID(id), []string{player})
		must(t, err)
		s.expectUndone(mended, map[string]string{"gift": undone})
	}
	if err := s.store.Transfer(clustertest.Context(t), sent); err == nil {
		t.Error("the gift has been delivered again")
	}
	s.expectNumber(giver, 950)
}

// archiveWhilePending has an archive end while a transfer from chain 0 waits for chain 1. The transfer is then done.
func (s *shop) archiveWhilePending(home string, sent *client.Transfer) (dir string) {
	dir = s.t.TempDir()
	s.commit(client.NewTxn().Set(home, "1000"))
	s.awaitOwnNodes()
	a := s.startRounds(s.options(), dir)
	revive := s.takeDown(1)
	must(s.t, s.store.StartTransfer(clustertest.Context(s.t), sent))
	s.awaitRound(dir, 0, home)
	a.stop()
	revive()
	eventually(s.t, "the transfer is done", func() bool { return s.store.Transfer(clustertest.Context(s.t), sent) == nil })
	return dir
}

//ci:long
func TestALaterRunListsWhatAnEarlierOneHasEnded(t *testing.T) {
	const giver, player = "{b}coins", "{c}coins" // in chains 0 and 1
	s := startInPairs(t, 3)
	dir := s.archiveWhilePending(giver, gift("gift", giver, player, 50))
	status, err := s.Status(clustertest.Context(t))
	must(t, err)
	var mounts []func() error
	for _, name := range status.Chain(1).Members {
		s.Process(name).Pause()
	}
	for _, name := range status.Chain(1).Members {
		mount, err := s.Process(name).SaveDisk()
		must(t, err)
		mounts = append(mounts, mount, s.Process(name).Start)
	}
	var doomed []*cluster.Process
	for _, name := range slices.Concat(status.Chain(0).Members, status.Chain(1).Members) {
		doomed = append(doomed, s.Process(name))
	}
	s.wipe(doomed)
	_, err = s.Await(clustertest.Context(t), func(s *control.Status) bool { return s.Chain(0).Lost && s.Chain(1).Lost })
	must(t, err)
	restore := func() {
		t.Helper()
		mended, err := backup.RestoreChain(clustertest.Context(t), s.options(), dir, 0, []string{player})
		must(t, err)
		s.expectUndone(mended, map[string]string{"gift": "outcome"})
	}
	restore()
	for _, step := range mounts {
		must(t, step())
	}
	_, err = s.Await(clustertest.Context(t), func(s *control.Status) bool { return s.Chain(1).Writable })
	must(t, err)
	restore()
	s.expectNumber(giver, 950)
}

//ci:long
func TestAPendingRoyaltyRevivesNoErasedPlayer(t *testing.T) {
	const buyer, seller, smith = "{b}coins", "{c}coins", "{f}coins" // in chains 0, 1 and 0
	s, sale := startInPairs(t, 3), gift("sale", buyer, seller, 270).Give(buyer, smith, 10)
	dir := s.archiveWhilePending(buyer, sale)
	s.loseOnly(0, 1)
	mended, err := backup.RestoreChain(clustertest.Context(t), s.options(), dir, 0, []string{smith})
	must(t, err)
	s.expectUndone(mended, map[string]string{"sale": "outcome"})
	_, err = backup.RestoreChain(clustertest.Context(t), s.options(), dir, 1, []string{smith})
	must(t, err)
	eventually(t, "the sale is done", func() bool { return s.store.Transfer(clustertest.Context(t), sale) == nil })
	s.expectNumber(seller, 270)
	s.expectNumber(smith, 0)
}
