package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tallow-arcade/picket/internal/tools/backup"
)

type clockCommands struct {
	Accept clockAcceptCommand `cmd:"" help:"Say that the nodes' clocks are right, though they have jumped or the cluster was long stopped. What that makes due is deleted."`
}

type clockAcceptCommand struct {
	adminFlags
	Time    time.Time     `placeholder:"RFC3339" help:"The true time now, to within five minutes. Default: this machine's."`
	Timeout time.Duration `default:"30s" help:"Give up after this long. Running it again does no harm."`
}

func (c *clockAcceptCommand) Help() string {
	return "A node accepts only a time that its clocks show, so check this machine's first, or give --time. There is no undo. " +
		"If the nodes' clocks are wrong, set them right instead: that needs no command."
}

func (c *clockAcceptCommand) Run(ctx context.Context) error {
	network, err := adminNetwork(c.Certs)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, c.Timeout)
	defer cancel()
	now, began := time.Now, time.Now()
	if !c.Time.IsZero() {
		now = func() time.Time { return c.Time.Add(time.Since(began)) }
	}
	accepted, failures, err := backup.AcceptTime(ctx, backup.Options{Managers: c.Managers, Network: network}, now)
	at := now().UTC().Format(time.RFC3339)
	if len(failures) > 0 {
		return fmt.Errorf("%d of %d nodes have not accepted that it is %s; if that is the time, set their clocks right, and if not, give --time:\n%w",
			len(failures), accepted+len(failures), at, errors.Join(failures...))
	} else if err != nil {
		return err
	}
	fmt.Printf("%d of %d nodes that are up accept that it is %s\n", accepted, accepted, at)
	return nil
}
