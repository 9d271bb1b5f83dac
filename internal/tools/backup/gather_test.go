package backup_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallow-arcade/picket/client"
	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
	"github.com/tallow-arcade/picket/internal/net/control"
	"github.com/tallow-arcade/picket/internal/tools/backup"
)

// awaitApart waits until the cluster's two chains share no node, so that one can be lost alone.
func (s *shop) awaitApart() {
	_, err := s.Await(clustertest.Context(s.t), func(s *control.Status) bool {
		return s.Whole() && !slices.ContainsFunc(s.Chains[0].Members, func(node string) bool { return slices.Contains(s.Chains[1].Members, node) })
	})
	must(s.t, err)
}

// The backup has the rows that the chain has since given away. They must not come back with the next merge.
//
//ci:long
func TestALostChainKeepsNoRowsThatItHadGivenAway(t *testing.T) {
	t.Run("the traces reach back to the backup", func(t *testing.T) { restoreAfterASplit(t, 24*time.Hour) })
	t.Run("they may not", func(t *testing.T) { restoreAfterASplit(t, time.Minute) })
}

func restoreAfterASplit(t *testing.T, retention time.Duration) {
	config := withChains(1)
	config.Nodes, config.Settings.RequestRetention = 6, retention
	ctx, dir, s := clustertest.Context(t), t.TempDir(), start(t, config)
	const ann, bob = "{a}coins", "{b}coins"
	s.commit(client.NewTxn().Set(ann, "100"))
	s.commit(client.NewTxn().Set(bob, "7"))
	_, err := backup.Take(ctx, s.options(), dir)
	must(t, err)
	must(t, s.store.Transfer(ctx, gift("known to no other chain", bob, ann, 2)))
	s.reshape(2, func() {})
	s.awaitApart()
	_, err = s.store.EraseTag(ctx, ann)
	must(t, err)
	s.lose(0)
	options := s.options()
	mended, err := backup.RestoreChain(ctx, options, dir, 0, nil)
	if retention == time.Minute {
		expectError(t, err, "has given slots away", "--partial", "nothing was changed")
		s.expectExit(1, "give --partial; nothing was changed", "restore", dir, "--chain=0")
		options.Partial, options.DryRun = true, true
		mended, err = backup.RestoreChain(ctx, options, dir, 0, nil)
		must(t, err)
		expectError(t, mended.Unlisted, "has given slots away")
		out := s.expectExit(3, "restored chain 0", "restore", dir, "--chain=0", "--partial")
		for _, want := range []string{"1 transfers cross the cut", "That list is INCOMPLETE", "has given slots away"} {
			if !strings.Contains(out, want) {
				t.Errorf("the command does not say %q:\n%s", want, out)
			}
		}
	}
	must(t, err)
	if len(mended.Crossings) != 1 {
		t.Errorf("it lists %v", mended.Crossings)
	}
	eventually(t, "only his key is left", func() bool { return keysIn(s.states()) == 1 })
	s.reshape(1, func() {})
	s.expectNumber(bob, 7)
	if coins, err := s.store.Get(clustertest.Context(t), ann); !errors.Is(err, client.ErrNotFound) {
		t.Errorf("the erased player has %q, %v", coins, err)
	}
}

//ci:long
func TestALostChainIsGatheredFromABackupOlderThanItsSplit(t *testing.T) {
	const each = 1_000_000
	config := withChains(1)
	config.Nodes = 6
	ctx, s := clustertest.Context(t), start(t, config)
	const ann, bob = "{a}coins", "{b}coins"
	s.commit(client.NewTxn().Set(ann, fmt.Sprint(each)))
	s.commit(client.NewTxn().Set(bob, fmt.Sprint(each)))
	saves, bought := s.fill(), client.NewTxnWithID("bought").IncrBy("{a}swords", 1)
	s.commit(bought)
	transfer := func(id string) *client.Transfer {
		if strings.HasPrefix(id, "0-") {
			return gift(id, bob, ann, 1)
		}
		return gift(id, ann, bob, 1)
	}
	stop := s.trade(ctx, func(i, n int) *client.Transfer { return transfer(fmt.Sprint(i%3, "-", i, "-", n)) })
	defer stop()
	var dir string
	var pending map[string]bool
	eventually(t, "a cut has a transfer from her that has been delivered, and one that has not", func() bool {
		dir = t.TempDir()
		_, err := backup.Take(ctx, s.options(), dir)
		must(t, err)
		pending, err = backup.PendingWithin(ctx, dir)
		must(t, err)
		maps.DeleteFunc(pending, func(id string, _ bool) bool { return strings.HasPrefix(id, "0-") })
		delivered := slices.Collect(maps.Values(pending))
		return slices.Contains(delivered, false) && slices.Contains(delivered, true)
	})
	stop()
	s.reshape(2, func() {})
	s.awaitApart()
	for _, id := range []string{"0-late", "1-late"} {
		must(t, s.store.Transfer(ctx, transfer(id)))
	}
	keys := keysIn(s.states())
	his, err := s.store.GetInt(ctx, bob)
	must(t, err)
	s.lose(1)

	ctx = clustertest.Context(t)
	interrupted, interrupt := context.WithCancel(ctx)
	_, err = backup.RestoreChain(interrupted, s.atStage("restoring", interrupt), dir, 1, nil)
	expectError(t, err, "run it again")
	mended, err := backup.RestoreChain(ctx, s.options(), dir, 1, nil)
	must(t, err)
	hers, repeats := 2*each-his, slices.Collect(maps.Keys(pending))
	for _, c := range mended.Crossings {
		hers += map[string]int64{"home": 1, "away": -1}[c.Undone]
		repeats = append(repeats, c.ID)
	}
	for _, id := range append(repeats, "0-late", "1-late") {
		must(t, s.store.Transfer(ctx, transfer(id)))
	}
	must(t, s.store.Transfer(ctx, gift("new", ann, bob, 5)))
	s.commit(bought)
	s.reshape(1, func() {})
	s.expectNumber("{a}swords", 1)
	s.expectNumber(ann, hers-5)
	s.expectNumber(bob, his+5)
	s.expectSaves(saves)
	if got := keysIn(s.awaitSettled()); got != keys {
		t.Errorf("there are %d keys of %d", got, keys)
	}
}

// The lost chain has the slots that it had in the backup, but another chain has served some of them in between.
//
//ci:long
func TestTransfersAreNotRepeatedAfterSlotsHaveLeftAndComeBack(t *testing.T) {
	ctx, dir, s := clustertest.Context(t), t.TempDir(), start(t, cluster.Config{Nodes: 6})
	const ann, bob = "{a}coins", "{b}coins"
	s.commit(client.NewTxn().Set(ann, "100"))
	_, err := backup.Take(ctx, s.options(), dir)
	must(t, err)
	s.reshape(4, func() {})
	sent := gift("sent", ann, bob, 10)
	must(t, s.store.Transfer(ctx, sent))
	s.reshape(2, func() {})
	s.awaitApart()
	s.lose(1)
	s.expectOutput([]string{`"sent": its home half is undone`}, "restore", dir, "--chain", "1")
	must(t, s.store.Transfer(clustertest.Context(t), sent))
	s.expectNumber(bob, 10)
}
