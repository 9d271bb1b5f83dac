package test

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
	"github.com/tallow-arcade/picket/internal/lab/workload"
	"github.com/tallow-arcade/picket/internal/model/format"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/control"
)

// These tests build earlier releases from the history, and have them write the data. Add one for each release, and drop none.
const (
	releaseOfFormat5 = "2f1bb0c"
	releaseOfFormat6 = "283f004"
	releaseOfFormat7 = "24e875b"
	releaseOfFormat8 = "f1a3a4a"
	releaseOfFormat9 = "07516e4a"
	lastRelease      = "e1856781" // of format 10, the only one that can run beside this one
)

//ci:long
func TestDataOfFormat5OpensWhole(t *testing.T) { testDataOf(t, releaseOfFormat5) }

//ci:long
func TestDataOfFormat6OpensWhole(t *testing.T) { testDataOf(t, releaseOfFormat6) }

//ci:long
func TestDataOfFormat7OpensWhole(t *testing.T) { testDataOf(t, releaseOfFormat7) }

//ci:long
func TestDataOfFormat8OpensWhole(t *testing.T) { testDataOf(t, releaseOfFormat8) }

//ci:long
func TestDataOfFormat9OpensWhole(t *testing.T) { testDataOf(t, releaseOfFormat9) }

//ci:long
func TestDataOfFormat10OpensWhole(t *testing.T) { testDataOf(t, lastRelease) }

// twoChains share no node, so that either can be down while the other takes writes.
var twoChains = cluster.Config{Nodes: 4, Settings: view.Settings{Chains: 2, Replicas: 2}}

// testDataOf has a release fill its folders, backups and an archive, and then opens them all with this one (U4).
func testDataOf(t *testing.T, commit string) {
	t.Parallel()
	old, dir := clustertest.ReleaseBinary(t, commit), t.TempDir()
	backup, partial, archive := filepath.Join(dir, "backup"), filepath.Join(dir, "partial"), filepath.Join(dir, "archive")
	config, installed := twoChains, old
	config.Prepare = func(p *cluster.Process) { p.Argv[0] = installed }
	c := clustertest.StartRelease(t, commit, config)
	k := &keepsake{t: t, conn: plain(t, c), allKinds: commit == releaseOfFormat9 || commit == lastRelease}
	k.add("tables")
	for _, p := range c.Processes() { // A node that is stopped leaves its data in its tables.
		must(t, p.Stop())
		must(t, p.Start())
		awaitWell(t, old, c)
	}
	if commit != releaseOfFormat5 { // which had no archives
		archiveDuring(t, old, c, archive, func() { k.add("log") })
	} else {
		k.add("log")
	}
	run(t, old, "backup", backup, "--managers", managers(c))
	feeds := feedsOf(t, c)
	gift := leavePending(t, old, c)
	// This exits with a failure, for the chain that it leaves out.
	exec.CommandContext(clustertest.Context(t), old, "backup", partial, "--partial", "--managers", managers(c)).Run()

	t.Run("folders", func(t *testing.T) {
		installed = clustertest.Binary(t)
		restartOn(t, c, installed)
		expectFormat(t, c, format.Known.Oldest)
		throughUpgrade(t, c, func() {
			k.expectIn(t, c)
			gift.expectDone(t, c)
			expectFeedsBegin(t, c, feeds)
		})
		for _, node := range c.Nodes() { // Every chain moves to new replicas.
			_, err := c.AddNode()
			must(t, err)
			picket(t, c, "node", "drain", node.Name)
		}
		k.expectIn(t, c)
		expectFeedsBegin(t, c, feeds)
	})
	c.KillAll()
	t.Run("backup", func(t *testing.T) {
		c := clustertest.StartRelease(t, lastRelease, twoChains)
		restartOn(t, c, clustertest.Binary(t))
		picket(t, c, "restore", backup)
		throughUpgrade(t, c, func() { k.expectIn(t, c) })
	})
	t.Run("backup with a pending transfer", func(t *testing.T) {
		c := clustertest.Start(t, twoChains)
		// This too exits with a failure, since the backup is partial.
		expectRefusal(t, "restored PARTIAL", "restore", partial, "--partial", "--empty", fmt.Sprint(c.ChainOf(gift.away)), "--managers", managers(c))
		gift.expectDone(t, c)
	})
	if commit != releaseOfFormat5 {
		t.Run("archive", func(t *testing.T) {
			c := clustertest.Start(t, twoChains)
			picket(t, c, "restore", archive)
			k.expectIn(t, c)
			picket(t, c, "verify")
		})
	}
}

func awaitWell(t *testing.T, binary string, c *cluster.Cluster) {
	t.Helper()
	run(t, binary, "status", "--wait", clustertest.Patience.String(), "--managers", managers(c))
}

