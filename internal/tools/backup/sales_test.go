package backup_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tallow-arcade/picket/client"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/tools/backup"
)

// startInPairs gives each of up to three chains two nodes.
func startInPairs(t *testing.T, chains int) *shop {
	config := withChains(chains)
	config.Nodes, config.Settings.Replicas = 6, 2
	return start(t, config)
}

func (s *shop) backUp() (dir string) {
	dir = s.t.TempDir()
	_, err := backup.Take(clustertest.Context(s.t), s.options(), dir)
	must(s.t, err)
	return dir
}

// awaitRound waits until the archive has all that a chain has done. Only a change makes a round, so it keeps writing to a key.
func (s *shop) awaitRound(dir string, id view.ChainID, key string) {
	by := time.Now()
	eventually(s.t, "the archive has the chain's recent changes", func() bool {
		s.commit(client.NewTxn().IncrBy(key+":ticks", 1))
		until, err := backup.RecentUntil(s.t.Context(), dir, id)
		return err == nil && until.After(by)
	})
}

// B11
//
//ci:long
func TestARestoreListsEveryPartOfALaterSale(t *testing.T) {
	s := startInPairs(t, 2)
	buyer, smith, seller := s.on(lost, 0, "coins"), s.on(lost, 1, "coins"), s.on(other, 0, "coins")
	s.commit(client.NewTxn().Set(buyer, "1000"))
	dir := s.backUp()
	sale := gift("sale", buyer, seller, 270).Give(buyer, smith, 10).Spend(buyer, 5).XAdd(seller+":log", "note", strings.Repeat("x", 65_000))
	must(t, s.store.Transfer(clustertest.Context(t), sale))
	s.loseOnly(lost)
	s.expectOutput([]string{"1 transfers cross", "1 further parts",
		fmt.Sprintf("its home half is undone; its steps are 4 GIVE %s %s 270 3 SPEND %[1]s 5", buyer, seller),
		fmt.Sprintf("is unpaid; its steps are 4 GIVE %s %s 10\n", buyer, smith)}, "restore", dir, "--chain=0")
}

// B11. Only the seller's trace is left of the sale.
//
//ci:long
func TestATraceNamesTheOtherPartsOfItsSale(t *testing.T) {
	const buyer, smith, seller = "{b}coins", "{c}coins", "{a}coins" // The split takes only the seller.
	s := startInPairs(t, 1)
	s.commit(client.NewTxn().Set(buyer, "1000"))
	dir := s.backUp()
	must(t, s.store.Transfer(clustertest.Context(t), gift("sale", buyer, smith, 10).Give(buyer, seller, 270)))
	s.reshape(2, func() {})
	s.loseOnly(0)
	s.expectOutput([]string{"1 transfers cross", "1 further parts", fmt.Sprintf(`"sale": its part for slot %d is unpaid;`, view.SlotOf([]byte(smith)))},
		"restore", dir, "--chain=0")
}

// B11. The seller got the sword that he sold only after the archive's end.
//
//ci:long
func TestASaleThatHasPaidAPayeeStaysDone(t *testing.T) {
	stageAWaitingSale(t, false, nil)
}

// B11
//
//ci:long
func TestASaleRunsAgainAfterTheRefundThatItWaitedFor(t *testing.T) {
	stageAWaitingSale(t, true, nil)
}

// B11. Only chain 2's disks knew of the refund that the half needs.
//
//ci:long
func TestASecondRunListsTheHalfThatTheFirstGaveUp(t *testing.T) {
	stageAWaitingSale(t, true, func(s *shop, dir string) {
		s.loseOnly(0, 2)
		interrupted, interrupt := context.WithCancel(clustertest.Context(t))
		defer interrupt()
		options := s.options()
		options.Network = watchful{options.Network, `"action":"settle"`, interrupt}
		_, err := backup.RestoreChains(interrupted, options, dir, []view.ChainID{0, 2}, nil)
		expectError(t, err, "run it again")
		mended, err := backup.RestoreChains(clustertest.Context(t), s.options(), dir, []view.ChainID{0, 2}, nil)
		must(t, err)
		s.expectUndone(mended[0], map[string]string{"sale": "away"})
	})
}

