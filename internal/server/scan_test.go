package server

import "testing"

func TestAMasterScansWhatAClientMayTakeItToHead(t *testing.T) {
	c := newCluster(t, Options{})
	c.connect("a").send("SET b 1").want("+OK")
	c.connect("b").send("KEYS *").want("*0")
	c.connect("d").send("KEYS *").want("*0")

	// The client's map may be newer than that of a node which cannot ask a manager.
	c.nodes["b"].unled.Store(true)
	c.connect("b").send("KEYS *", "DBSIZE").want("*1 $1 b", ":0")

	// Or it may be older, and name a node that no longer holds the chain.
	c.nodes["d"].Map().Chains[0].FormerHeads = []string{"d"}
	c.connect("d").send("KEYS *", "DBSIZE").want("*1 $1 b", ":0")
}
