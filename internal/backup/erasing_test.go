package backup_test

import (
	"testing"

	"github.com/tallow-arcade/picket/client"
	"github.com/tallow-arcade/picket/internal/backup"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
	"github.com/tallow-arcade/picket/internal/view"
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
