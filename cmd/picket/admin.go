package main

import (
	"context"
	"time"

	"github.com/tallow-arcade/picket/internal/net/control"
	"github.com/tallow-arcade/picket/internal/net/transport"
)

// leaderPatience is how long an admin command waits for the managers to have a leader.
const leaderPatience = 10 * time.Second

// adminFlags are shared by the commands that call the managers.
type adminFlags struct {
	Managers []string `type:"addr" dev:"managers" required:"" placeholder:"HOST:PORT" help:"Every manager's address, separated by commas. Default: those of a running 'picket dev'."`
	Certs    string   `dev:"certs" placeholder:"DIR" help:"Credentials from 'picket certs admin', for a cluster that uses TLS."`
}

// adminNetwork returns the way to the managers for the holder of a --certs folder, or of none.
func adminNetwork(certs string) (transport.Network, error) {
	if certs == "" {
		return transport.TCP{}, nil
	}
	credentials, err := transport.LoadCredentials(certs, transport.Admin, transport.Server)
	return transport.TLS{Inner: transport.TCP{}, Credentials: credentials}, err
}

// withClient runs use with a client of the managers, for at most the timeout unless that is 0.
func (f adminFlags) withClient(ctx context.Context, timeout time.Duration, use func(context.Context, *control.Client) error) error {
	network, err := adminNetwork(f.Certs)
	if err != nil {
		return err
	}
	client := control.NewClient(f.Managers, network)
	defer client.Close()
	if timeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, timeout)
		defer cancel()
	}
	return use(ctx, client)
}
