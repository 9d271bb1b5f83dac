package main

import (
	"context"
	"fmt"

	"github.com/tallow-arcade/picket/internal/tools/backup"
)

type chainTrustIDsCommand struct {
	adminFlags
}

func (c *chainTrustIDsCommand) Help() string {
	return "After a restore that could not list every transfer, some TRANSFERs get IDEXPIRED even if they are new. This ends that, in every chain. " +
		"Run it only once no program can still repeat a transfer from before the loss, since such a repeat would pay twice."
}

func (c *chainTrustIDsCommand) Run(ctx context.Context) error {
	const parallel = 8
	chains, err := withBars(c.adminFlags, parallel, 0, func(o backup.Options) (int, error) { return backup.TrustIDs(ctx, o) })
	if err != nil {
		return err
	}
	fmt.Printf("%d chains were refusing unknown request IDs, and none is now. IDs that have got IDEXPIRED keep that reply.\n", chains)
	return nil
}
