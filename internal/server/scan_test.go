package server

import (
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
