package main

import (
	"context"
	"fmt"
	"os"
	"time"

	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/workload"
	"github.com/tallow-arcade/picket/internal/lab/workload/wire"
)

// runTraffic drives a light store workload until ctx ends, and then checks its ledger.
func runTraffic(ctx context.Context, local *cluster.Cluster) error {
	access := local.Access()
	store, err := wire.Dial(ctx, wire.Options{Addrs: local.NodeAddrs(), TLS: access.TLS, Password: access.Password})
	if err != nil {
		return unlessStopped(ctx, err)
	}
	defer store.Close()

	config := workload.DefaultConfig()
	config.Players, config.Rate, config.Duration = 500, 2500, 0
	config.OnInterval = printInterval
	fmt.Println(describeTraffic(config, local.Config().Settings.Replicas, local.Config().Dir))
	players, err := workload.Load(ctx, store, config)
	if err != nil {
		return unlessStopped(ctx, err)
	}
	players.Drive(ctx)

	// Someone is waiting for their prompt, and may have killed half the cluster.
	checking, cancel := context.WithTimeout(context.Background(), 3*time.Second)
	defer cancel()
	ledger := players.Check(checking)
	switch {
	case ledger.Wrong > 0:
		return ledger.Err()
	case ledger.Correct:
		fmt.Printf("\nevery answer was right, and so are all %d players' wallets and inventories\n", ledger.Players)
	default:
		fmt.Printf("\n%v\n", ledger.Err())
	}
	return nil
}

func unlessStopped(ctx context.Context, err error) error {
	if ctx.Err() != nil {
		return nil
	}
	return err
}

func printInterval(i workload.Interval) {
	perSecond := func(l workload.Latency) float64 { return float64(l.Count-l.Failed) / i.Seconds }
	var errors int64
	for _, n := range i.Errors {
		errors += n
	}
	fmt.Printf("%s%5.0f reads/s, p99 %4.1f ms | %4.0f writes/s, p99 %4.1f ms | %d errors",
		clearLine(), perSecond(i.Reads), i.Reads.P99Ms, perSecond(i.Writes), i.Writes.P99Ms, errors)
	if !isTerminal(os.Stdout) {
		fmt.Println()
	}
}