func stageAWaitingSale(t *testing.T, refunded bool, restore func(s *shop, dir string)) {
	for range 3 {
		if restoreAWaitingSale(t, refunded, restore) {
			return
		}
	}
	t.Error("the sale never waited until the archive had it")
}

// restoreAWaitingSale returns false, before any loss, if the machine was so slow that the sale gave up waiting.
func restoreAWaitingSale(t *testing.T, refunded bool, restore func(s *shop, dir string)) (staged bool) {
	buyer, seller, smith, friend := "{b}", "{f}", "{d}", "{a}" // in chains 0, 0, 2 and 2

	if restore != nil {
		smith = "{c}" // In chain 1, his pay outlasts a loss of chain 2.
	}
	dir, s := t.TempDir(), startInPairs(t, 3)
	s.commit(client.NewTxn().Set(buyer+"coins", "1000"))
	s.commit(client.NewTxn().Set(seller+"swords", "1"))
	s.awaitOwnNodes()
	a := s.startRounds(s.options(), dir)
	revive := s.takeDown(2)
	// The sale's away half waits, since the gift holds the only sword and may yet be refunded.
	present := gift("gift", seller+"swords", friend+"swords", 1)
	if refunded {
		present = present.Give(friend+"coins", seller+"coins", 500)
	}
	sale := gift("sale", buyer+"coins", seller+"coins", 270).Give(seller+"swords", buyer+"swords", 1).Give(buyer+"coins", smith+"coins", 10)
	both := func(send func(context.Context, *client.Transfer) error) {
		must(t, errors.Join(send(clustertest.Context(t), present), send(clustertest.Context(t), sale)))
	}
	both(s.store.StartTransfer)
	s.awaitRound(dir, 0, buyer)
	a.stop()
	if !refunded {
		s.commit(client.NewTxn().IncrBy(seller+"swords", 1))
	}
	revive()
	if err := s.store.Transfer(clustertest.Context(t), sale); err != nil && strings.Contains(err.Error(), "held") {
		s.KillAll()
		return false
	}
	if refunded {
		must(t, s.store.Transfer(clustertest.Context(t), sale))
		if restore != nil {
			restore(s, dir)
			return true
		}
		s.loseOnly(0)
		s.expectOutput([]string{"0 transfers cross"}, "restore", dir, "--chain=0")
		must(t, s.store.Transfer(clustertest.Context(t), sale))
		s.expectNumber(seller+"coins", 270)
		s.expectNumber(seller+"swords", 0)
		s.expectNumber(buyer+"swords", 1)
		return true
	}
	both(s.store.Transfer)
	s.loseOnly(0)

	line := []string{"1 transfers cross", `"sale": its away half is undone; its steps are 4 GIVE {b}coins {f}coins 270 4 GIVE {f}swords {b}swords 1` + "\n"}
	s.expectOutput(line, "restore", dir, "--chain=0", "--check")
	s.expectOutput(line, "restore", dir, "--chain=0")
	both(s.store.Transfer)
	s.expectNumber(buyer+"coins", 720)
	s.expectNumber(buyer+"swords", 1)
	s.expectNumber(smith+"coins", 10)
	return true
}

// B11
//
//ci:long
func TestAnUnpaidPartIsNotToBeMadeForAnErasedPlayer(t *testing.T) {
	s := startInPairs(t, 2)
	buyer, smith, seller := s.on(lost, 0, "coins"), s.on(lost, 1, "coins"), s.on(other, 0, "coins")
	s.commit(client.NewTxn().Set(buyer, "1000"))
	dir := s.backUp()
	must(t, s.store.Transfer(clustertest.Context(t), gift("sale", buyer, seller, 270).Give(buyer, smith, 10)))
	s.loseOnly(lost)
	s.expectOutput([]string{"is unpaid, but do NOT make it"}, "restore", dir, "--chain=0", "--erase", smith)
}

// takeDown kills a chain's members.
func (s *shop) takeDown(id view.ChainID) (revive func()) {
	status, err := s.Status(clustertest.Context(s.t))
	must(s.t, err)
	for _, name := range status.Chain(id).Members {
		s.Process(name).Kill()
	}
	return func() {
		for _, name := range status.Chain(id).Members {
			must(s.t, s.Process(name).Start())
		}
		s.awaitOwnNodes()
	}
}

