package test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tallow-arcade/picket/internal/control"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
)

// Each power cut comes a little later after the command, so they meet the moves at different steps.
//
//ci:long
func TestPowerCutsAmidMoves(t *testing.T) {
	t.Parallel()
	config := threeNodes(4)
	config.Settings.Lease = time.Second
	c := clustertest.Start(t, config)
	ledger, conn := newLedger(t, c), plain(t, c)
	const saves = 400
	save := func(n int) string { return strings.Repeat(fmt.Sprint(n, " "), 10_000) }
	for n := range saves {
		eventually(t, func(ctx context.Context) error { return conn.Set(ctx, fmt.Sprint("save:", n), save(n), 0).Err() })
	}
	ledger.payEveryone()
	for round := range 6 {
		ledger.during(func() {
			must(t, c.Admin().Configure(clustertest.Context(t), control.SettingsRequest{Chains: new(24 - round%2*21)}))
			time.Sleep(time.Duration(1+round) * 70 * time.Millisecond)
			c.KillAll()
			must(t, c.StartAll())
			reshape(t, c, "status --wait=100s")
		})
		ledger.check()
	}
	for n := range saves {
		expectOnEveryReplica(t, c, fmt.Sprint("save:", n), save(n))
	}
	await(t, c, "every key is counted once", func(s *control.Status) bool { return int(s.Traffic.Keys) == saves+len(ledger.coins) })
	picket(t, c, "verify")
}