func statusBy(t *testing.T, binary string, c *cluster.Cluster) (status control.Status) {
	t.Helper()
	must(t, json.Unmarshal([]byte(run(t, binary, "status", "--json", "--managers", managers(c))), &status))
	return status
}

func expectFormat(t *testing.T, c *cluster.Cluster, want format.Level) {
	t.Helper()
	if got := statusBy(t, clustertest.Binary(t), c).Settings; got.Format != want || got.RequiredFormat != want {
		t.Fatalf("the cluster uses format %d and requires %d, want %d", got.Format, got.RequiredFormat, want)
	}
}

// restartOn kills every process, and starts them all on a binary.
func restartOn(t *testing.T, c *cluster.Cluster, binary string) {
	t.Helper()
	c.KillAll()
	for _, p := range c.Processes() {
		p.Argv[0] = binary
	}
	must(t, c.StartAll())
	awaitWell(t, binary, c)
}

// throughUpgrade checks the data as it is, after `picket upgrade`, and after a crash that follows.
func throughUpgrade(t *testing.T, c *cluster.Cluster, check func()) {
	t.Helper()
	check()
	picket(t, c, "upgrade")
	expectFormat(t, c, format.Known.Newest)
	check()
	restartOn(t, c, clustertest.Binary(t))
	check()
	picket(t, c, "verify")
}

// archiveDuring leaves an archive whose backup is from before the writes, and whose last cut is from after them.
func archiveDuring(t *testing.T, binary string, c *cluster.Cluster, dir string, writes func()) {
	t.Helper()
	archiver := exec.CommandContext(t.Context(), binary, "archive", dir, "--every=500ms", "--hold=1s", "--managers", managers(c))
	must(t, archiver.Start())
	defer archiver.Wait()
	defer archiver.Process.Kill()
	awaitCuts := func(more int) {
		before, _ := os.ReadDir(filepath.Join(dir, "cuts"))
		eventually(t, func(context.Context) error {
			if cuts, _ := os.ReadDir(filepath.Join(dir, "cuts")); len(cuts) < len(before)+more {
				return fmt.Errorf("the archive has %d cuts", len(cuts))
			}
			return nil
		})
	}
	awaitCuts(1)
	writes()
	awaitCuts(3) // One may have been under way, and the last may be half written.
}

// pendingGift is a transfer that has left its home, and could not be delivered.
type pendingGift struct{ home, away string }

func (g pendingGift) request() string {
	return fmt.Sprintf("TRANSFER %s pending NOWAIT 4 GIVE %[1]swallet %swallet 7", g.home, g.away)
}

// leavePending kills every member of one chain, and sends a gift there.
func leavePending(t *testing.T, binary string, c *cluster.Cluster) pendingGift {
	t.Helper()
	g := pendingGift{home: "{giver}"}
	for n := 0; g.away == "" || c.ChainOf(g.away) == c.ChainOf(g.home); n++ {
		g.away = player(n)
	}
	var home, away []string
	eventually(t, func(context.Context) error {
		chains := statusBy(t, binary, c).Chains
		home, away = chains[c.ChainOf(g.home)].Members, chains[c.ChainOf(g.away)].Members
		if slices.ContainsFunc(home, func(name string) bool { return slices.Contains(away, name) }) {
			return fmt.Errorf("the chains are on %v and %v", home, away)
		}
		return nil
	})
	for _, name := range away {
		c.Process(name).Pause()
	}
	for _, name := range away {
		c.Process(name).Kill()
	}
	conn := redisAt(t, c.Process(home[0]))
	awaitAnswer(t, conn, "[10]", "TXN "+g.home+" savings 3 INCRBY "+g.home+"wallet 10")
	awaitAnswer(t, conn, "PENDING", g.request())
	return g
}

func (g pendingGift) expectDone(t *testing.T, c *cluster.Cluster) {
	t.Helper()
	conn := plain(t, c)
	awaitAnswer(t, conn, "DONE", "OUTCOME "+g.home+" pending")
	awaitAnswer(t, conn, "DONE", g.request())
	awaitAnswer(t, conn, "3", "GET "+g.home+"wallet")
	awaitAnswer(t, conn, "7", "GET "+g.away+"wallet")
}

