package main

import (
	"context"
	"fmt"
	"slices"

	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/control"
)

type chainCommands struct {
	Split    chainSplitCommand    `cmd:"" help:"Give a chain's upper slots to a new chain, while it serves."`
	TrustIDs chainTrustIDsCommand `cmd:"" name:"trust-ids" help:"Stop refusing the transfers whose request IDs a restore may have lost."`
}

type chainSplitCommand struct {
	adminFlags
	ID int  `arg:"" help:"The chain, as picket status lists it."`
	At *int `placeholder:"SLOT" help:"The new chain's first slot. Default: the middle one."`
}

func (c *chainSplitCommand) Help() string {
	return "Returns once the split is ordered, and raises --chains by one. `picket status --wait` waits for its end."
}

func (c *chainSplitCommand) Run(ctx context.Context) error {
	return c.withClient(ctx, leaderPatience, func(ctx context.Context, client *control.Client) error {
		status, err := client.Status(ctx)
		if err != nil {
			return err
		}
		given, err := c.slots(status.Layout())
		if err != nil {
			return fmt.Errorf("%w; nothing was changed", err)
		}
		if err := client.Split(ctx, control.SplitRequest{Chain: view.ChainID(c.ID), At: given.First}); err != nil {
			return err
		}
		fmt.Printf("chain %d is giving slots %v to a new chain; see `picket status`\n", c.ID, given)
		return nil
	})
}

// slots returns those that the chain is to give away.
func (c *chainSplitCommand) slots(layout view.Layout) (view.Range, error) {
	i := slices.IndexFunc(layout, func(s view.Share) bool { return int(s.Chain) == c.ID })
	if i < 0 {
		return view.Range{}, fmt.Errorf("there is no chain %d with slots; `picket status --all` lists them", c.ID)
	}
	slots := layout[i].Range
	switch {
	case slots.Len() == 1:
		return slots, fmt.Errorf("chain %d has only slot %d, and a slot cannot be split", c.ID, slots.First)
	case c.At == nil:
		slots.First += view.Slot(slots.Len() / 2)
	case *c.At <= int(slots.First) || *c.At > int(slots.Last):
		return slots, fmt.Errorf("chain %d has slots %v, so --at must be from %d to %d", c.ID, slots, slots.First+1, slots.Last)
	default:
		slots.First = view.Slot(*c.At)
	}
	return slots, nil
}
