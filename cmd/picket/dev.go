package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/sys/wait"
)

type devCommand struct {
	Nodes    int    `placeholder:"N" help:"How many nodes to run (default: 5, or 6 with --regions)."`
	Managers int    `default:"3" env:"-" help:"How many managers to run."` // Elsewhere PICKET_MANAGERS holds addresses.
	Zones    int    `placeholder:"N" help:"Deal the nodes out to this many zones, named zone1 and so on."`
	Dir      string `default:"picket-data" help:"The folder for data, logs and cluster.json."`
	Host     string `type:"host" default:"127.0.0.1" help:"The loopback address to listen on."`
	Port     int    `default:"7000" help:"The first node's port. Each node takes four, and the managers start 100 lower."`
	Cache    string `placeholder:"SIZE" help:"Each node's cache, such as 1GiB (default: an equal share of up to half of the machine's or container's memory)."`
	TLS      bool   `help:"Make certificates and a password, and require them."`
	Traffic  bool   `help:"Run a light store workload, and check every answer."`
	regionFlags
	settingsFlags
}

func (c *devCommand) Help() string {
	return "Each manager and node is a process of its own, listed in DIR/cluster.json, so you can kill one and watch. " +
		"None is restarted for you. Ctrl-C stops them all, and the next run picks the same data up. " +
		"While it runs, the other commands use it unless they are given --managers or --addr."
}

func (c *devCommand) Run(ctx context.Context) error {
	signal.Ignore(syscall.SIGHUP) // A closed terminal is no reason to stop.
	began := time.Now()
	local, err := startExplaining(ctx, cluster.Config{
		Dir: c.Dir, Host: c.Host, Port: c.Port, Nodes: cmp.Or(c.Nodes, c.usualNodes()), Zones: c.Zones, Managers: c.Managers,
		Settings: c.settings(), Cache: c.Cache, TLS: c.TLS, Geography: c.geography(),
	})
	switch {
	case errors.Is(err, cluster.ErrPortTaken):
		return fmt.Errorf("%w; stop what listens there, perhaps another `picket dev`, or give another --port", err)
	case err != nil && ctx.Err() != nil:
		return nil
	case err != nil:
		return err
	}
	if withdraw, err := announce(local); err != nil {
		fmt.Fprintln(os.Stderr, "other commands will need flags to find this cluster:", err)
	} else {
		defer withdraw()
	}
	welcome(local, time.Since(began))

	go reportDeaths(ctx, local)
	go vouchForClock(ctx, local)
	if c.Traffic {
		err = runTraffic(ctx, local)
	} else {
		<-ctx.Done()
	}
	return errors.Join(err, local.Close())
}

func welcome(local *cluster.Cluster, took time.Duration) {
	config, access := local.Config(), local.Access()
	host, port, _ := net.SplitHostPort(local.NodeAddrs()[0])
	connect := fmt.Sprintf("redis-cli -h %s -p %s", host, port)
	status := "picket status " + adminArgs(local)
	scheme := "http"
	if config.TLS {
		connect = fmt.Sprintf("REDISCLI_AUTH=$(cat %s) %s --tls --cacert %s", access.PasswordFile, connect, access.CAFile)
		scheme = "https"
	}
	fmt.Printf(`ready in %.1f s: %d chains of %d on %d nodes, with %d managers

  connect      %s
  status       %s
  status page  %s://%s
  processes    %s, and a log for each beside it

`, took.Seconds(), config.Settings.Chains, config.Settings.Replicas, config.Nodes, config.Managers,
		connect, status, scheme, view.ManagerAdminPort.At(local.ManagerAddrs()[0]), filepath.Join(config.Dir, "cluster.json"))
	printRegions(local)
}

// adminArgs returns the flags that point an operator's command at the cluster.
func adminArgs(local *cluster.Cluster) string {
	args := "--managers " + strings.Join(local.ManagerAddrs(), ",")
	if local.Config().TLS {
		args += " --certs " + local.Access().AdminCerts
	}
	return args
}

// reportDeaths says when a process ends, and how to bring it back.
func reportDeaths(ctx context.Context, local *cluster.Cluster) {
	told := map[*cluster.Process]bool{}
	for wait.Sleep(ctx, 250*time.Millisecond) {
		for _, p := range local.Processes() {
			if !told[p] && p.Crashed() != nil {
				told[p] = true
				fmt.Printf("%s%s has ended; see %s, or start it again with:\n  %s\n", clearLine(), p.Name, p.LogPath(), strings.Join(p.Argv, " "))
			}
		}
	}
}
