package server

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

const diskDelay = time.Millisecond

// coldPipeline gives keys of many slots a value each, slows the disk, and returns their reads and replies.
// They must fit one batch: the fake clock stands still while a goroutine waits for a mutex.
func coldPipeline(c *cluster, keys int) (reads, replies []string) {
	client := c.connect("a")
	for i := range keys {
		client.send(fmt.Sprintf("SET k%d %03d", i, i)).want("+OK")
		reads, replies = append(reads, fmt.Sprintf("GET k%d", i)), append(replies, fmt.Sprintf("$3 %03d", i))
	}
	for _, chain := range c.chains {
		chain.diskDelay.Store(int64(diskDelay))
	}
	return reads, replies
}

func TestSlowReadsOverlap(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		reads, replies := coldPipeline(c, 80)
		start := time.Now()
		c.connect("a").send(reads...).want(replies...)
		if took := time.Since(start); took > 25*diskDelay {
			t.Errorf("80 reads took %v of the fake clock", took)
		}
	})
}

func TestSlowReadKeepsItsPlaceAmongWrites(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		reads, replies := coldPipeline(c, 40)
		c.connect("a").send(append(reads, "GET b", "INCR b", "GET b", "INCR b")...).
			want(append(replies, "$-1", ":1", "$1 1", ":2")...)
	})
}

func TestSlowReadIsNotAnsweredWithoutALease(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		reads, replies := coldPipeline(c, 20)
		client := c.connect("a").send(append(reads, "GET b")...)
		time.Sleep((1+slowChecks)*readsPerCheck*diskDelay + diskDelay/2) // The readers are at the disk.
		c.chains[0].unconfirm.Store(1 << 30)
		client.want(replies[:16]...)
		for range 4 {
			client.reply()
		}
		client.want("-TRYAGAIN...")
	})
}

func TestReadsThatTurnSlowGiveBackTheirTurn(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		time.Sleep(time.Second) // A streak takes the time 0 for none.
		c.chains[1].diskDelay.Store(int64(diskDelay))
		reads := append(slices.Repeat([]string{"GET b"}, 12), slices.Repeat([]string{"GET a"}, 16)...)
		c.connect("a").send(reads...).want(slices.Repeat([]string{"$-1"}, len(reads))...)
		if turns := c.nodes["a"].server.turns; len(turns.free) != cap(turns.free) {
			t.Errorf("%d of %d turns are free", len(turns.free), cap(turns.free))
		}
	})
}
