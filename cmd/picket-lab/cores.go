package main

import (
	"context"
	"encoding/json"
	"io"
	"os"

	"github.com/tallow-arcade/picket/internal/lab/drill"
)

type coresCommand struct{}

func (coresCommand) Run(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		io.Copy(io.Discard, os.Stdin)
		cancel()
	}()
	out := json.NewEncoder(os.Stdout)
	return drill.ProbeCores(ctx, func(s drill.CoreStall) { out.Encode(s) })
}
