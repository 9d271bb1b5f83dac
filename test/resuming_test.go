package test

import (
	"context"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
	"github.com/tallow-arcade/picket/internal/lab/fault"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/control"
)

// In each of these the managers have their majority, and writes once never resumed (promise 4).
// The simulator holds the same stories to the 10 s; here the time is only logged.

// startPaid starts a cluster of five nodes, in which every player has been paid.
func startPaid(t *testing.T, config cluster.Config) (*cluster.Cluster, *ledger) {
	config.Settings.Lease = time.Second
	c := clustertest.Start(t, config)
	awaitWhole(t, c)
	ledger := newLedger(t, c)
	ledger.payEveryone()
	return c, ledger
}

// expectWrites pays every player again, through a new client since the nodes may have moved.
func expectWrites(t *testing.T, c *cluster.Cluster, ledger *ledger) {
	t.Helper()
	began := time.Now()
	await(t, c, "every chain takes writes", func(s *control.Status) bool {
		return s.Leader != "" && s.Writable() && !slices.ContainsFunc(c.Nodes(), func(n *cluster.Process) bool {
			return !n.Running() && replicasOn(s, n) > 0
		})
	})
	ledger.store = dial(t, c)
	ledger.payEveryone()
	t.Log("writes resumed within", time.Since(began))
	ledger.check()
}

func kill(processes ...*cluster.Process) {
	for _, p := range processes {
		p.Pause() // None may notice another's death.
	}
	for _, p := range processes {
		p.Kill()
	}
}

// declareLost is the operator's word, which a chain needs once most of its witnesses have died (M11).
func declareLost(t testing.TB, c *cluster.Cluster, nodes ...*cluster.Process) {
	var names []string
	for _, n := range nodes {
		names = append(names, n.Name)
	}
	eventually(t, func(ctx context.Context) error { return c.Admin().Lost(ctx, names...) })
}

func startEach(t testing.TB, processes ...*cluster.Process) {
	for _, p := range processes {
		must(t, p.Start())
	}
}

func leaderAndFollowers(t *testing.T, c *cluster.Cluster) (leader *cluster.Process, followers []*cluster.Process) {
	leader = c.Process(await(t, c, "a manager leads", func(s *control.Status) bool { return s.Leader != "" }).Leader)
	return leader, slices.DeleteFunc(c.Managers(), func(m *cluster.Process) bool { return m == leader })
}

// awaitAdvice waits until `picket status` says something, and returns all that it said.
func awaitAdvice(t testing.TB, c *cluster.Cluster, saying string) (advice string) {
	t.Helper()
	eventually(t, func(ctx context.Context) error {
		out, _ := exec.CommandContext(ctx, clustertest.Binary(t), "status", "--managers", managers(c)).CombinedOutput()
		if advice = string(out); !strings.Contains(advice, saying) {
			return fmt.Errorf("status does not say %q:\n%s", saying, out)
		}
		return nil
	})
	return advice
}

//ci:long
func TestFollowersRestartAfterThreeNodesDie(t *testing.T) {
	t.Parallel()
	c, ledger := startPaid(t, cluster.Config{})
	kill(c.Nodes()[2:]...)
	awaitAdvice(t, c, "the rest cannot take over")
	_, followers := leaderAndFollowers(t, c)
	kill(followers...)
	startEach(t, followers...)
	// The managers must commit again before the operator's word, which would let them do without the dead witnesses.
	picket(t, c, "settings", "--node-wait", "7m")
	picket(t, c, "node", "lost", "n3", "n4", "n5") // They are most of the witnesses (M11).
	expectWrites(t, c, ledger)
}

// A bare majority needs its witnesses, and each is now at the address that another had.
//
//ci:long
func TestEverythingRestartsOnNewAddresses(t *testing.T) {
	t.Parallel()
	c, ledger := startPaid(t, cluster.Config{})
	moveNodes := func(addrs []string) {
		c.KillAll()
		for i, n := range c.Nodes() {
			n.Argv[slices.Index(n.Argv, n.Addr)], n.Addr = addrs[i], addrs[i]
		}
		startEach(t, c.Nodes()...)
	}
	addrs := c.NodeAddrs()
	for i := range addrs {
		addrs[i] = view.Port(100).At(addrs[i])
	}
	moveNodes(addrs)
	startEach(t, c.Managers()...)
	expectWrites(t, c, ledger)

	moveNodes(append(addrs[1:], addrs[0]))
	startEach(t, c.Managers()[1:]...)
	expectWrites(t, c, ledger)
}

//ci:long
func TestAZoneIsLostAfterANodeWasReplaced(t *testing.T) {
	t.Parallel()
	zones := map[string]string{"n1": "a", "n2": "a", "n3": "b", "n4": "b", "n5": "c", "n6": "c"}
	c, ledger := startPaid(t, cluster.Config{Prepare: func(p *cluster.Process) {
		if p.Role == cluster.Node {
			p.Argv = append(p.Argv, "--zone", zones[p.Name])
		}
	}})
	c.Process("n5").Kill()
	awaitRemoval(t, c, c.Process("n5"))
	_, err := c.AddNode()
	must(t, err)
	awaitWhole(t, c)
	kill(c.Process("m1"), c.Process("n1"), c.Process("n2"))
	expectWrites(t, c, ledger)
}

// Nothing tells the two managers that the dead are not behind a partition, so they wait, and say for what.
func TestAManagerDiesWithThreeNodes(t *testing.T) {
	t.Parallel()
	c, ledger := startPaid(t, cluster.Config{})
	_, followers := leaderAndFollowers(t, c)
	kill(append(c.Nodes()[2:], followers[0])...)
	awaitAdvice(t, c, "`picket node lost n3 n4 n5`")
	picket(t, c, "node", "lost", "n3", "n4", "n5")
	expectWrites(t, c, ledger)
}

//ci:long
func TestALeaderThatIsCutOffFromTheNodesHandsOver(t *testing.T) {
	t.Parallel()
	board, err := fault.NewBoard()
	must(t, err)
	t.Cleanup(board.Close)
	lab := clustertest.LabBinary(t)
	c, ledger := startPaid(t, cluster.Config{Prepare: func(p *cluster.Process) {
		p.Argv = append(p.Argv, "--faults", board.Addr())
		p.Argv[0] = lab
	}})
	leader, _ := leaderAndFollowers(t, c)
	cut := fault.Link{Out: fault.Lane{Cut: true}, In: fault.Lane{Cut: true}}
	for _, n := range c.Nodes() {
		board.Change([]string{n.Name}, func(_ string, f *fault.Faults) { f.Links[leader.Addr] = cut })
		board.Change([]string{leader.Name}, func(_ string, f *fault.Faults) { f.Links[view.PeerPort.At(n.Addr)] = cut })
	}
	c.Nodes()[0].Kill()
	expectWrites(t, c, ledger)
}
