package test

import (
	"bytes"
	"context"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/control"
)

// noise returns letters that depend only on the seed.
func noise(seed, size int) string {
	random, letters := rand.New(rand.NewPCG(uint64(seed), 0)), make([]byte, size)
	for i := range letters {
		letters[i] = byte('a' + random.IntN(26))
	}
	return string(letters)
}

// spoil flips a bit in each copy of a value in the node's files of one kind, of which there must be one. The node may be running.
func spoil(t *testing.T, node *cluster.Process, extension, value string) {
	t.Helper()
	eventually(t, func(context.Context) error {
		missing := fmt.Errorf("no %s file of %s has the value", extension, node.Name)
		must(t, filepath.WalkDir(filepath.Join(node.Dir, "data"), func(path string, _ fs.DirEntry, err error) error {
			if err != nil || filepath.Ext(path) != extension || filepath.Base(filepath.Dir(path)) == "feed" {
				return nil
			}
			data, _ := os.ReadFile(path)
			if at := bytes.Index(data, []byte(value)); at >= 0 {
				f, err := os.OpenFile(path, os.O_WRONLY, 0)
				must(t, err)
				defer f.Close()
				_, err = f.WriteAt([]byte{data[at] ^ 1}, int64(at))
				missing = err
			}
			return nil
		}))
		return missing
	})
}

func setAll(t *testing.T, c *cluster.Cluster, values map[string]string) {
	conn := redis.NewClusterClient(&redis.ClusterOptions{Addrs: c.NodeAddrs(), TLSConfig: c.Access().TLS, Password: c.Access().Password})
	defer conn.Close()
	for key, value := range values {
		eventually(t, func(ctx context.Context) error { return conn.Set(ctx, key, value, 0).Err() })
	}
}

func expectMended(t *testing.T, c *cluster.Cluster, values map[string]string) {
	t.Helper()
	awaitWhole(t, c)
	for key, value := range values {
		expectOnEveryReplica(t, c, key, value)
	}
	picket(t, c, "verify")
	for _, node := range c.Nodes() {
		if _, err := os.Stat(filepath.Join(node.Dir, "damaged")); err == nil {
			t.Errorf("%s has set its data aside", node.Name)
		}
	}
}

// restartNodes stops all at one moment, calls meanwhile, and starts them again.
func restartNodes(t *testing.T, c *cluster.Cluster, stop func(*cluster.Process), meanwhile func()) {
	for _, node := range c.Nodes() {
		node.Pause()
	}
	for _, node := range c.Nodes() {
		stop(node)
	}
	meanwhile()
	must(t, c.StartAll())
}

// flushAndStop leaves all of a node's data in its tables and blob files.
func flushAndStop(node *cluster.Process) {
	node.Resume()
	node.Interrupt()
}

// TestOneBadBitOnEachNode spoils a different value of one chain on each of five nodes, so that none has a whole copy.
//
//ci:long
func TestOneBadBitOnEachNode(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Config{})
	awaitWhole(t, c)
	values := map[string]string{}
	// write sets one value for each node, with enough between them to fill some blocks of a table.
	write := func(name string, size int) (spoilEach func(extension string)) {
		batch, victims := map[string]string{}, map[*cluster.Process]string{}
		for _, node := range c.Nodes() {
			for range 1 + 16000/size {
				key := fmt.Sprint("{p:1}:", name, len(batch))
				batch[key] = noise(len(values), size)
				values[key], victims[node] = batch[key], batch[key]
			}
		}
		setAll(t, c, batch)
		return func(extension string) {
			for node, value := range victims {
				spoil(t, node, extension, value)
			}
		}
	}
	views := func() (sum uint64) {
		for _, chain := range await(t, c, "every chain is whole", (*control.Status).Whole).Chains {
			sum += uint64(chain.View)
		}
		return sum
	}

	t.Log("in saves, which are then read, with no change of view")
	before := views()
	write("read", 300_000)(".blob")
	expectMended(t, c, values)
	if after := views(); after != before {
		t.Errorf("the views' numbers went from %d to %d in all", before, after)
	}

	t.Log("in saves, which only verify reads")
	write("verified", 300_000)(".blob")
	picket(t, c, "verify")

	t.Log("in log entries that were overwritten, and in those that nothing else has")
	spoilOverwritten := write("overwritten", 900)
	restartNodes(t, c, flushAndStop, func() {})
	write("overwritten", 900)
	spoilLogged := write("logged", 900)
	write("last", 300_000)
	restartNodes(t, c, (*cluster.Process).Kill, func() { spoilOverwritten(".log"); spoilLogged(".log") })
	expectMended(t, c, values)

	t.Log("in tables")
	spoilTables := write("table", 900)
	restartNodes(t, c, flushAndStop, func() { spoilTables(".sst") })
	expectMended(t, c, values)

	t.Log("in saves, which only a new replica reads")
	write("copied", 300_000)(".blob")
	old := c.Nodes()
	must(t, old[0].Wipe())
	awaitRemoval(t, c, old[0])
	_, err := c.AddNode()
	must(t, err)
	awaitWhole(t, c)
	for _, node := range old {
		must(t, node.Wipe())
	}
	declareLost(t, c, old...)
	await(t, c, "the new replica carries every chain alone", carriedByOne)
	for key, value := range values {
		expectOnEveryReplica(t, c, key, value)
	}
}

