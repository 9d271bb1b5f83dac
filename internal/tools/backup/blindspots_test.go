package backup_test

import (
	"errors"
	"fmt"
	"maps"
	"testing"
	"time"

	"github.com/tallow-arcade/picket/client"
	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/control"
	"github.com/tallow-arcade/picket/internal/tools/backup"
)

func (s *shop) expectIDLost(transfer *client.Transfer) {
	s.t.Helper()
	if err := s.store.Transfer(clustertest.Context(s.t), transfer); !errors.Is(err, client.ErrIDExpired) {
		s.t.Errorf("%q, whose ID may be lost, gets %v", transfer.ID(), err)
	}
}

// loseOnly wipes all disks of some chains, and none of the others'.
func (s *shop) loseOnly(ids ...view.ChainID) {
	s.awaitOwnNodes()
	ctx := clustertest.Context(s.t)
	status, err := s.Status(ctx)
	must(s.t, err)
	var doomed []*cluster.Process
	for _, id := range ids {
		for _, name := range status.Chain(id).Members {
			doomed = append(doomed, s.Process(name))
		}
	}
	s.wipe(doomed)
	for _, id := range ids {
		_, err = s.Await(ctx, func(s *control.Status) bool { return s.Chain(id).Lost })
		must(s.t, err)
	}
}

func (s *shop) expectUndone(mended *backup.Mended, want map[string]string) {
	s.t.Helper()
	undone := map[string]string{}
	for _, crossing := range mended.Crossings {
		undone[crossing.ID] = crossing.Undone
	}
	if !maps.Equal(undone, want) {
		s.t.Errorf("it lists %v, and not %v", undone, want)
	}
}

// After splitSinceBackup, these are in chains 0, 1 and 2.
const bobs, dans, anns = "{b}coins", "{d}coins", "{a}coins"

// splitSinceBackup backs up two chains, makes the transfers, and splits chain 1.
func splitSinceBackup(t *testing.T, transfers ...*client.Transfer) (s *shop, dir string) {
	config := withChains(2)
	config.Nodes, config.Settings.Replicas = 6, 2
	s, dir = start(t, config), t.TempDir()
	for _, wallet := range []string{bobs, dans, anns} {
		s.commit(client.NewTxn().Set(wallet, "100"))
	}
	_, err := backup.Take(clustertest.Context(t), s.options(), dir)
	must(t, err)
	for _, transfer := range transfers {
		must(t, s.store.Transfer(clustertest.Context(t), transfer))
	}
	s.expectOutput(nil, "chain", "split", "1")
	s.reshape(3, func() {})
	return s, dir
}

// B10. Only the two lost chains knew of the transfer, and its away half has moved to a third.
//
//ci:long
func TestChainsThatAreLostTogetherPayNoTransferTwice(t *testing.T) {
	sent := gift("sent", bobs, anns, 10)
	s, dir := splitSinceBackup(t, sent)
	s.loseOnly(0, 1)
	s.expectExit(1, "give --partial; nothing was changed", "restore", dir, "--chain=0,1")
	s.expectExit(3, "home in slots [0-8191]", "restore", dir, "--chain=0,1", "--partial")

	s.expectIDLost(sent)
	s.expectIDLost(gift("sent", bobs, dans, 10))
	s.expectNumber(anns, 110)
}

// Chain 2, which the split made, is restored first. Chain 1's feed still shows the transfers as whole.
//
//ci:long
func TestASecondRestoreKnowsWhichHalvesTheFirstHasUndone(t *testing.T) {
	transfers := []*client.Transfer{gift("sent", bobs, anns, 10), gift("got", anns, bobs, 3), gift("half", bobs, dans, 1)}
	s, dir := splitSinceBackup(t, transfers...)
	s.loseOnly(2)
	mended, err := backup.RestoreChain(clustertest.Context(t), s.options(), dir, 2, nil)
	must(t, err)
	s.expectUndone(mended, map[string]string{"sent": "away", "got": "home"})
	since := gift("since", bobs, anns, 20)
	must(t, s.store.Transfer(clustertest.Context(t), since))

	s.loseOnly(0)
	ctx := clustertest.Context(t)
	mended, err = backup.RestoreChain(ctx, s.options(), dir, 0, nil)
	must(t, err)
	s.expectUndone(mended, map[string]string{"sent": "both", "got": "both", "half": "home", "since": "home"})
	for _, transfer := range append(transfers, since) {
		must(t, s.store.Transfer(ctx, transfer))
	}
	s.expectNumber(bobs, 100)
	s.expectNumber(dans, 101)
	s.expectNumber(anns, 120)
}

