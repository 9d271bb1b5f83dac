package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tallow-arcade/picket/internal/tools/backup"
)

type purgeCommand struct {
	adminFlags
	Parallel int `default:"2" help:"Nodes to purge at a time. Each may rewrite all of its data."`
}

func (c *purgeCommand) Run(ctx context.Context) error {
	network, err := adminNetwork(c.Certs)
	if err != nil {
		return err
	}
	stages := newStageBars("nodes")
	purged, err := backup.Purge(ctx, backup.Options{Managers: c.Managers, Network: network, Parallel: c.Parallel, Progress: stages.advance})
	if stages.close(); err != nil {
		return err
	}
	at := func(t time.Time) string { return t.UTC().Format(time.DateTime + " UTC") }
	if purged.Nodes > 0 {
		fmt.Printf(`purged %d nodes. Their logs, tables and blob files have nothing left of
  keys and replies that were erased before  %s
  but for replies to UUIDv7 IDs from after  %s, which a later purge will take
Their change feeds' files lose it all by    %s
`, purged.Nodes, at(purged.Began), at(purged.Horizon), at(purged.FeedGone.Add(time.Second)))
	}
	if len(purged.Failures) > 0 {
		return fmt.Errorf("%d nodes may still hold erased data; purge again once `picket status` shows no problem, "+
			"and wipe the disk of any node that is gone for good:\n%w", len(purged.Failures), errors.Join(purged.Failures...))
	}
	return nil
}
