package main

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/tallow-arcade/picket/internal/model/format"
	"github.com/tallow-arcade/picket/internal/net/control"
)

type upgradeCommand struct {
	adminFlags
	Format  format.Level  `help:"The format to use. Default: the newest that this release knows."`
	Timeout time.Duration `default:"1m" help:"Give up after this long. Running it again carries on."`
}

func (c *upgradeCommand) Help() string {
	return "A new release keeps to the cluster's format until this is run, and until then it can be rolled back. " +
		"Afterwards a release that does not know the new format refuses to start. " +
		"Every manager, and every node that is not lost, must be running the new release."
}

func (c *upgradeCommand) Run(ctx context.Context) error {
	level := cmp.Or(c.Format, format.Known.Newest)
	return c.withClient(ctx, c.Timeout, func(ctx context.Context, client *control.Client) error {
		if err := client.Upgrade(ctx, level, printWaiting); err != nil {
			return err
		}
		fmt.Println("the cluster uses format", level)
		return nil
	})
}
