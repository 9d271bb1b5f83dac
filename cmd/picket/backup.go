package main

import (
	"context"
	"errors"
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

type restoreCommand struct {
	Folder   string   `arg:"" type:"path" help:"The backup's folder."`
	Managers []string `placeholder:"HOST:PORT" help:"The new cluster's managers, separated by commas."`
	Check    bool     `help:"Only check that the backup is whole and sound. This needs no cluster."`
	Certs    string   `placeholder:"DIR" help:"Credentials from 'picket certs admin', for a cluster that uses TLS."`
	Rate     byteSize `default:"200MiB" help:"The most to send in a second. Every replica writes it."`
	Parallel int      `default:"4" help:"Chains to fill at a time."`
}

func (c *restoreCommand) Help() string {
	return "The cluster must be empty, and have as many chains as the backup. A chain refuses clients " +
		"until all of it is there. If this command is interrupted, run it again: it carries on."
}

func (c *restoreCommand) Run(ctx context.Context) error {
	action, outcome := backup.Restore, "restored"
	if c.Check {
		action, outcome = backup.Check, "sound:"
	} else if len(c.Managers) == 0 {
		return errors.New("give the new cluster's --managers, or --check to read the backup alone")
	}
	m, err := withBars(adminFlags{Managers: c.Managers, Certs: c.Certs}, c.Parallel, c.Rate, func(o backup.Options) (*backup.Manifest, error) {
		return action(ctx, o, c.Folder)
	})
	if err == nil {
		fmt.Println(outcome, describeBackup(m))
	}
	return err
}

type verifyCommand struct {
	adminFlags
	Parallel int `default:"2" help:"Chains to compare at a time. Each has every one of its replicas read in full."`
}

func (c *verifyCommand) Run(ctx context.Context) error {
	chains, err := withBars(c.adminFlags, c.Parallel, 0, func(o backup.Options) ([]backup.Comparison, error) {
		return backup.Verify(ctx, o)
	})
	if err != nil {
		return err
	}
	replicas, sound := 0, true
	for _, chain := range chains {
		if problem := chain.Problem(); problem != "" {
			fmt.Println(problem)
			sound = false
		} else {
			replicas += len(chain.Groups[0])
		}
	}
	if !sound {
		return errors.New("not every chain's replicas were found equal")
	}
	fmt.Printf("every chain's replicas are equal: %d replicas of %d chains\n", replicas, len(chains))
	return nil
}

func describeBackup(m *backup.Manifest) string {
	return fmt.Sprintf("backup %s: %d chains, %.1f MB, with every write acknowledged before %s",
		m.ID(), len(m.Chains), float64(m.Bytes())/1e6, m.Began.UTC().Format(time.RFC3339))
}
