package main

import (
	"context"
	"time"

	"github.com/tallow-arcade/picket/internal/control"
	"github.com/tallow-arcade/picket/internal/transport"
)

// leaderPatience is how long an admin command waits for the managers to have a leader.
const leaderPatience = 10 * time.Second

// adminFlags are shared by the commands that call the managers.
type adminFlags struct {
	Managers []string `required:"" placeholder:"HOST:PORT" help:"The managers' addresses, separated by commas."`
}

// withClient runs use with a client of the managers, for at most the timeout unless that is 0.
func (f adminFlags) withClient(ctx context.Context, timeout time.Duration, use func(context.Context, *control.Client) error) error {
	client := control.NewClient(f.Managers, transport.TCP{})
	defer client.Close()
	if timeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, timeout)
		defer cancel()
	}
	return use(ctx, client)
}
