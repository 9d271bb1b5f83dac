package main

import (
	"context"
	_ "embed"
	"errors"
	"fmt"
	"net"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/redis/go-redis/v9"

	"github.com/tallow-arcade/picket/internal/lab/workload"
	"github.com/tallow-arcade/picket/internal/lab/workload/wire"
	"github.com/tallow-arcade/picket/internal/model/view"
)

//go:embed txn.lua
var txnFunction string

// valkeySettings sync every write, and turn off all else that would cost Valkey time.
const valkeySettings = `--cluster-enabled yes --appendonly yes --appendfsync always
	--auto-aof-rewrite-percentage 0 --latency-tracking no --repl-diskless-sync-delay 0 --cluster-allow-replica-migration no`

func startValkey(ctx context.Context, c *comparison, dir string) (_ workload.Store, _ func(), err error) {
	if _, err := exec.LookPath(c.Valkey); err != nil {
		return nil, nil, fmt.Errorf("%w; install Valkey 9, such as conda-forge's valkey-server, and name it with --valkey", err)
	}
	servers := newProcesses()
	defer func() {
		if err != nil {
			servers.kill()
		}
	}()
	var addrs []string
	for i := range c.ValkeyShards * copies {
		port := strconv.Itoa(firstPort + i)
		addrs = append(addrs, net.JoinHostPort(c.Host, port))
		args := append(strings.Fields(valkeySettings), "--save", "", "--port", port, "--io-threads", strconv.Itoa(c.ValkeyThreads),
			"--bind", c.Host, "--bind-source-addr", c.Host, "--cluster-announce-ip", c.Host, "--protected-mode", "no")
		if err := servers.start(filepath.Join(dir, port), c.Valkey, args...); err != nil {
			return nil, nil, err
		}
	}
	if err := formValkeyCluster(ctx, servers, addrs); err != nil {
		return nil, nil, err
	}
	store, err := wire.Dial(ctx, wire.Options{Addrs: addrs[:1], ReadFrom: wire.Head, Clients: c.Clients, RedisReplicas: copies - 1})
	if err != nil {
		return nil, nil, err
	}
	return store, func() { store.Close(); servers.kill() }, nil
}

// valkeyCluster is servers being made into a cluster. The first fifth of them are the primaries.
type valkeyCluster struct {
	ctx     context.Context
	shards  int
	servers []*redis.Client
}

func formValkeyCluster(ctx context.Context, running *processes, addrs []string) error {
	c := valkeyCluster{ctx: ctx, shards: len(addrs) / copies}
	for _, addr := range addrs {
		server := redis.NewClient(&redis.Options{Addr: addr, Protocol: 2, DisableIdentity: true})
		defer server.Close()
		c.servers = append(c.servers, server)
	}
	for _, step := range []func(int) error{c.listening, c.takeSlots, c.meetPrimaries, c.follow, c.ready} {
		for i := range c.servers {
			if err := running.await(ctx, func() error { return step(i) }); err != nil {
				return err
			}
		}
	}
	return nil
}

func (c valkeyCluster) listening(i int) error {
	conn, err := net.Dial("tcp", c.servers[i].Options().Addr)
	if err != nil {
		return err
	}
	return conn.Close()
}

func (c valkeyCluster) takeSlots(i int) error {
	if i >= c.shards {
		return nil
	}
	return c.servers[i].ClusterAddSlotsRange(c.ctx, i*view.SlotCount/c.shards, (i+1)*view.SlotCount/c.shards-1).Err()
}

// meetPrimaries is faster than gossip.
func (c valkeyCluster) meetPrimaries(i int) (err error) {
	for primary := range min(i, c.shards) {
		err = errors.Join(err, c.meet(i, primary))
	}
	return err
}

func (c valkeyCluster) meet(i, other int) error {
	host, port, _ := net.SplitHostPort(c.servers[other].Options().Addr)
	return c.servers[i].ClusterMeet(c.ctx, host, port).Err()
}

func (c valkeyCluster) follow(i int) error {
	if i < c.shards {
		return nil
	}
	primary, err := c.servers[i%c.shards].ClusterMyID(c.ctx).Result()
	if err != nil {
		return err
	}
	return c.servers[i].ClusterReplicate(c.ctx, primary).Err()
}

// ready says whether a primary serves and has all its replicas, or a replica is
// listed by the first server, which is how its CPU time comes to be counted.
func (c valkeyCluster) ready(i int) error {
	server, addr := c.servers[i], c.servers[i].Options().Addr
	if i < c.shards {
		if strings.Count(server.Info(c.ctx, "replication").Val(), "state=online") < copies-1 ||
			!strings.Contains(server.ClusterInfo(c.ctx).Val(), "cluster_state:ok") {
			for primary := range c.shards {
				c.meet(primary, i) // again, or it takes gossip 20 s to tell who has which slots
			}
			return fmt.Errorf("%s lacks a replica, or part of the layout", addr)
		}
		return server.FunctionLoadReplace(c.ctx, txnFunction).Err()
	}
	//lint:ignore SA1019 the workload routes by CLUSTER SLOTS, so that is what must list it
	for _, slots := range c.servers[0].ClusterSlots(c.ctx).Val() {
		if slices.ContainsFunc(slots.Nodes, func(n redis.ClusterNode) bool { return n.Addr == addr }) {
			return nil
		}
	}
	for replica := i; replica < len(c.servers); replica++ {
		c.meet(replica, 0)
	}
	return fmt.Errorf("%s is not listed as a replica", addr)
}
