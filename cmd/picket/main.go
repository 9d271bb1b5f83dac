// Picket is a key-value store for wallets, inventories and entitlements.
// This one binary is its node, its manager and an operator's tools. The tools
// that break things are in picket-lab, which has no place in production.
package main

import (
	"github.com/alecthomas/kong"

	"github.com/tallow-arcade/picket/internal/cli"
)

// commands has a field for each subcommand, and each subcommand has a file.
type commands struct {
	Dev      devCommand      `cmd:"" help:"Run a whole cluster on this machine."`
	Node     nodeCommands    `cmd:"" help:"Run a node, which holds data and serves clients."`
	Manager  managerCommands `cmd:"" help:"Run a manager, which issues the chains' views."`
	Init     initCommand     `cmd:"" help:"Create the cluster once its nodes are running."`
	Status   statusCommand   `cmd:"" help:"Say whether all is well, and what mends it if not."`
	Top      topCommand      `cmd:"" help:"Show the busiest keys, tags, chains, users, clients and commands."`
	Settings settingsCommand `cmd:"" help:"Print the cluster's settings, or change them."`
	Chain    chainCommands   `cmd:"" help:"Split one chain, or have restored chains trust request IDs again."`
	Upgrade  upgradeCommand  `cmd:"" help:"Start to use a new release's formats, once every process runs it."`
	Clock    clockCommands   `cmd:"" help:"Accept a time of day that the cluster doubts."`
	Backup   backupCommand   `cmd:"" help:"Copy the cluster as of one instant to a folder or S3, while it serves."`
	Archive  archiveCommand  `cmd:"" help:"Keep adding every change to a backup, so that any of its cuts can be restored."`
	Restore  restoreCommand  `cmd:"" help:"Fill a new cluster from a backup, or put back one chain or one player."`
	Import   importCommand   `cmd:"" help:"Copy the keys of a running Redis or Redis Cluster, and keep up with it; or load an export."`
	Export   exportCommand   `cmd:"" help:"Print a backup's keys as JSON lines, with no cluster."`
	Verify   verifyCommand   `cmd:"" help:"Compare each chain's replicas, while they serve."`
	Feed     feedCommand     `cmd:"" help:"Print every chain's committed changes as JSON lines, and wait for more; or print an archive's."`
	Tag      tagCommands     `cmd:"" help:"List, export or erase the keys of one hash tag, such as a player's."`
	Purge    purgeCommand    `cmd:"" help:"Have every node rewrite its files without the data that has been erased."`
	Certs    certsCommand    `cmd:"" help:"Make a certificate authority, and credentials for machines and operators."`
	User     userCommand     `cmd:"" help:"Make a line of the users file, with a hashed password."`
	Version  versionCommand  `cmd:"" help:"Print the release, and the formats that it knows."`
	Bench    benchCommand    `cmd:"" help:"Measure a cluster under the store workload."`
}

func main() {
	cli.Main("picket", "A replicated key-value store that speaks the Redis Cluster protocol.", new(commands),
		kong.Resolvers(devResolver()), cli.OwnsVariables())
}

const (
	exitDegraded   cli.ExitCode = 3 // status found a problem, but every chain takes writes; or verify found a replica away
	exitUnwritable cli.ExitCode = 4 // status found a chain that takes none
	exitPartial    cli.ExitCode = 3 // the backup lacks some chains
	exitLeftOut    cli.ExitCode = 3 // the import could not take some keys
)
