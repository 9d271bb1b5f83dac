package test

import (
	"bufio"
	"encoding/json"
	"io"
	"os/exec"
	"strings"
	"testing"

	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
	"github.com/tallow-arcade/picket/internal/lab/workload"
)

//ci:long
func TestBenchThroughKills(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Config{})
	t.Run("one node", func(t *testing.T) {
		benchThrough(t, c, func() { must(t, c.Nodes()[1].Restart()) })
		awaitWhole(t, c)
	})
	t.Run("every process", func(t *testing.T) {
		benchThrough(t, c, func() {
			c.KillAll()
			must(t, c.StartAll())
		})
		awaitWhole(t, c)
	})
}

// benchThrough runs `picket bench`, causes the fault after its first second of
// traffic, and expects a correct ledger.
func benchThrough(t *testing.T, c *cluster.Cluster, fault func()) {
	bench := exec.CommandContext(clustertest.Context(t), clustertest.Binary(t), "bench", "--json",
		"--addr", strings.Join(c.NodeAddrs(), ","),
		"--players", "50", "--rate", "400", "--reads-per-write", "3", "--warmup", "0s", "--duration", "8s")
	var stdout strings.Builder
	bench.Stdout = &stdout
	pipe, err := bench.StderrPipe()
	must(t, err)
	must(t, bench.Start())

	timeline := bufio.NewReader(pipe)
	first := awaitTraffic(timeline)
	fault()
	rest, _ := io.ReadAll(timeline)
	if err := bench.Wait(); err != nil {
		t.Fatalf("picket bench: %v\n%s%s", err, first, rest)
	}

	var result workload.Result
	must(t, json.Unmarshal([]byte(stdout.String()), &result))
	if !result.Ledger.Correct || result.Ledger.Players != 50 {
		t.Errorf("the ledger is %+v", result.Ledger)
	}
	if len(result.Errors) == 0 || result.Writes.Count == result.Writes.Failed {
		t.Errorf("the run met no fault, or wrote nothing:\n%s%s", first, rest)
	}
}

// awaitTraffic returns the first line that `picket bench` prints of its progress. Since this release, its estimate of what it writes comes before that.
func awaitTraffic(timeline *bufio.Reader) string {
	line, _ := timeline.ReadString('\n')
	if strings.HasPrefix(line, "this writes about") {
		line, _ = timeline.ReadString('\n')
	}
	return line
}
