package test

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/control"
)

const ownNetwork = "TEST_IN_OWN_NETWORK"

// inOwnNetwork reports whether the test runs in a network namespace of its own. If not, it runs it again in one.
func inOwnNetwork(t *testing.T) bool {
	if os.Getenv(ownNetwork) != "" {
		run(t, "ip", "link", "set", "lo", "up")
		return true
	}
	if out, err := exec.Command("unshare", "-Urn", "sh", "-c", "ip link set lo up && nft list ruleset").CombinedOutput(); err != nil {
		t.Skipf("this needs user namespaces, iproute2 and nftables: %v: %s", err, out)
	}
	t.Parallel()
	cmd := exec.CommandContext(t.Context(), "unshare", "-Urn", os.Args[0], "-test.v", "-test.run", "^"+t.Name()+"$")
	cmd.Env = append(os.Environ(), ownNetwork+"=1")
	out, err := cmd.CombinedOutput()
	t.Logf("%s", out)
	must(t, err)
	return false
}

// dropPackets has the kernel drop a share of all packets to and from these nodes' peer ports, and no others.
func dropPackets(t *testing.T, percent int, nodes ...*cluster.Process) {
	rules := "flush ruleset; add table inet loss; add chain inet loss in { type filter hook input priority 0; };"
	for _, n := range nodes {
		_, port, _ := net.SplitHostPort(view.PeerPort.At(n.Addr))
		for _, end := range []string{"sport", "dport"} {
			rules += fmt.Sprintf("add rule inet loss in tcp %s %s numgen random mod 100 < %d drop;", end, port, percent)
		}
	}
	run(t, "nft", rules)
}

// The drill `lossy` imitates loss inside the processes. Here the kernel loses the packets, and counts them (M6).
//
//ci:long
func TestRealPacketLoss(t *testing.T) {
	if !inOwnNetwork(t) {
		return
	}
	c := clustertest.Start(t, cluster.Config{Nodes: 6, Settings: view.Settings{Chains: 24, Lease: time.Second}})
	awaitWhole(t, c)
	ledger, victim := newLedger(t, c), c.Nodes()[2]
	lossy := func(s *control.Status) (names []string) {
		for _, n := range s.Nodes {
			if n.Quarantine != nil && strings.Contains(n.Quarantine.Reason, "losing packets") {
				names = append(names, n.Name)
			}
		}
		return names
	}
	watch := func(leases int, wrong func(*control.Status) bool) {
		t.Helper()
		for range 5 * leases {
			time.Sleep(200 * time.Millisecond)
			if status, err := c.Status(t.Context()); err == nil && status.Leader != "" && wrong(status) {
				t.Fatalf("status says %v", status.Problems)
			}
		}
	}

	// Only what is sent to the node is lost, so its own counts show nothing.
	ledger.during(func() {
		dropPackets(t, 5, victim)
		began := time.Now()
		await(t, c, "the lossy node is named", func(s *control.Status) bool { return slices.Contains(lossy(s), victim.Name) })
		t.Log("it was named after", time.Since(began))
		awaitRemoval(t, c, victim)
		watch(15, func(s *control.Status) bool {
			return replicasOn(s, victim) > 0 || !slices.Equal(lossy(s), []string{victim.Name})
		})
	})
	dropPackets(t, 0)
	await(t, c, "it is back", func(s *control.Status) bool { return len(s.Problems) == 0 && replicasOn(s, victim) > 0 })

	// When every link loses packets, nobody is to blame for that, and two nodes of six at most for anything else.
	ledger.during(func() {
		dropPackets(t, 10, c.Nodes()...)
		watch(15, func(s *control.Status) bool {
			out := slices.DeleteFunc(slices.Clone(s.Nodes), func(n control.NodeStatus) bool { return n.Quarantine == nil })
			return len(lossy(s)) > 0 || len(out) > 2
		})
		dropPackets(t, 0)
	})
	awaitWhole(t, c)
	ledger.check()
}