func TestAValueWithNoGoodCopyCostsOnlyItself(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Config{})
	awaitWhole(t, c)
	const lost = "{p:1}:lost"
	values := map[string]string{lost: noise(1, 300_000), "{p:1}:save": noise(2, 300_000), "{p:1}:coins": "7"}
	setAll(t, c, values)
	for _, node := range c.Nodes() {
		spoil(t, node, ".log", values[lost])
		spoil(t, node, ".blob", values[lost])
	}
	conn := direct(c, c.Nodes()[0])
	defer conn.Close()
	if got, err := conn.Get(t.Context(), lost).Result(); err == nil || !strings.HasPrefix(err.Error(), "UNAVAILABLE") {
		t.Fatalf("got %d bytes, and %v", len(got), err)
	}
	await(t, c, "the status says so", func(s *control.Status) bool {
		return slices.ContainsFunc(s.Problems, func(p control.Problem) bool { return strings.Contains(p.What, "has damaged data") })
	})
	expectOnEveryReplica(t, c, "{p:1}:save", values["{p:1}:save"])

	values[lost] = "written anew"
	setAll(t, c, values)
	await(t, c, "nothing is wrong", func(s *control.Status) bool { return len(s.Problems) == 0 })
	expectMended(t, c, values)
}

// No client reads the values, and in the end only one node has them.
//
//ci:long
func TestAScrubMendsColdData(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Config{TLS: true, Prepare: func(p *cluster.Process) {
		if p.Role == cluster.Node {
			p.Argv = append(p.Argv, "--scrub-every=2s")
		}
	}})
	awaitWhole(t, c)
	values, survivor := map[string]string{"{p:1}:save": noise(1, 300_000)}, c.Nodes()[0]
	setAll(t, c, values)
	spoil(t, survivor, ".blob", values["{p:1}:save"])
	eventually(t, func(context.Context) error {
		if !strings.Contains(survivor.LogTail(100), "mended a chain") {
			return fmt.Errorf("%s has mended nothing", survivor.Name)
		}
		return nil
	})
	for _, node := range c.Nodes()[1:] {
		must(t, node.Wipe())
	}
	declareLost(t, c, c.Nodes()[1:]...)
	await(t, c, "one node carries every chain alone", carriedByOne)
	expectOnEveryReplica(t, c, "{p:1}:save", values["{p:1}:save"])
}

func carriedByOne(s *control.Status) bool {
	return s.Writable() && !slices.ContainsFunc(s.Chains, func(c control.ChainStatus) bool { return len(c.Members) > 1 })
}

// A node reads each chain's tenure as it starts, before any replica could mend it.
func TestANodeStartsOnADamagedTenure(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Config{Managers: 1, Nodes: 2, Settings: view.Settings{Chains: 1, Replicas: 2}})
	awaitWhole(t, c)
	reshape(t, c, "settings --chains=2")
	values := map[string]string{player(1): "sword"}
	setAll(t, c, values)
	node := c.Nodes()[0]
	must(t, node.Interrupt())
	spoil(t, node, ".sst", `"settled"`)
	must(t, node.Start())
	expectMended(t, c, values)
}
