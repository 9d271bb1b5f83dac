package server

import (
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestTheSlowLogSaysWhereARequestsTimeWent(t *testing.T) {
	for _, test := range []struct{ node, request, remark string }{
		{"a", "TXN {b} order-1 2 INCR {b}", `(id="order-1" user=default queued=0.0ms head=0.0ms commit=200.0ms waited-for=c)`},
		{"d", "TXN {b} order-1 2 INCR {b}", `(id="order-1" user=default queued=0.0ms forwarded=200.0ms via=a waited-for=c)`},
		{"a", "TXN {b} order-of-{b} 2 INCR {b}", `(user=default queued=0.0ms head=0.0ms commit=200.0ms waited-for=c)`},
		{"b", "GET b", `(user=default queued=0.0ms read=200.0ms waited-for=c)`},
	} {
		synctest.Test(t, func(t *testing.T) {
			var asked atomic.Int64
			c := newCluster(t, Options{LatePeer: func(within time.Duration) string { asked.Store(int64(within)); return "c" }})
			c.dirty(t)
			client := c.connect(test.node).send(test.request)
			time.Sleep(200 * time.Millisecond)
			c.chains[0].commit()
			client.reply()
			if log := client.send("SLOWLOG GET").reply(); !strings.Contains(log, test.remark) || !strings.Contains(log, " *6 ") {
				t.Errorf("after %s at %s, the slow log is %s", test.request, test.node, log)
			}
			if asked := time.Duration(asked.Load()); asked != 200*time.Millisecond {
				t.Errorf("it asked who was late within %v", asked)
			}
		})
	}
}
