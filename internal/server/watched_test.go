package server

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallow-arcade/picket/internal/server/resp"
	"github.com/tallow-arcade/picket/internal/sys/wait"
)

const watchedBytes = 1_000_000

func largeWatch() []byte {
	words := []string{"WATCH"}
	for i := range watchedBytes / 1000 {
		words = append(words, fmt.Sprintf("{b}%0997d", i))
	}
	return encode(words...)
}

func TestWatchedKeysStayClaimedWhileTheirClientBlocks(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		server := c.nodes["a"].server
		budget := server.shared.Budget
		free := func() int { return budget.Requests.Free() + budget.Transactions.Free() }
		all := free()
		woken := c.connect("a").pour(largeWatch(), encode("XREAD", "BLOCK", "0", "STREAMS", "{b}gifts", "$"), encode("UNWATCH")).want("+OK")
		waiting := c.connect("a").pour(largeWatch()).want("+OK").send("XREAD BLOCK 0 STREAMS {b}quiet $")
		if time.Sleep(2 * resp.StallLimit); all-free() < 2*watchedBytes || server.Stats().Stalled != 0 {
			t.Fatalf("%d bytes are claimed, and %d clients were cut off", all-free(), server.Stats().Stalled)
		}
		c.connect("a").send("XADD {b}gifts 1-1 a b").want("$3 1-1")
		woken.want("*1...", "+OK")

		budget.Unread.Used.Add(1 << 30)
		time.Sleep(2 * resp.StallLimitWhenShort)
		budget.Unread.Used.Add(-1 << 30)
		waiting.want("EOF")
		woken.send("PING").want("+PONG")
		c.wantNothingHeld()
	})
}

func TestWatchedKeysStayClaimedWhileTheyWaitForATransactionsMemory(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		budget := c.nodes["a"].server.shared.Budget
		var others []*wait.Claim
		for _, part := range []*wait.Semaphore{budget.Transactions, budget.Overdraft} {
			others = append(others, part.NewClaim(nil))
			others[len(others)-1].Take(part.Free())
		}
		all := budget.Requests.Free()
		client := c.connect("a").pour(largeWatch()).want("+OK")
		if synctest.Wait(); all-budget.Requests.Free() < watchedBytes {
			t.Errorf("%d bytes are claimed", all-budget.Requests.Free())
		}
		for _, claim := range others {
			claim.Release()
		}
		if synctest.Wait(); budget.Requests.Free() != all {
			t.Error("the keys are claimed twice")
		}
		client.send("MULTI", "INCR b", "EXEC").want("+OK", "+QUEUED", "*1 :1")
		c.wantNothingHeld()
	})
}