// Chain 1's feed shows the transfers as whole, but chain 2 has their slot now, and goes back to before them.
//
//ci:long
func TestNoListCountsOnAHalfThatAnotherLostChainUndoes(t *testing.T) {
	transfers := []*client.Transfer{gift("sent", bobs, anns, 10), gift("got", anns, bobs, 3), gift("half", bobs, dans, 1)}
	s, dir := splitSinceBackup(t, transfers...)
	s.loseOnly(0, 2)
	options := s.options()
	options.Partial = true
	all, err := backup.RestoreChains(clustertest.Context(t), options, dir, []view.ChainID{0, 2}, nil)
	must(t, err)
	s.expectUndone(all[0], map[string]string{"sent": "both", "got": "both", "half": "home"})
	s.expectUndone(all[1], map[string]string{"sent": "both", "got": "both"})
	for _, transfer := range transfers {
		must(t, s.store.Transfer(clustertest.Context(t), transfer))
	}
	s.expectNumber(bobs, 100)
	s.expectNumber(dans, 101)
	s.expectNumber(anns, 100)
}

// B10. The horizon has passed the transfer's traces before the split.
//
//ci:long
func TestATransferThatLeftNoTraceIsNotPaidTwice(t *testing.T) {
	config := withChains(1)
	config.Nodes, config.Settings.Replicas, config.Settings.RequestRetention = 4, 2, 5*time.Second
	ctx, dir, s := clustertest.Context(t), t.TempDir(), start(t, config)
	s.commit(client.NewTxnWithID("first").Set(bobs, "100"))
	_, err := backup.Take(ctx, s.options(), dir)
	must(t, err)
	sent := gift("sent", bobs, anns, 10)
	must(t, s.store.Transfer(ctx, sent))
	later := client.NewTxn().Set("{b}seen", "1")
	eventually(t, "the horizon has passed the transfer", func() bool {
		_, err := s.store.Commit(ctx, later)
		return errors.Is(err, client.ErrIDExpired)
	})
	s.reshape(2, func() {})
	s.loseOnly(0)
	s.expectExit(3, "restored chain 0", "restore", dir, "--chain=0", "--partial")

	ctx = clustertest.Context(t)
	s.expectIDLost(sent)
	s.expectIDLost(client.NewTransfer(bobs).Give(bobs, "{a}tips", 1))
	must(t, s.store.Transfer(ctx, gift("from a home that was not lost", anns, bobs, 1)))
	s.reshape(4, func() {})
	s.expectIDLost(gift("from a home that has moved", "{c}coins", anns, 1))

	s.expectOutput([]string{"2 chains were refusing"}, "chain", "trust-ids")
	s.expectIDLost(sent)
	must(t, s.store.Transfer(clustertest.Context(t), gift("new", bobs, anns, 5)))
	s.expectNumber(anns, 10-1+5)
}

// B10. No waiting brings back a feed that has run out, so --partial must get past it.
//
//ci:long
func TestAFastIDPaysOnceThoughTheFeedThatHadItHasRunOut(t *testing.T) {
	ctx, dir, s := clustertest.Context(t), t.TempDir(), start(t, cluster.Config{Nodes: 6, Prepare: func(p *cluster.Process) {
		if p.Role == cluster.Node {
			p.Argv = append(p.Argv, "--feed-retention=2s")
		}
	}})
	ann, bob := s.on(lost, 0, "coins"), s.on(other, 0, "coins")
	s.commit(client.NewTxn().Set(ann, "100"))
	_, err := backup.Take(ctx, s.options(), dir)
	ahead := time.Now().Add(time.Hour).UnixMilli()
	sent := gift(fmt.Sprintf("%08x-%04x-7000-8000-000000000000", ahead>>16, ahead&0xffff), ann, bob, 10)
	must(t, errors.Join(err, s.store.Transfer(ctx, sent)))
	afterGift, err := backup.Take(ctx, s.options(), t.TempDir())
	must(t, err)
	eventually(t, "neither the feed nor the log has the gift", func() bool {
		s.commit(client.NewTxn().IncrBy(s.on(other, 1, "ticks"), 1))
		s.picket("purge")
		return backup.FellOff(ctx, s.options(), other, afterGift)
	})
	s.loseChain()
	s.expectExit(1, "give --partial; nothing was changed", "restore", dir, "--chain=0")
	s.expectExit(3, "0 transfers cross", "restore", dir, "--chain=0", "--partial")
	s.expectIDLost(sent)
	s.expectNumber(bob, 10)
}
