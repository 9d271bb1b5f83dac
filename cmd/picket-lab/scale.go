package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"

	"github.com/tallow-arcade/picket/internal/lab/drill"
	"github.com/tallow-arcade/picket/internal/model/view"
)

type scaleCommand struct {
	Nodes    int      `default:"100" help:"How many nodes, in three zones. 1,000 need about 32 cores."`
	Chains   int      `default:"1640" help:"How many chains."`
	HalfTold int      `default:"300" help:"How many chains are to be part-way through a change at the moment."`
	Faults   []string `default:"node,moment,zone" enum:"node,moment,zone,none" help:"Which faults to cause, in order: ${enum}."`
	MemoryGB int      `name:"memory-gb" default:"80" help:"Give up if the machine's spare memory falls by more than this."`
	Rate     float64  `default:"1000" help:"The store workload's operations a second, during the faults."`
	Seed     uint64   `help:"Chooses the victims and the traffic (default: a new one)."`
	Dir      string   `help:"Where to make the cluster's folder, which is kept if a promise is broken (default: the temporary folder)."`
}

func (c *scaleCommand) Run(ctx context.Context) error {
	dir, err := os.MkdirTemp(c.Dir, "picket-scale-")
	if err != nil {
		return err
	}
	seed := cmp.Or(c.Seed, 1+rand.Uint64N(1e9))
	fmt.Printf("%d nodes and %d chains in %s, seed %d\n\n", c.Nodes, c.Chains, dir, seed)
	scale := drill.Scale{Nodes: c.Nodes, HalfTold: c.HalfTold, Faults: c.Faults, MemoryGB: c.MemoryGB}
	result, err := scale.Run(ctx, drill.Options{Seed: seed, Dir: dir, Rate: c.Rate, Log: os.Stdout, Settings: view.Settings{Chains: c.Chains}})
	fmt.Println()
	result.Print(os.Stdout)
	if err == nil && !result.Findings.Hold() {
		return fmt.Errorf("it failed with seed %d; the logs and the data are in %s", seed, dir)
	}
	return errors.Join(err, os.RemoveAll(dir))
}
