package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/control"
	"github.com/tallow-arcade/picket/internal/protocol/plan"
)

type initCommand struct {
	adminFlags
	Nodes int `required:"" help:"Wait for this many nodes before placing the chains."`
	settingsFlags
	Timeout time.Duration `help:"Give up after this long. Default: keep waiting."`
}

// settingsFlags are a new cluster's settings.
type settingsFlags struct {
	Chains   int `default:"400" help:"Number of chains to start with."`
	Replicas int `default:"5" help:"Replicas of each chain."`
	// With a MinReplicas of 2, no write ever rests on one disk, and it sends no extra message (journal/outage-settings.md). It is 1 since
	// a chain is promised to outlive all but one replica. Choose 2 if you would rather have an operator restart a lone survivor.
	MinReplicas int `default:"1" help:"Fewest replicas that may carry a chain on. With 2, no write rests on one disk, and a chain with one silent member serves reads even with no manager or witness, but losing all but one replica needs an operator."`
	// With "always", all 400 chains wrote through a manager outage that cut a repair short, against 150 (journal/outage-settings.md). It is
	// off since such chains are promised to refuse writes. Turn it on if taking purchases matters more than their fifth copy.
	ShortChainWrites string `enum:"majority,always" default:"majority" help:"When a chain that lacks a member takes writes: while the managers have a 'majority', or 'always'."`
	// A Lease of 3s removed none of five nodes that stalled for a second, where 1s removed all (journal/scaling.md). But a failover then
	// stops writes for 3 s. Raise it if healthy nodes are being removed.
	Lease            time.Duration `default:"1s" help:"Lease period. A failover takes about this long."`
	RequestRetention time.Duration `default:"24h" help:"How long UUIDv7 request IDs are remembered."`
	NodeWait         time.Duration `default:"5m" help:"The longest that chains wait for a node that is away before they replace it. They wait less if copying its data would take less."`
	// With "most", chains serve again by themselves after a power cut from which one or two nodes of five do not return (journal/restart-from-most.md).
	// It is off since it narrows promise 1: three disks that come back old, and not five, then lose writes. Turn it on if disks are never rolled back to snapshots.
	RestartFrom string `enum:"all,most" default:"all" help:"How many of its disks a chain waits for after all its nodes have stopped: ${enum}. With most, it loses writes if all of those are old copies."`
}

func (f settingsFlags) settings() view.Settings {
	return view.Settings{
		Chains: f.Chains, Replicas: f.Replicas, MinReplicas: f.MinReplicas,
		ShortChainWrites: f.ShortChainWrites == "always", Lease: f.Lease, RequestRetention: f.RequestRetention, NodeWait: f.NodeWait,
		RestartFromMost: f.RestartFrom == "most",
	}
}

func (c *initCommand) Help() string {
	return "Creates the cluster, and returns once every chain takes writes. " +
		"It is safe to run again: with the same settings it changes nothing."
}

func (c *initCommand) Run(ctx context.Context) error {
	request := control.InitRequest{Nodes: c.Nodes, Settings: c.settings()}
	return c.withClient(ctx, c.Timeout, func(ctx context.Context, client *control.Client) error {
		if err := client.Init(ctx, request, printWaiting); err != nil {
			return err
		}
		return awaitChains(ctx, client)
	})
}

func printWaiting(reason string) { fmt.Println("waiting:", reason) }

var errNeedsRestore = errors.New("some need `picket restore`")

// opened reports whether every chain takes writes, but for those that only a restore can bring back.
func opened(s *control.Status) bool {
	return len(s.Chains) > 0 && !slices.ContainsFunc(s.Chains, func(c control.ChainStatus) bool {
		return !c.Writable && (s.Leader == "" || !c.Lost && c.Health != string(plan.Restoring))
	})
}

// tripsSettle is how long the measured round trips may be too high. The first answers on a link also waited for its connection.
const tripsSettle = 5 * time.Second

func awaitChains(ctx context.Context, client *control.Client) error {
	printWaiting("the chains are opening")
	leaseFitAt := time.Now()
	status, err := client.Await(ctx, func(s *control.Status) bool {
		if _, short := s.ShortLease(); short {
			return s.Alarm || time.Since(leaseFitAt) > tripsSettle
		}
		leaseFitAt = time.Now()
		return opened(s) || s.Alarm
	})
	if err == nil {
		if problem, short := status.ShortLease(); short {
			return fmt.Errorf("the cluster exists, but is not fit for use. %s %s", problem.What, problem.Fix)
		}
	}
	if err == nil && status.Alarm {
		err = errors.New(status.Problems[0].What)
	} else if err == nil && !status.Writable() {
		printVerdict(os.Stdout, status)
		err = errNeedsRestore
	}
	if err != nil {
		return fmt.Errorf("the cluster exists, but not every chain takes writes; see `picket status`: %w", err)
	}
	fmt.Printf("ready: cluster %s has %d chains of %d on %d nodes\n",
		status.Settings.Cluster, len(status.Chains), status.Settings.Replicas, len(status.Nodes))
	return nil
}
