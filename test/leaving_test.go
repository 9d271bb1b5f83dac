package test

import (
	"bufio"
	"context"
	"encoding/json"
	"io"
	"os"
	"os/exec"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
	"github.com/tallow-arcade/picket/internal/lab/workload"
)

// go-redis does not send a write again after INDOUBT, and `picket bench` counts every request that fails.
//
//ci:long
func TestALeavingNodeSendsItsClientsElsewhere(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Config{Nodes: 6})
	ctx, stop := context.WithCancel(t.Context())
	var clients sync.WaitGroup
	defer clients.Wait()
	defer stop()
	for _, fromReplicas := range []bool{false, true} {
		store := redis.NewClusterClient(&redis.ClusterOptions{
			Addrs: c.NodeAddrs(), ReadOnly: fromReplicas, ClusterStateReloadInterval: time.Hour, ReadTimeout: clustertest.Patience, DialerRetries: 1,
		})
		for first := range 4 {
			clients.Go(func() {
				for i := first; ctx.Err() == nil; i++ {
					err := store.Set(t.Context(), player(i%100), i, 0).Err()
					if err == nil {
						err = store.Get(t.Context(), player(i%100)).Err()
					}
					if err != nil {
						t.Errorf("reading from replicas = %v: %v", fromReplicas, err)
						return
					}
					time.Sleep(5 * time.Millisecond)
				}
			})
		}
		t.Cleanup(func() { store.Close() })
	}

	finishBench := startBench(t, c, "--rate=1000")
	for _, node := range c.Nodes()[:3] {
		must(t, node.Stop())
		time.Sleep(2 * time.Second) // longer than its retries
		must(t, node.Start())
		picket(t, c, "status", "--wait", clustertest.Patience.String())
	}
	result := finishBench()
	if t.Log("picket bench met", result.Errors); result.Reads.Count == 0 || result.Reads.Failed+result.Writes.Failed > 0 {
		t.Errorf("its reads were %+v, and its writes %+v", result.Reads, result.Writes)
	}
}

// startBench returns once `picket bench` has traffic running. It reads as the Go client does.
func startBench(t testing.TB, c *cluster.Cluster, rate string) (finish func() workload.Result) {
	bench := exec.CommandContext(t.Context(), clustertest.Binary(t), "bench", "--json", "--addr", strings.Join(c.NodeAddrs(), ","),
		"--players=500", "--save-bytes=100", rate, "--warmup=0s", "--duration=0", "--read-from=near")
	var report strings.Builder
	bench.Stdout = &report
	timeline, err := bench.StderrPipe()
	must(t, err)
	must(t, bench.Start())
	awaitTraffic(bufio.NewReader(timeline))
	go io.Copy(io.Discard, timeline)
	return func() (result workload.Result) {
		must(t, bench.Process.Signal(os.Interrupt))
		must(t, bench.Wait())
		must(t, json.Unmarshal([]byte(report.String()), &result))
		return result
	}
}
