package main

import (
	"context"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/net/control"
	"github.com/tallow-arcade/picket/internal/sys/wait"
)

// explainEvery is longer than a healthy start takes, so that one prints nothing before `ready`.
const explainEvery = 5 * time.Second

// startExplaining is cluster.Start, but says what is wrong while the chains take no writes.
// It keeps waiting, since the remedy, such as finishing a restore, needs the processes to run.
func startExplaining(ctx context.Context, config cluster.Config) (*cluster.Cluster, error) {
	local, err := cluster.Launch(config)
	if err != nil {
		return nil, err
	}
	waiting, stop := context.WithCancel(ctx)
	defer stop()
	go explainDelay(waiting, local)
	if err := local.Open(ctx); err != nil {
		return nil, err
	}
	if status, err := local.Status(ctx); err == nil && status.Settings.Flags() != local.Config().Settings.Flags() {
		fmt.Fprintf(os.Stderr, "The cluster keeps the settings that it has, which `picket settings` changes: %s\n", status.Settings.Flags())
	}
	return local, nil
}

func explainDelay(ctx context.Context, local *cluster.Cluster) {
	var told []control.Problem
	for wait.Sleep(ctx, explainEvery) {
		status, err := local.Status(ctx)
		if err != nil || status.Writable() || slices.Equal(status.Problems, told) {
			continue
		}
		told = status.Problems
		printVerdict(os.Stderr, status)
		fmt.Fprintf(os.Stderr, "\nStill waiting. Leave this running, and give any command in another terminal these flags:\n  %s\n\n", adminArgs(local))
	}
}
