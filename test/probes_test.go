package test

import (
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
	"github.com/tallow-arcade/picket/internal/model/view"
)

//ci:cores 2
func TestANodeThatServesNothingTellsEveryProbe(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Config{Managers: 1, Nodes: 3, Settings: view.Settings{Chains: 2, Replicas: 3}})
	alone, others := c.Nodes()[0], []*cluster.Process{c.Managers()[0], c.Nodes()[1], c.Nodes()[2]}
	awaitProbes(t, alone, true)
	for _, p := range others {
		p.Pause()
	}
	awaitProbes(t, alone, false)
	for _, p := range others {
		p.Resume()
	}
	awaitProbes(t, alone, true)
}

//ci:cores 2
func TestProbesOfANodeInNoChainFollowTheNodesThatItAsks(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Config{Managers: 1, Nodes: 4, Settings: view.Settings{Chains: 1, Replicas: 3}})
	status, err := c.Status(clustertest.Context(t))
	must(t, err)
	var outsider *cluster.Process
	paused := []*cluster.Process{c.Managers()[0]}
	for _, node := range c.Nodes() {
		if slices.Contains(status.Chains[0].Members, node.Name) {
			paused = append(paused, node)
		} else {
			outsider = node
		}
	}
	for _, p := range paused {
		p.Pause() // Its kernel still accepts connections.
	}
	awaitProbes(t, outsider, false)
	for _, p := range slices.Backward(paused) {
		p.Resume()
	}
	awaitProbes(t, outsider, true)
}

//ci:cores 2
func TestANodeThatGetsNoMapTellsEveryProbe(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Config{Managers: 1, Nodes: 3, Settings: view.Settings{Chains: 1, Replicas: 3}})
	c.KillAll()
	must(t, c.Nodes()[0].Start())
	awaitProbes(t, c.Nodes()[0], false)
}

func awaitProbes(t *testing.T, node *cluster.Process, well bool) {
	t.Helper()
	conn := redis.NewClient(&redis.Options{Addr: node.Addr, MaxRetries: -1})
	defer conn.Close()
	for ctx := clustertest.Context(t); ; time.Sleep(100 * time.Millisecond) {
		response, err := http.Get("http://" + view.NodeAdminPort.At(node.Addr) + "/readyz")
		if err != nil && ctx.Err() == nil { // It may not listen yet.
			continue
		}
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
