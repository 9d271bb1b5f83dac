package main

import (
	"context"
	"os"
	"time"

	"github.com/tallow-arcade/picket/internal/lab/drill"
)

type hotKeyCommand struct {
	Nodes  []string      `required:"" placeholder:"HOST:PORT" help:"Every node of the cluster."`
	Lines  int           `default:"16" help:"Connections to each member of the key's chain."`
	Depth  int           `default:"32" help:"Reads in flight on each."`
	Rounds int           `default:"6" help:"Pairs of spells, one without claims and one with."`
	Spell  time.Duration `default:"1s" help:"The length of each."`
}

func (c *hotKeyCommand) Run(ctx context.Context) error {
	return drill.HotKey(*c).Measure(ctx, os.Stdout)
}
