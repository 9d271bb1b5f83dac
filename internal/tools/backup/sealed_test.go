package backup_test

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/tallow-arcade/picket/client"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
	"github.com/tallow-arcade/picket/internal/tools/backup"
)

// leaveSealed gives a player large saves, which it returns. It backs them up, and interrupts their restore.
func (s *shop) leaveSealed(dir, player string) map[string]string {
	t, ctx := s.t, clustertest.Context(s.t)
	written := map[string]string{}
	for i := range 18 {
		name := fmt.Sprint(player, "save", i)
		written[name] = strings.Repeat(fmt.Sprint(i%10), 1<<19)
		s.commit(client.NewTxn().Set(name, written[name]))
	}
	_, err := backup.Take(ctx, s.options(), dir)
	must(t, err)
	interrupted, interrupt := context.WithCancel(ctx)
	options := s.atStage("restoring", interrupt)
	options.Network = ignorant{options.Network, "stage-tag"}
	_, err = backup.RestoreTag(interrupted, options, dir, player)
	expectError(t, err, "run it again")
	return written
}

// B3. She is sent more gifts than may be under way between two chains.
//
//ci:long
func TestTransfersToASealedPlayerHoldUpNoOthers(t *testing.T) {
	ctx, dir, s := clustertest.Context(t), t.TempDir(), start(t, withChains(1))
	const gifts = 70
	s.leaveSealed(dir, "{a}")
	s.commit(client.NewTxn().Set(bobs, "100"))
	nth := func(i int) *client.Transfer { return gift(fmt.Sprint("gift-", i), bobs, anns, 1) }
	for i := range gifts {
		must(t, s.store.StartTransfer(ctx, nth(i)))
	}
	must(t, s.store.Transfer(ctx, gift("past them", bobs, dans, 1)))

	ctx = clustertest.Context(t)
	_, err := backup.RestoreTag(ctx, s.options(), dir, "{a}")
	must(t, err)
	for i := range gifts {
		must(t, s.store.Transfer(ctx, nth(i)))
	}
	s.expectNumber(anns, gifts)
	s.expectNumber(bobs, 100-1-gifts)
}
