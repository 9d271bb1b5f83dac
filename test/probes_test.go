package test

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
	"github.com/tallow-arcade/picket/internal/view"
)

//ci:cores 2
func TestANodeThatServesNothingTellsEveryProbe(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Config{Managers: 1, Nodes: 3, Settings: view.Settings{Chains: 2, Replicas: 3}})
	alone, others := c.Nodes()[0], []*cluster.Process{c.Managers()[0], c.Nodes()[1], c.Nodes()[2]}
	conn := redis.NewClient(&redis.Options{Addr: alone.Addr, MaxRetries: -1})
	defer conn.Close()
	await := func(well bool) {
		t.Helper()
		for ctx := clustertest.Context(t); ; time.Sleep(100 * time.Millisecond) {
			response, err := http.Get("http://" + view.NodeAdminPort.At(alone.Addr) + "/readyz")
			must(t, err)
			response.Body.Close()
			says := [3]bool{response.StatusCode == http.StatusOK, conn.Ping(t.Context()).Err() == nil, strings.Contains(conn.ClusterInfo(t.Context()).Val(), "state:ok")}
			if says == [3]bool{well, well, well} {
				return
			} else if ctx.Err() != nil {
				t.Fatalf("/readyz, PING and CLUSTER INFO say %v, want all %v", says, well)
			}
		}
	}
	await(true)
	for _, p := range others {
		p.Pause()
	}
	await(false)
	for _, p := range others {
		p.Resume()
	}
	await(true)
}
