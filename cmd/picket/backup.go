package main

import (
	"context"
	"fmt"
	"time"

	"github.com/tallow-arcade/picket/internal/backup"
)

type backupCommand struct {
	adminFlags
	Folder   string   `arg:"" type:"path" help:"A new folder for the backup."`
	Rate     byteSize `default:"200MiB" help:"The most to copy in a second, from all nodes together."`
	Parallel int      `default:"4" help:"Chains to copy at a time."`
}

func (c *backupCommand) Help() string {
	return "Each chain is copied at one commit point, with its request IDs and every write " +
		"that was acknowledged before this command began. The cluster serves meanwhile."
}

func (c *backupCommand) Run(ctx context.Context) error {
	m, err := withBars(c.adminFlags, c.Parallel, c.Rate, func(o backup.Options) (*backup.Manifest, error) {
		return backup.Take(ctx, o, c.Folder)
	})
	if err == nil {
		fmt.Printf("%s holds %s\n", c.Folder, describeBackup(m))
	}
	return err
}

func describeBackup(m *backup.Manifest) string {
	return fmt.Sprintf("backup %s: %d chains, %.1f MB, with every write acknowledged before %s",
		m.ID(), len(m.Chains), float64(m.Bytes())/1e6, m.Began.UTC().Format(time.RFC3339))
}
