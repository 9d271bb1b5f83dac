package backup_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tallow-arcade/picket/client"
	"github.com/tallow-arcade/picket/internal/backup"
	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
	"github.com/tallow-arcade/picket/internal/view"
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
	for range 3 {
		if restoreAWaitingSale(t) {
			return
		}
	}
	t.Error("the sale never waited until the archive had it")
}

// restoreAWaitingSale returns false, before any loss, if the machine was so slow that the sale gave up waiting.
func restoreAWaitingSale(t *testing.T) (staged bool) {
	const buyer, seller, smith, friend = "{b}", "{f}", "{d}", "{a}" // in chains 0, 0, 1 and 2
	dir, s := t.TempDir(), startInPairs(t, 3)
	s.commit(client.NewTxn().Set(buyer+"coins", "1000"))
	s.commit(client.NewTxn().Set(seller+"swords", "1"))
	s.awaitOwnNodes()
	a := s.startRounds(s.options(), dir)
	status, err := s.Status(clustertest.Context(t))
	must(t, err)
	var down []*cluster.Process
	for _, name := range status.Chain(2).Members {
		down = append(down, s.Process(name))
		s.Process(name).Kill()
	}
	// The sale's away half waits, since the gift holds the only sword and may yet be refunded.
	present := gift("gift", seller+"swords", friend+"swords", 1)
	sale := gift("sale", buyer+"coins", seller+"coins", 270).Give(seller+"swords", buyer+"swords", 1).Give(buyer+"coins", smith+"coins", 10)
	both := func(send func(context.Context, *client.Transfer) error) {
		must(t, errors.Join(send(clustertest.Context(t), present), send(clustertest.Context(t), sale)))
	}
	both(s.store.StartTransfer)
	s.awaitRound(dir, 0, buyer)
	a.stop()
	s.commit(client.NewTxn().IncrBy(seller+"swords", 1))
	for _, node := range down {
		must(t, node.Start())
	}
	s.awaitOwnNodes()
	if err := s.store.Transfer(clustertest.Context(t), sale); err != nil && strings.Contains(err.Error(), "held") {
		s.KillAll()
		return false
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
