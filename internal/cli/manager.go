package cli

import (
	"context"
	"log/slog"
	"os"

	"github.com/tallow-arcade/picket/internal/manager"
	"github.com/tallow-arcade/picket/internal/net/transport"
)

// ManagerCommand runs a manager.
type ManagerCommand struct {
	Name      string            `type:"name" required:"" help:"This manager's name, as in --peers."`
	Dir       string            `required:"" type:"path" help:"Folder for its data. It is created if need be."`
	Listen    listenAddr        `required:"" placeholder:"HOST:PORT" help:"First of three ports in a row: control, Raft and the status page."`
	Peers     map[string]string `type:"peers" mapsep:"," placeholder:"NAME=HOST:PORT,..." help:"Every manager, this one included: one, three or five. Default: this one alone."`
	Advertise string            `type:"host" placeholder:"HOST" help:"The host by which others reach this manager. Default: as in --peers."`
	Region    string            `type:"name" help:"The region that this manager runs in, if the cluster spans several. Nodes there ask it before any other."`
	serverSecurity
	relayFlag
}

// Run runs the manager on this machine's own network.
func (c *ManagerCommand) Run(ctx context.Context) error {
	return c.RunOn(ctx, transport.TCP{Prompt: true})
}

// RunOn runs the manager on the given network, and adds TLS to it if the flags ask for that.
func (c *ManagerCommand) RunOn(ctx context.Context, plain transport.Network) (err error) {
	hangups := catchHangups()
	if len(c.Peers) == 0 {
		c.Peers = map[string]string{c.Name: c.Listen.String()}
	}
	if c.Advertise != "" && c.Peers[c.Name] != "" {
		if c.Peers[c.Name], err = c.Listen.advertised(c.Advertise); err != nil {
			return err
		}
	}
	network, err := c.secure(c.Listen, c.Peers[c.Name], len(c.Peers) == 1, c.relayed(plain))
	if err != nil {
		return err
	}
	logger := slog.With("manager", c.Name)
	go hangups.reload(network, nil, logger)
	return manager.Run(ctx, manager.Options{Name: c.Name, Dir: c.Dir, Listen: c.Listen.String(), Peers: c.Peers, Region: c.Region,
		Network: network, Logger: logger, Crash: func(err error) {
			processLog.lastWords().Error("this manager stops", "manager", c.Name, "error", err)
			os.Exit(1)
		}})
}