// The last release's own load generator runs beside this one's client, and neither may lose or repeat a write (U1 to U3).
//
//ci:cores 6
func TestRollFromTheLastRelease(t *testing.T) {
	t.Parallel()
	old, this := clustertest.ReleaseBinary(t, lastRelease), clustertest.Binary(t)
	// With that retention the heads log their running time every few seconds (F4), so the last release meets such entries.
	c := clustertest.StartRelease(t, lastRelease, cluster.Config{Settings: view.Settings{Chains: 2, RequestRetention: 2 * time.Minute}})
	k := &keepsake{t: t, conn: plain(t, c), lasting: true, allKinds: true}
	k.add("before")
	ledger, finishBench := newLedger(t, c), startBenchOf(t, old, c)
	step := func(name string, events func()) {
		feeds := feedsOf(t, c)
		t.Logf("%s: the slowest write took %v", name, ledger.during(events))
		k.add(name)
		ledger.check()
		k.expectIn(t, c)
		expectFeedsBegin(t, c, feeds)
		picket(t, c, "verify")
	}
	install := func(binary string, processes ...*cluster.Process) {
		for i, p := range processes {
			if i%3 == 2 { // The other release then replays what this one has logged.
				p.Kill()
			} else {
				must(t, p.Stop())
			}
			p.Argv[0] = binary
			must(t, p.Start())
			awaitWell(t, old, c)
		}
	}
	step("halfway", func() { install(this, slices.Concat(c.Managers()[:2], c.Nodes()[:3])...) })
	step("forward", func() { install(this, slices.Concat(c.Managers()[2:], c.Nodes()[3:])...) })
	expectFormat(t, c, format.Known.Oldest)
	step("back", func() { install(old, c.Processes()...) })
	step("again", func() { install(this, slices.Concat(c.Nodes(), c.Managers())...) })
	if result := finishBench(); !result.Ledger.Correct || result.Writes.Count == result.Writes.Failed {
		t.Errorf("the last release's ledger is %+v, after %+v", result.Ledger, result.Writes)
	}
	step("upgraded", func() { picket(t, c, "upgrade") })
	expectFormat(t, c, format.Known.Newest)
	for _, p := range []*cluster.Process{c.Nodes()[0], c.Managers()[0]} {
		must(t, p.Stop())
		expectRefusalOf(t, old, "this release is too old", p.Argv[1:]...)
		install(this, p)
	}
}

func startBenchOf(t *testing.T, binary string, c *cluster.Cluster) (finish func() workload.Result) {
	bench := exec.CommandContext(t.Context(), binary, "bench", "--json", "--addr", strings.Join(c.NodeAddrs(), ","), "--unmetered",
		"--players=200", "--save-bytes=2000", "--rate=1000", "--reads-per-write=4", "--warmup=0s", "--duration=0")
	var report strings.Builder
	bench.Stdout = &report
	timeline, err := bench.StderrPipe()
	must(t, err)
	must(t, bench.Start())
	awaitTraffic(bufio.NewReader(timeline))
	go io.Copy(io.Discard, timeline)
	return func() (result workload.Result) {
		must(t, bench.Process.Signal(os.Interrupt))
		if err := bench.Wait(); err != nil {
			t.Fatalf("picket bench: %v\n%s", err, &report)
		}
		must(t, json.Unmarshal([]byte(report.String()), &result))
		return result
	}
}

func expectRefusalOf(t *testing.T, binary, saying string, args ...string) {
	t.Helper()
	ctx := clustertest.Context(t)
	out, err := exec.CommandContext(ctx, binary, args...).CombinedOutput()
	if err == nil || ctx.Err() != nil || !strings.Contains(string(out), saying) {
		t.Fatalf("%s %s: %v, want an error saying %q:\n%s", binary, args[0], err, saying, out)
	}
}

// This goes on by way of the last release, and testDataOf by stopping everything (U4).
//
//ci:long
func TestAnOlderClusterIsToldTheStepToTake(t *testing.T) {
	t.Parallel()
	const step = "start them all on the newer release"
	const byWayOf = "run `picket upgrade` on release " + lastRelease
	older, last, this := clustertest.ReleaseBinary(t, releaseOfFormat9), clustertest.ReleaseBinary(t, lastRelease), clustertest.Binary(t)
	c := clustertest.StartRelease(t, releaseOfFormat9, cluster.Config{Managers: 1, Settings: view.Settings{Chains: 2, Replicas: 3}})
	k := &keepsake{t: t, conn: plain(t, c)}
	k.add("old")
	node := c.Nodes()[0]

	must(t, node.Stop())
	expectRefusalOf(t, this, step, node.Argv[1:]...)
	expectRefusalOf(t, this, byWayOf, "status", "--managers", managers(c))
	eldest := clustertest.StartRelease(t, releaseOfFormat8, cluster.Config{Managers: 1, Settings: view.Settings{Chains: 1, Replicas: 1}})
	expectRefusalOf(t, this, byWayOf, "status", "--managers", managers(eldest)) // Its own refusal names no step.
	eldest.KillAll()

	restartOn(t, c, last)
	must(t, node.Stop())
	expectRefusalOf(t, this, byWayOf, node.Argv[1:]...)
	must(t, node.Start())
	awaitWell(t, last, c)
	run(t, last, "upgrade", "--managers", managers(c))
	for _, p := range c.Processes() {
		must(t, p.Stop())
		p.Argv[0] = this
		must(t, p.Start())
		awaitWell(t, this, c)
	}
	k.expectIn(t, c)

	must(t, node.Stop())
	expectRefusalOf(t, older, step, slices.Concat(node.Argv[1:], []string{"--dir", t.TempDir()})...)
}
