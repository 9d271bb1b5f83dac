package backup_test

import (
	"maps"
	"slices"
	"testing"

	"github.com/tallow-arcade/picket/client"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
	"github.com/tallow-arcade/picket/internal/net/control"
	"github.com/tallow-arcade/picket/internal/tools/backup"
)

// awaitOwnNodes waits until no node is a member of two chains.
func (s *shop) awaitOwnNodes() {
	_, err := s.Await(clustertest.Context(s.t), func(status *control.Status) bool {
		var members []string
		for _, chain := range status.Chains {
			members = append(members, chain.Members...)
		}
		slices.Sort(members)
		return status.Whole() && len(slices.Compact(members)) == len(members)
	})
	must(s.t, err)
}

// B9. The transfers ran within chain 0, whose log is gone by the time that chain 1 is lost.
//
//ci:long
func TestAChainThatIsLostAfterItsParentPaysNoTransferTwice(t *testing.T) {
	config := withChains(1)
	config.Nodes = 9
	ctx, dir, s := clustertest.Context(t), t.TempDir(), start(t, config)
	const bob, dan, ann = "{b}coins", "{d}coins", "{a}coins" // They end up in chains 0, 1 and 2.
	s.commit(client.NewTxn().Set(dan, "100"))
	transfers := []*client.Transfer{gift("before", dan, ann, 20), gift("back", ann, dan, 5),
		gift("sent", dan, ann, 10), gift("got", ann, dan, 3), gift("up", dan, bob, 7), gift("down", bob, dan, 1)}
	for i, transfer := range transfers {
		if i == 2 {
			_, err := backup.Take(ctx, s.options(), dir)
			must(t, err)
		}
		must(t, s.store.Transfer(ctx, transfer))
	}
	s.reshape(2, func() {})
	s.expectOutput(nil, "chain", "split", "1", "--at", "12288")
	s.reshape(3, func() {})
	s.awaitOwnNodes()
	s.lose(0)
	s.expectOutput([]string{"2 transfers cross", `"up": its away half is undone`, `"down": its home half is undone`}, "restore", dir, "--chain", "0")
	s.awaitOwnNodes()
	s.lose(1)

	options := s.options()
	_, err := backup.RestoreChain(ctx, options, dir, 1, nil)
	expectError(t, err, "several chains have been lost", "--partial", "nothing was changed")
	options.Partial = true
	mended, err := backup.RestoreChain(ctx, options, dir, 1, nil)
	must(t, err)
	undone := map[string]string{}
	for _, crossing := range mended.Crossings {
		undone[crossing.ID] = crossing.Undone
	}
	if want := (map[string]string{"sent": "home", "got": "away", "up": "both", "down": "both"}); !maps.Equal(undone, want) {
		t.Errorf("it lists %v, and not %v", undone, want)
	}
	for _, transfer := range transfers {
		must(t, s.store.Transfer(ctx, transfer))
	}
	s.expectNumber(ann, 20-5+10-3)
	s.expectNumber(dan, 100-20+5)
}

// B9. Only the logs of chains 0 and 1 knew of the transfer, but its away half stands in chain 2.
//
//ci:long
func TestARestoreOwnsUpToHalvesThatLeftAnotherLostChain(t *testing.T) {
	config := withChains(2)
	config.Nodes = 9
	ctx, dir, s := clustertest.Context(t), t.TempDir(), start(t, config)
	const ann, bob = "{a}coins", "{b}coins"
	s.commit(client.NewTxn().Set(bob, "100"))
	_, err := backup.Take(ctx, s.options(), dir)
	must(t, err)
	must(t, s.store.Transfer(ctx, gift("sent", bob, ann, 10)))
	s.expectOutput(nil, "chain", "split", "1")
	s.reshape(3, func() {})
	s.awaitOwnNodes()
	s.lose(1)
	s.expectOutput([]string{"0 transfers cross"}, "restore", dir, "--chain", "1")
	s.awaitOwnNodes()
	s.lose(0)

	_, err = backup.RestoreChain(ctx, s.options(), dir, 0, nil)
	expectError(t, err, "several chains have been lost", "slots 12288-16383", "--partial", "nothing was changed")
	s.expectExit(3, "restored chain 0", "restore", dir, "--chain=0", "--partial")
	s.expectIDLost(gift("sent", bob, ann, 10))
	s.expectNumber(ann, 10)
}
