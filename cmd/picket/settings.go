package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tallow-arcade/picket/internal/control"
)

type settingsCommand struct {
	adminFlags
	Lease            *time.Duration `help:"Lease period, up to 10s. From then on, a restarted node waits out the longest that the cluster has ever had."`
	RequestRetention *time.Duration `help:"How long UUIDv7 request IDs are remembered. Raising it brings back none that are forgotten."`
	NodeWait         *time.Duration `help:"The longest that chains wait for a node that is away before they replace it."`
	ShortChainWrites *string        `enum:"majority,always" help:"When a chain that lacks a member takes writes: while the managers have a 'majority', or 'always'."`

	// These are here to be refused with a reason.
	Chains      int `hidden:""`
	Replicas    int `hidden:""`
	MinReplicas int `hidden:""`
}

func (c *settingsCommand) Help() string {
	return "Changes the settings that are given, while the cluster serves, and prints them all. " +
		"--chains, --replicas and --min-replicas cannot be changed."
}

func (c *settingsCommand) Run(ctx context.Context) error {
	switch {
	case c.Chains != 0:
		return errors.New("the number of chains cannot be changed, since it says which chain holds each key; nothing was changed")
	case c.Replicas != 0 || c.MinReplicas != 0:
		return errors.New("--replicas and --min-replicas cannot be changed: a member that had not heard of the change would count its lease " +
			"by the old quorum, and could serve a stale read; nothing was changed; restore a backup into a new cluster that has the settings you want")
	}
	request := control.SettingsRequest{Lease: c.Lease, RequestRetention: c.RequestRetention, NodeWait: c.NodeWait}
	if c.ShortChainWrites != nil {
		request.ShortChainWrites = new(*c.ShortChainWrites == "always")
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
		fmt.Println(status.Settings.Flags())
		return nil
	})
}
