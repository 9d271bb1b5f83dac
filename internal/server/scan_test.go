package server

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/tallow-arcade/picket/internal/view"
)

func TestAMasterScansWhatAClientMayTakeItToHead(t *testing.T) {
	c := newCluster(t, Options{})
	c.connect("a").send("SET b 1").want("+OK")
	c.connect("b").send("KEYS *").want("*0")
	c.connect("d").send("KEYS *").want("*0")

	// The client's map may be newer than that of a node which cannot ask a manager.
	c.nodes["b"].unled.Store(true)
	c.connect("b").send("KEYS *", "DBSIZE").want("*1 $1 b", ":0")

	// Or it may be older, and name a node that no longer holds the chain.
	c.nodes["d"].Map().Chain(0).FormerHeads = []string{"d"}
	c.connect("d").send("KEYS *", "DBSIZE").want("*1 $1 b", ":0")

	// After a rebuild, nobody knows which node that is.
	c.nodes["d"].Map().Chain(0).FormerHeads = []string{view.AnyNode}
	c.connect("d").send("KEYS *", "DBSIZE").want("*1 $1 b", ":0")
}

// After a restart of everything, a node doubts the addresses of those that have not reported (I8).
func TestATourMissesNoChainWhoseHeadIsDoubted(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		c.connect("a").send("SET b 1").want("+OK")
		d := c.nodes["d"]
		d.Map().Nodes["a"] = view.NodeInfo{Name: "a"}
		c.connect("d").send("CLUSTER SLOTS", "KEYS *", "DBSIZE").want("*2 *3 :0 :8191...", "*1 $1 b", "-UNAVAILABLE...")

		c.tell("d") // A client may still be touring the masters of that map.
		time.Sleep(view.HeadsKept - time.Minute)
		for range 3 {
			c.connect("d").send("KEYS *", "DBSIZE").want("*1 $1 b", ":0")
			time.Sleep(view.ScanPause - time.Minute)
		}
		time.Sleep(2 * time.Minute)
		c.connect("d").send("KEYS *").want("*0")

		c.tell("d")
		d.Map().Nodes["a"], d.Map().Nodes["d"] = view.NodeInfo{Name: "a"}, view.NodeInfo{Name: "d"}
		c.connect("d").send("CLUSTER SLOTS").want("-CLUSTERDOWN...")
	})
}

type nodeInFolder struct {
	*fakeNode
	dir string
}

func (n nodeInFolder) Folder() string { return n.dir }

func TestAStandInCoversItsChainAfterARestart(t *testing.T) {
	dir := t.TempDir()
	simulate(t, func(t *testing.T, c *cluster) {
		d := c.nodes["d"]
		restart := func() {
			d.server.Shutdown(context.Background())
			options := d.server.Options
			options.Backend = nodeInFolder{d, dir}
			d.server = New(options)
		}
		c.connect("a").send("SET b 1").want("+OK")
		restart()
		d.Map().Nodes["a"] = view.NodeInfo{Name: "a"}
		c.connect("d").send("CLUSTER SLOTS").want("*2 *3 :0 :8191...")
		c.tell("d")
		for range 2 {
			restart()
			c.connect("d").send("KEYS *").want("*1 $1 b")
		}
		time.Sleep(view.HeadsKept + time.Minute)
		c.connect("d").send("KEYS *").want("*0")
		restart()
		c.connect("d").send("KEYS *").want("*0")
	})
}

// The tour has been to c, and is at b when a's chain passes to c. It will never come to a.
func TestNodeRedisMeetsAChainThatPassesToAMasterItHasLeft(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		c.connect("a").send("SET b 1", "SET a 1", "SET d 1", "SET e 1").want("+OK", "+OK", "+OK", "+OK")
		client := c.connect("b").send("CLIENT SETINFO LIB-NAME node-redis", "CLIENT SETINFO LIB-VER 6.4.0").want("+OK", "+OK")
		cursor, met := "0", false
		page := func() {
			reply := client.send("SCAN " + cursor + " COUNT 1").reply()
			cursor, met = strings.Fields(reply)[2], met || strings.Contains(reply, "$1 b")
		}
		if page(); cursor == "0" || met {
			t.Fatal("the first page has too much")
		}
		c.chains[0].setMembers("c", "b")
		c.tell("b", "c")
		c.nodes["b"].Map().Chain(0).FormerHeads = []string{"a"}
		for pages := 0; cursor != "0" && pages < 100; pages++ {
			page()
		}
		if !met || cursor != "0" {
			t.Errorf("at cursor %s, the scan has met the key: %v", cursor, met)
		}
	})
}
