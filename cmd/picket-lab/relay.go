package main

import (
	"context"
	"net"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallow-arcade/picket/internal/lab/fault"
)

type relayCommand struct {
	Listen string        `required:"" placeholder:"HOST" help:"Listen on this host, and connect from it."`
	To     string        `required:"" placeholder:"HOST" help:"Pass each connection on to the same port of this host."`
	Ports  []string      `required:"" help:"The ports to relay."`
	Delay  time.Duration `required:"" help:"How long to hold all data, each way."`
}

func (c *relayCommand) Run(ctx context.Context) error {
	relays, ctx := errgroup.WithContext(ctx)
	for _, port := range c.Ports {
		relays.Go(func() error {
			return fault.Relay(ctx, net.JoinHostPort(c.Listen, port), net.JoinHostPort(c.To, port), c.Delay)
		})
	}
	return relays.Wait()
}
