package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tallow-arcade/picket/internal/net/control"
)

// settingsCommand takes no setting from the environment, where those of `picket init` may be left over.
type settingsCommand struct {
	adminFlags
	Chains           *int           `env:"-" help:"Number of chains. They are split or merged in the background, while they serve, until there are so many."`
	Replicas         *int           `env:"-" help:"Members of each chain. Chains are copied to more nodes, or dropped from some, in the background."`
	MinReplicas      *int           `env:"-" help:"Fewest replicas that may carry a chain on."`
	Lease            *time.Duration `env:"-" help:"Lease period, up to 10s. From then on, a restarted node waits out the longest that the cluster has ever had."`
	RequestRetention *time.Duration `env:"-" help:"How long UUIDv7 request IDs are remembered. Raising it brings back none that are forgotten."`
	NodeWait         *time.Duration `env:"-" help:"The longest that chains wait for a node that is away before they replace it."`
	ShortChainWrites *string        `env:"-" enum:"majority,always" help:"When a chain that lacks a member takes writes: while the managers have a 'majority', or 'always'."`
	RestartFrom      *string        `env:"-" enum:"all,most" help:"How many of its disks a chain waits for after all its nodes have stopped: ${enum}. With most, it loses writes if all of those are old copies."`
	HomeRegion       *string        `env:"-" type:"name" help:"The region that the heads go to, so that its writes are quickest. With '' they are spread, as by default."`
}

func (c *settingsCommand) Help() string {
	return "Changes the settings that are given, while the cluster serves, and prints them all."
}

func (c *settingsCommand) Run(ctx context.Context) error {
	request := control.SettingsRequest{Chains: c.Chains, Replicas: c.Replicas, MinReplicas: c.MinReplicas, Lease: c.Lease, RequestRetention: c.RequestRetention, NodeWait: c.NodeWait}
	request.HomeRegion = c.HomeRegion
	if c.ShortChainWrites != nil {
		request.ShortChainWrites = new(*c.ShortChainWrites == "always")
	}
	if c.RestartFrom != nil {
		request.RestartFromMost = new(*c.RestartFrom == "most")
	}
	return c.withClient(ctx, leaderPatience, func(ctx context.Context, client *control.Client) error {
		if request != (control.SettingsRequest{}) {
			if err := client.Configure(ctx, request); err != nil {
				return err
			}
		}
		status, err := client.Status(ctx)
		if err != nil {
			return err
		}
		if status.Version == 0 {
			return errors.New("there is no cluster yet; run `picket init`")
		}
		flags := status.Settings.Flags()
		if home := status.Settings.HomeRegion; home != "" {
			flags += fmt.Sprintf(" --home-region %q", home)
		}
		fmt.Println(flags)
		return nil
	})
}
