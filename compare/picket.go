package main

import (
	"context"
	"fmt"

	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/workload"
	"github.com/tallow-arcade/picket/internal/lab/workload/wire"
)

// startPicket runs what `picket dev` runs: five nodes, three managers and 400 chains, all with their defaults.
func startPicket(ctx context.Context, c *comparison, dir string) (workload.Store, func(), error) {
	config := cluster.Config{Dir: dir, Binary: c.Picket, Host: c.Host, Port: firstPort, Nodes: copies}
	if c.CacheMiB > 0 {
		config.Cache = fmt.Sprint(c.CacheMiB, "MiB")
	}
	picket, err := cluster.Start(ctx, config)
	if err != nil {
		return nil, nil, err
	}
	stop := func() { picket.KillAll(); picket.Close() }
	store, err := wire.Dial(ctx, wire.Options{Addrs: picket.NodeAddrs(), Managers: picket.ManagerAddrs(), Clients: c.Clients})
	if err != nil {
		stop()
		return nil, nil, err
	}
	return store, func() { store.Close(); stop() }, nil
}
