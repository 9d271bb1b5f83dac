package main

import (
	"context"
	"fmt"
	"time"

	"github.com/tallow-arcade/picket/internal/backup"
	"github.com/tallow-arcade/picket/internal/cli"
)

type backupCommand struct {
	adminFlags
	Folder         string       `arg:"" type:"path" help:"A new folder for the backup."`
	Rate           cli.ByteSize `default:"200MiB" help:"The most to copy in a second, from all nodes together."`
	Parallel       int          `default:"4" help:"Chains to copy at a time."`
	Partial        bool         `xor:"whole" help:"Leave out any chain that cannot be read, rather than fail. The exit code is then 3."`
	PauseTransfers bool         `xor:"whole" help:"Keep transfers pending until the backup is done. Without this, it may hold one half of a transfer that runs meanwhile."`
}

func (c *backupCommand) Help() string {
	return "Each chain is copied at one commit point, with its request IDs and every write " +
		"that was acknowledged before this command began. The cluster serves meanwhile."
}

func (c *backupCommand) Run(ctx context.Context) error {
	m, err := withBars(c.adminFlags, c.Parallel, c.Rate, func(o backup.Options) (*backup.Manifest, error) {
		o.Partial, o.PauseTransfers = c.Partial, c.PauseTransfers
		return backup.Take(ctx, o, c.Folder)
	})
	if err != nil {
		return err
	}
	return describeBackup(c.Folder+" holds", m)
}

// describeBackup prints what a backup holds. Of a partial one it prints what it lacks too, and returns exitPartial.
func describeBackup(lead string, m *backup.Manifest) error {
	megabytes, began, missing := float64(m.Bytes())/1e6, m.Began.UTC().Format(time.RFC3339), m.Missing()
	if len(missing) == 0 {
		fmt.Printf("%s backup %s: %d chains, %.1f MB, with every write acknowledged before %s\n", lead, m.ID(), len(m.Chains), megabytes, began)
		return nil
	}
	fmt.Printf("%s PARTIAL backup %s: only %d of %d chains, %.1f MB, begun at %s\n", lead, m.ID(), len(m.Chains)-len(missing), len(m.Chains), megabytes, began)
	for _, id := range missing {
		first, last := id.Slots(len(m.Chains))
		fmt.Printf("  It lacks chain %d (slots %d-%d): %s\n", id, first, last, m.Chains[id].Missing)
	}
	fmt.Println("A restore leaves those slots empty: their keys are gone, and their request IDs can be applied again.")
	return exitPartial
}
