package backup_test

import (
	"context"
	"crypto/rand"
	"fmt"
	"testing"

	"github.com/tallow-arcade/picket/client"
	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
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
	mended := s.restoreBoth(s.options(), dir, player)
	s.expectUndone(mended[0], map[string]string{"gift": "outcome"})
	s.expectUndone(mended[1], nil)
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

// The first run has ended the gift for its --erase, which the second is not given.
//
//ci:long
func TestALaterRunListsWhatAnEarlierOneHasEnded(t *testing.T) {
	const giver, player = "{b}coins", "{c}coins" // in chains 0 and 1
	s := startInPairs(t, 3)
	dir := s.archiveWhilePending(giver, gift("gift", giver, player, 50))
	s.loseOnly(0, 1)
	interrupted, interrupt := context.WithCancel(clustertest.Context(t))
	options := s.options()
	options.Network = watchful{options.Network, `"action":"erase"`, interrupt}
	_, err := backup.RestoreChains(interrupted, options, dir, both, []string{player})
	expectError(t, err, "run it again")
	s.expectUndone(s.restoreBoth(s.options(), dir)[0], map[string]string{"gift": "outcome"})
	s.expectNumber(giver, 950)
}

//ci:long
func TestAPendingRoyaltyRevivesNoErasedPlayer(t *testing.T) {
	const buyer, seller, smith = "{b}coins", "{c}coins", "{f}coins" // in chains 0, 1 and 0
	s, sale := startInPairs(t, 3), gift("sale", buyer, seller, 270).Give(buyer, smith, 10)
	dir := s.archiveWhilePending(buyer, sale)
	s.loseOnly(0, 1)
	s.expectUndone(s.restoreBoth(s.options(), dir, smith)[0], map[string]string{"sale": "outcome"})
	eventually(t, "the sale is done", func() bool { return s.store.Transfer(clustertest.Context(t), sale) == nil })
	s.expectNumber(seller, 270)
	s.expectNumber(smith, 0)
}

// The two chains of a merge are restored in turn, so the first cannot end a gift that the second has pending.
//
//ci:long
func TestAGiftFromAMergesOtherChainRevivesNoErasedPlayer(t *testing.T) {
	const giver, player = "{b}coins", "{a}coins" // in chains 0 and 1
	config := withChains(2)
	config.Nodes, config.Settings.Replicas = 4, 2
	config.Prepare = func(p *cluster.Process) {
		if p.Role == cluster.Node {
			p.Argv = append(p.Argv, "--copy-rate=64KiB")
		}
	}
	s, sent := start(t, config), gift("gift", giver, player, 50)
	dir := s.archiveWhilePending(giver, sent)
	s.awaitOwnNodes()
	for i := range 200 { // With these, the merge takes minutes.
		save := make([]byte, 64<<10)
		rand.Read(save)
		s.commit(client.NewTxn().Set(fmt.Sprint("{d}", i), string(save)))
	}
	s.expectOutput(nil, "settings", "--chains=1")
	s.awaitStatus(func(s *control.Status) bool { return len(s.Moves) > 0 && s.Moves[0].Ordered })
	s.wipe(s.Nodes())
	s.awaitStatus(func(s *control.Status) bool { return s.Chain(0).Lost && s.Chain(1).Lost })

	s.expectExit(3, `"gift": it is for a tag of --erase`, "restore", dir, "--chain=1", "--partial", "--erase", player)
	s.awaitStatus(func(s *control.Status) bool { return len(s.Moves) == 0 })
	mended, err := backup.RestoreChain(clustertest.Context(t), s.options(), dir, 0, []string{player})
	must(t, err)
	s.expectUndone(mended, map[string]string{"gift": "outcome"})
	if err := s.store.Transfer(clustertest.Context(t), sent); err == nil {
		t.Error("the gift has been delivered again")
	}
	s.expectNumber(giver, 950)
	if found, err := s.store.Exists(clustertest.Context(t), player); found || err != nil {
		t.Errorf("the erased player is back: %v", err)
	}
}
