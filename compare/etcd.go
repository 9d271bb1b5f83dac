package main

import (
	"bufio"
	"context"
	"fmt"
	"net"
	"net/http"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/tallow-arcade/picket/internal/lab/workload"
)

// etcdSettings are the defaults, but for room for the data and the compaction that any real cluster needs.
const etcdSettings = `--quota-backend-bytes 8589934592 --auto-compaction-retention 5m --log-level error`

func startEtcd(ctx context.Context, c *comparison, dir string) (workload.Store, func(), error) {
	url := func(port int) string { return "http://" + net.JoinHostPort(c.Host, strconv.Itoa(port)) }
	clientURL := func(member int) string { return url(firstPort + 3*member) }
	peerURL := func(member int) string { return url(firstPort + 3*member + 1) }
	httpURL := func(member int) string { return url(firstPort + 3*member + 2) } // apart, so gRPC has its own server
	var peers []string
	for i := range copies {
		peers = append(peers, fmt.Sprintf("e%d=%s", i, peerURL(i)))
	}

	servers, store := newProcesses(), new(etcdStore)
	stop := func() {
		for _, member := range store.members {
			member.Close()
		}
		servers.kill()
	}
	join := func(i int) error {
		name := fmt.Sprint("e", i)
		err := servers.start(filepath.Join(dir, name), c.Etcd, append(strings.Fields(etcdSettings),
			"--name", name, "--initial-cluster", strings.Join(peers, ","),
			"--listen-peer-urls", peerURL(i), "--initial-advertise-peer-urls", peerURL(i),
			"--listen-client-urls", clientURL(i), "--advertise-client-urls", clientURL(i), "--listen-client-http-urls", httpURL(i))...)
		if err != nil {
			return fmt.Errorf("%w; `make compare` builds etcd", err)
		}
		member, err := clientv3.New(clientv3.Config{Endpoints: []string{clientURL(i)}, Logger: zap.NewNop()})
		if err == nil {
			store.members, store.metrics = append(store.members, member), append(store.metrics, httpURL(i)+"/metrics")
		}
		return err
	}
	var err error
	for i := 0; i < copies && err == nil; i++ {
		err = join(i)
	}
	if err == nil {
		err = servers.await(ctx, func() error { return store.findLeader(ctx) })
	}
	if err != nil {
		stop()
		return nil, nil, err
	}
	return store, stop, nil
}

// findLeader also checks that every member answers.
func (s *etcdStore) findLeader(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	for _, member := range s.members {
		status, err := member.Status(ctx, member.Endpoints()[0])
		if err != nil {
			return err
		}
		if status.Leader == status.Header.MemberId {
			s.leader.Store(member)
		}
	}
	if s.leader.Load() == nil {
		return fmt.Errorf("none of the %d members leads", len(s.members))
	}
	return nil
}

// Usage implements workload.Store. The meter's calls also keep track of the leader.
func (s *etcdStore) Usage(ctx context.Context) (all []workload.Usage) {
	s.findLeader(ctx)
	for _, url := range s.metrics {
		if usage, err := scrape(ctx, url); err == nil {
			all = append(all, usage)
		}
	}
	return all
}

func scrape(ctx context.Context, url string) (workload.Usage, error) {
	usage := workload.Usage{Process: url}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return usage, err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return usage, err
	}
	defer response.Body.Close()
	lines := bufio.NewScanner(response.Body)
	for lines.Scan() {
		name, text, _ := strings.Cut(lines.Text(), " ")
		switch value, _ := strconv.ParseFloat(text, 64); name {
		case "process_cpu_seconds_total":
			usage.CPUSeconds = value
		case "process_resident_memory_bytes":
			usage.RSSBytes = int64(value)
		}
	}
	return usage, lines.Err()
}
