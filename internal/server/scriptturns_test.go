package server

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestALargeReadDoesNotWaitBehindAUsersScripts(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		const takes = 100 * time.Millisecond
		reader := c.connect("c").pour(encode("SET", "a", strings.Repeat("s", 200_000))).want("+OK")
		c.chains[0].diskDelay.Store(int64(takes)) // On this clock, only a wait keeps a piece maker busy.
		var flood []*client
		for range 30 {
			flood = append(flood, c.connect("c").send(wire("EVAL_RO", "for i = 1, 1e5 do end return 1", "1", "b")))
		}
		time.Sleep(takes * 3 / 2)
		began := time.Now()
		if reader.send("GET a").want("$200000..."); time.Since(began) > 0 {
			t.Errorf("the read has waited for %v", time.Since(began))
		}
		for _, client := range flood {
			client.want(":1")
		}
	})
}

func TestScriptsOfClientsThatStallOrLeaveKeepNoTurn(t *testing.T) {
	for _, node := range []string{"c", "d"} {
		simulate(t, func(t *testing.T, c *cluster) {
			long := wire("EVAL_RO", "for i = 1, 1e5 do end return 1", "1", "b")
			large := wire("EVAL_RO", "local v = string.rep('v', 700000) return {v, v, v}", "1", "b")
			c.chains[0].diskDelay.Store(int64(10 * time.Millisecond))
			for range 5 {
				c.connect(node).send(large, long) // It never reads.
				leaver := c.connect(node).send(long, long)
				synctest.Wait()
				leaver.socket.Close()
			}
			began := time.Now()
			if c.connect(node).send(long).want(":1"); time.Since(began) > 500*time.Millisecond {
				t.Errorf("a script at %s has waited for %v", node, time.Since(began))
			}
		})
	}
}
