package main

import (
	"context"
	"slices"
	"time"

	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/net/control"
	"github.com/tallow-arcade/picket/internal/sys/wait"
	"github.com/tallow-arcade/picket/internal/tools/backup"
)

// vouchForClock is the operator who says that this machine's clock is right (E1), at the start and whenever a node
// doubts it. A laptop sleeps, and its cluster is stopped overnight.
func vouchForClock(ctx context.Context, local *cluster.Cluster) {
	options := backup.Options{Managers: local.ManagerAddrs(), Network: local.Access().Network}
	for doubted := true; ctx.Err() == nil; {
		if doubted {
			accepting, cancel := context.WithTimeout(ctx, 5*time.Second)
			_, _, _ = backup.AcceptTime(accepting, options, time.Now) // A node that has missed it will report its doubt.
			cancel()
		}
		wait.Sleep(ctx, 2*time.Second)
		status, err := local.Status(ctx)
		doubted = err == nil && slices.ContainsFunc(status.Nodes, func(n control.NodeStatus) bool { return n.ClockDoubted })
	}
}
