package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/tallow-arcade/picket/internal/lab/workload"
	"github.com/tallow-arcade/picket/internal/lab/workload/wire"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// startKvrocks runs one primary and its replicas. Unlike Valkey, each has threads for all the cores.
func startKvrocks(ctx context.Context, c *comparison, dir string) (_ workload.Store, _ func(), err error) {
	if _, err := exec.LookPath(c.Kvrocks); err != nil {
		return nil, nil, fmt.Errorf("%w; install Kvrocks 2.14, such as conda-forge's, and name it with --kvrocks", err)
	}
	servers := newProcesses()
	defer func() {
		if err != nil {
			servers.kill()
		}
	}()
	var addrs, layout []string
	for i := range copies {
		port, role := strconv.Itoa(firstPort+i), "slave "+kvrocksID(0)
		if i == 0 {
			role = fmt.Sprint("master - 0-", view.SlotCount-1)
		}
		addrs = append(addrs, net.JoinHostPort(c.Host, port))
		layout = append(layout, strings.Join([]string{kvrocksID(i), c.Host, port, role}, " "))
		args := []string{"--cluster-enabled", "yes", "--bind", c.Host, "--port", port, "--dir", filepath.Join(dir, port),
			"--rocksdb.write_options.sync", "yes"}
		if c.CacheMiB > 0 {
			args = append(args, "--rocksdb.block_cache_size", strconv.Itoa(c.CacheMiB))
		}
		if err := servers.start(filepath.Join(dir, port), c.Kvrocks, args...); err != nil {
			return nil, nil, err
		}
	}
	if err := formKvrocksCluster(ctx, servers, addrs, strings.Join(layout, "\n")); err != nil {
		return nil, nil, err
	}
	const timeout = time.Minute // It runs one function at a time, so the writes that load the players queue for long.
	store, err := wire.Dial(ctx, wire.Options{Addrs: addrs[:1], ReadFrom: wire.Head, Clients: c.Clients, RedisReplicas: copies - 1, Timeout: timeout})
	if err != nil {
		return nil, nil, err
	}
	return store, func() { store.Close(); servers.kill() }, nil
}

func kvrocksID(i int) string { return fmt.Sprintf("%040d", i) }

func formKvrocksCluster(ctx context.Context, running *processes, addrs []string, layout string) error {
	var servers []*redis.Client
	for i, addr := range addrs {
		server := redis.NewClient(&redis.Options{Addr: addr, Protocol: 2, DisableIdentity: true})
		defer server.Close()
		servers = append(servers, server)
		err := running.await(ctx, func() error {
			return errors.Join(server.Do(ctx, "CLUSTERX", "SETNODEID", kvrocksID(i)).Err(), server.Do(ctx, "CLUSTERX", "SETNODES", layout, 1).Err())
		})
		if err != nil {
			return err
		}
	}
	return running.await(ctx, func() error {
		if !strings.Contains(servers[0].Info(ctx, "replication").Val(), fmt.Sprint("connected_slaves:", copies-1)) {
			return errors.New("the primary lacks a replica")
		}
		return servers[0].FunctionLoadReplace(ctx, txnFunction).Err()
	})
}
