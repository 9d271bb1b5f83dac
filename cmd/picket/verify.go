package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/tallow-arcade/picket/internal/tools/backup"
)

type verifyCommand struct {
	adminFlags
	Parallel int `default:"2" help:"Chains to compare at a time. Each has every one of its replicas read in full."`
}

func (c *verifyCommand) Run(ctx context.Context) error {
	chains, err := withBars(c.adminFlags, c.Parallel, 0, func(o backup.Options) ([]backup.Comparison, error) {
		return backup.Verify(ctx, o)
	})
	if err != nil {
		return err
	}
	replicas, away, sound := 0, 0, true
	for _, chain := range chains {
		if problem := chain.ProblemAmong(chains); problem != "" {
			fmt.Println(problem)
			sound = false
		} else {
			replicas += len(chain.Groups[0])
			if away += chain.Away; chain.Away > 0 {
				fmt.Printf("chain %d: %d of its replicas are away, so only %v were compared\n", chain.Chain, chain.Away, chain.Groups[0])
			}
		}
	}
	if !sound {
		return errors.New("not every chain's replicas were found equal")
	} else if away > 0 {
		fmt.Printf("%d replicas are equal, but %d were NOT compared; verify again once `picket status` says that every chain is whole\n", replicas, away)
		return exitDegraded
	}
	fmt.Printf("every chain's replicas are equal: %d replicas of %d chains\n", replicas, len(chains))
	return nil
}
