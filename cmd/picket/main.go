// Picket is a key-value store for wallets, inventories and entitlements.
// This one binary is its node, its manager and its tools.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/alecthomas/kong"
)

// commands has a field for each subcommand, and each subcommand has a file.
type commands struct {
	Node    nodeCommands    `cmd:"" help:"Run a node, which holds data and serves clients."`
	Manager managerCommands `cmd:"" help:"Run a manager, which issues the chains' views."`
	Init    initCommand     `cmd:"" help:"Create the cluster once its nodes are running."`
	Status  statusCommand   `cmd:"" help:"Say whether all is well, and what mends it if not."`
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	cli := kong.Parse(new(commands),
		kong.Name("picket"),
		kong.Description("A replicated key-value store that speaks the Redis Cluster protocol."),
		kong.DefaultEnvars("PICKET"),
		kong.BindTo(ctx, (*context.Context)(nil)),
		kong.ConfigureHelp(kong.HelpOptions{Compact: true}))
	cli.FatalIfErrorf(cli.Run())
}
