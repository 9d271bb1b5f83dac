package server

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestReadsOfManyKeysWaitForANodesFirstMap(t *testing.T) {
	for request, reply := range map[string]string{"SCAN 0": "*2...", "DBSIZE": ":0", "WATCH b": "+OK"} {
		simulate(t, func(t *testing.T, c *cluster) {
			first := c.nodes["a"].known.Swap(nil)
			client := c.connect("a").send(request)
			time.Sleep(100 * time.Millisecond)
			c.nodes["a"].known.Store(first)
			client.want(reply)
		})
	}
}

func TestOnlyANewNodeHasADirectClientWaitForItsMap(t *testing.T) {
	for isNew, reply := range map[bool]string{true: "$-1", false: "-UNAVAILABLE..."} {
		synctest.Test(t, func(t *testing.T) {
			c := newCluster(t, Options{IsNew: isNew})
			first := c.nodes["a"].known.Swap(nil)
			client := c.connect("a").send("PICKET DIRECT", "GET b")
			time.Sleep(100 * time.Millisecond)
			c.nodes["a"].known.Store(first)
			client.want("+OK", reply)
		})
	}
}
