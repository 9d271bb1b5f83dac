package clustertest

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/tallow-arcade/picket/internal/lab/cluster"
)

// releases has the function that builds each commit, once.
var releases sync.Map

// ReleaseBinary is like Binary for an earlier commit, which the checkout's history must have.
func ReleaseBinary(t testing.TB, commit string) string {
	t.Helper()
	build, _ := releases.LoadOrStore(commit, sync.OnceValues(func() (string, error) { return buildRelease(commit) }))
	return built(t, build.(func() (string, error)))
}

func buildRelease(commit string) (string, error) {
	source, path := filepath.Join(binaryDir, commit), filepath.Join(binaryDir, "picket-"+commit)
	defer os.RemoveAll(source)
	// With -trimpath, Go's cache serves every later build of that commit.
	const script = `set -eo pipefail
		mkdir "$2"
		git -C "$(git rev-parse --show-toplevel)" archive "$1" | tar -x -C "$2"
		go -C "$2" build -trimpath -buildvcs=false -ldflags=-w -o "$3" ./cmd/picket`
	if out, err := exec.Command("bash", "-c", script, "bash", commit, source, path).CombinedOutput(); err != nil {
		return "", fmt.Errorf("building commit %s, which needs a clone with its history: %w\n%s", commit, err, out)
	}
	return path, nil
}

// StartRelease is Start for an earlier commit. That one's own commands create the cluster, since this one's may be refused.
func StartRelease(t testing.TB, commit string, config cluster.Config) *cluster.Cluster {
	t.Helper()
	config.Binary = ReleaseBinary(t, commit)
	c := Launch(t, config)
	s := c.Config().Settings
	for _, command := range []string{
		fmt.Sprintf("init --nodes=%d --chains=%d --replicas=%d --lease=%v --request-retention=%v",
			len(c.Nodes()), s.Chains, s.Replicas, s.Lease, s.RequestRetention),
		"status --wait=" + Patience.String(),
	} {
		args := append(strings.Fields(command), "--managers="+strings.Join(c.ManagerAddrs(), ","))
		if out, err := exec.CommandContext(Context(t), config.Binary, args...).CombinedOutput(); err != nil {
			t.Fatalf("picket %s of %s: %v\n%s", command, commit, err, out)
		}
	}
	return c
}