// B11. The seller's chain is restored too, so nothing can yet turn up that he was paid.
//
//ci:long
func TestAPartInAnotherLostChainIsUnpaid(t *testing.T) {
	const buyer, seller, smith = "{b}coins", "{c}coins", "{a}coins" // in chains 0, 1 and 2
	s := startInPairs(t, 3)
	s.commit(client.NewTxn().Set(buyer, "1000"))
	dir, check := s.backUp(), s.options()
	must(t, s.store.Transfer(clustertest.Context(t), gift("sale", buyer, seller, 270).Give(buyer, smith, 10)))
	s.loseOnly(0, 1)
	check.DryRun = true
	if mended := s.restoreBoth(check, dir)[0]; len(mended.Unpaid) != 1 || mended.Unpaid[0].Unsure {
		t.Errorf("it lists %+v as unpaid", mended.Unpaid)
	}
}

// B11
//
//ci:long
func TestAPendingSaleReachesASellerWhoseChainWasLostToo(t *testing.T) {
	const buyer, seller, smith = "{b}coins", "{c}coins", "{a}coins" // in chains 0, 1 and 2
	dir, s := t.TempDir(), startInPairs(t, 3)
	s.commit(client.NewTxn().Set(buyer, "1000"))
	s.awaitOwnNodes()
	a := s.startRounds(s.options(), dir)
	revive := s.takeDown(1)
	sale := gift("sale", buyer, seller, 270).Give(buyer, smith, 10)
	must(t, s.store.StartTransfer(clustertest.Context(t), sale))
	s.awaitRound(dir, 0, buyer)
	a.stop()
	revive()
	isDone := func() bool { return s.store.Transfer(clustertest.Context(t), sale) == nil }
	eventually(t, "the sale is done", isDone)
	s.loseOnly(0, 1)
	interrupted, interrupt := context.WithCancel(clustertest.Context(t))
	options := s.options()
	options.Network = watchful{options.Network, `"deliver-from"`, interrupt} // The half is done before any client can take its goods.
	_, err := backup.RestoreChains(interrupted, options, dir, both, nil)
	expectError(t, err, "run it again")
	for _, mended := range s.restoreBoth(s.options(), dir) {
		s.expectUndone(mended, nil)
	}
	eventually(t, "the sale is done again", isDone)
	s.expectNumber(buyer, 720)
	s.expectNumber(seller, 270)
	s.expectNumber(smith, 10)
}

// B11
//
//ci:long
func TestASaleStaysDoneThoughItsRestoredSellerLacksTheGoods(t *testing.T) {
	const buyer, seller, smith = "{b}coins", "{c}coins", "{a}coins" // in chains 0, 1 and 2
	for _, partial := range []bool{false, true} {
		dir, s := t.TempDir(), startInPairs(t, 3)
		s.commit(client.NewTxn().Set(buyer, "1000"))
		s.awaitOwnNodes()
		a := s.startRounds(s.options(), dir)
		status, err := s.Status(clustertest.Context(t))
		must(t, err)
		s.takeDown(1)
		sale := gift("sale", buyer, seller, 270).Give("{c}gems", "{b}gems", 1).Give(buyer, smith, 10)
		must(t, s.store.StartTransfer(clustertest.Context(t), sale))
		s.awaitRound(dir, 0, buyer)
		a.stop()
		reviveBuyer := s.takeDown(0)
		for _, name := range status.Chain(1).Members {
			must(t, s.Process(name).Start())
		}
		s.commit(client.NewTxn().Set("{c}gems", "1"))
		reviveBuyer()
		isDone := func() bool { return s.store.Transfer(clustertest.Context(t), sale) == nil }
		eventually(t, "the sale is done", isDone)
		s.loseOnly(0, 1)
		options := s.options()
		options.Partial = partial
		for id, mended := range s.restoreBoth(options, dir) {
			s.expectUndone(mended, []map[string]string{{"sale": "away"}, nil}[id])
		}
		eventually(t, "the sale is still done", isDone)
		s.expectNumber(buyer, 720)
		s.expectNumber(smith, 10)
		s.KillAll()
	}
}
