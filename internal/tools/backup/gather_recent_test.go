package backup_test

import (
	"errors"
	"testing"

	"github.com/tallow-arcade/picket/client"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
	"github.com/tallow-arcade/picket/internal/tools/backup"
)

// B8
//
//ci:long
func TestAChainThatIsLostAfterAMergeKeepsItsOwnRecentChanges(t *testing.T) {
	const ann, eve, bob = "{b}coins", "{c}coins", "{a}coins" // The merge brings Bob.
	dir, s := t.TempDir(), startInPairs(t, 2)
	for _, wallet := range []string{ann, eve, bob} {
		s.commit(client.NewTxn().Set(wallet, "100"))
	}
	a := s.startRounds(s.options(), dir)
	send := func() {
		ctx := clustertest.Context(t)
		s.commit(client.NewTxnWithID("order").IncrBy(ann, 500))
		must(t, errors.Join(s.store.Transfer(ctx, gift("sent", ann, bob, 10)), s.store.Transfer(ctx, gift("got", bob, ann, 3)),
			s.store.Transfer(ctx, gift("within", ann, eve, 1))))
	}
	send()
	_, err := s.store.EraseTag(clustertest.Context(t), eve)
	must(t, err)
	s.awaitRound(dir, 0, ann)
	a.stop()
	must(t, s.store.Transfer(clustertest.Context(t), gift("wholly-lost", bob, ann, 20)))
	s.reshape(1, func() {})
	s.loseOnly(0)

	mended, err := backup.RestoreChain(clustertest.Context(t), s.options(), dir, 0, nil)
	must(t, err)
	s.expectUndone(mended, map[string]string{"sent": "away", "got": "home"})
	s.expectNumber(ann, 100+500-10+3-1)
	send()
	s.expectNumber(ann, 100+500-10+3-1)
	s.expectNumber(bob, 100)
	if found, err := s.store.Exists(clustertest.Context(t), eve); found || err != nil {
		t.Errorf("the erased player is back: %v", err)
	}
}

// X2. The split copies the tombstones of players who stay, and the merge brings them back to a chain that has lost those erasures.
//
//ci:long
func TestALostErasureStrikesOutNothingNewAfterAMerge(t *testing.T) {
	const ann, cat = "{b}coins", "{c}coins"
	s := startInPairs(t, 1)
	s.commit(client.NewTxn().Set(cat, "100"))
	monday := s.backUp()
	for _, player := range []string{"{f}", cat, ann} {
		_, err := s.store.EraseTag(clustertest.Context(t), player)
		must(t, err)
	}
	s.reshape(2, func() {})
	s.loseOnly(0)
	_, err := backup.RestoreChain(clustertest.Context(t), s.options(), monday, 0, []string{ann})
	must(t, err)
	s.awaitOwnNodes()
	buy := func(player string) { s.commit(client.NewTxnWithID("order").IncrBy(player, 5)) }
	buy(ann)
	buy(cat)
	tuesday := s.backUp()
	s.reshape(1, func() {})
	for player, coins := range map[string]int64{ann: 5, cat: 105} {
		buy(player)
		_, err = backup.RestoreTag(clustertest.Context(t), s.options(), tuesday, player)
		must(t, err)
		s.expectNumber(player, coins)
	}
}
