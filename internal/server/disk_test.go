package server

import (
	"fmt"
	"testing"
	"time"

	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/protocol/chain"
)

const diskDelay = time.Millisecond

// coldPipeline gives keys of many slots a value each, slows the disk, and returns their reads and replies.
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
		if took := time.Since(start); took > 5*diskDelay {
			t.Errorf("80 reads took %v of the fake clock", took)
		}
	})
}

func TestAColdMemberSendsItsMissesToAWarmOneThatAnswers(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		reads, replies := coldPipeline(c, 40)
		for _, chain := range c.chains {
			chain.setMembers("a", "b", "c")
			chain.warmMates.Store("a", "b")
		}
		c.tell("a", "b", "c")
		client, cold := c.connect("a"), c.nodes["a"].server
		client.send(reads...).want(replies...)
		if fromDisk := cold.Stats().FromDisk; fromDisk != 0 {
			t.Errorf("the cold member read %d keys from its disk", fromDisk)
		}

		c.nodes["b"].cut(true)
		client.send(reads...).want(replies...)
		before := cold.Stats().FromDisk
		client.send(reads...).want(replies...)
		if fromDisk := cold.Stats().FromDisk - before; fromDisk != 40 {
			t.Errorf("with the warm member gone, the cold one served %d reads of 40", fromDisk)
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

func TestAReadThatMeetsDamageWaitsForItToBeMended(t *testing.T) { // D1
	eachRoute(t, func(t *testing.T, c *cluster, node string) {
		client := c.connect(node).send("SET b 1").want("+OK")
		c.chains[0].damaged.Store(true)
		time.AfterFunc(300*time.Millisecond, func() { c.chains[0].damaged.Store(false) })
		client.send("GET b", "GET b").want("$1 1", "$1 1")

		c.chains[0].damaged.Store(true)
		start := time.Now()
		client.send("GET b", "GET b").want("-"+chain.ErrDamaged.Error(), "-"+chain.ErrDamaged.Error())
		if took := time.Since(start); took > 1500*time.Millisecond {
			t.Errorf("the errors came after %v of the fake clock", took)
		}
	})
}

func TestSlowReadIsNotAnsweredWithoutALease(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		reads, replies := coldPipeline(c, 20)
		client := c.connect("a").send(append(reads, "GET b")...)
		time.Sleep(diskDelay / 2) // The readers are at the disk.
		c.chains[0].unconfirm.Store(1 << 30)
		for i, read := range reads {
			if slot := view.SlotOf([]byte(read[len("GET "):])); view.EvenChain(slot, len(c.chains)) == 0 {
				replies[i] = "-UNAVAILABLE..."
			}
		}
		client.want(replies...)
		client.want("-UNAVAILABLE...")
	})
}

// The head runs its writes one at a time, so one that waited for the disk there would hold up the others.
func TestWritesFetchTheirKeysSideBySideAndKeepTheirOrder(t *testing.T) {
	eachRoute(t, func(t *testing.T, c *cluster, node string) {
		f := c.chains[0]
		f.evicted.Store("cold", 100*diskDelay)
		f.evicted.Store("colder", 200*diskDelay)
		began := time.Now()
		slow := c.connect(node).send("MSET {b}colder 1 b 10", "INCR b", "MSET {b}cold 1 b 20", "INCR b", "GET b")
		f.wantWaiting(t, 0, 0)
		c.connect(node).send("INCR b").want(":1")
		if took := time.Since(began); took > 0 {
			t.Errorf("another client's write took %v", took)
		}
		slow.want("+OK", ":11", "+OK", ":21", "$2 21")
		if took := time.Since(began); took != 200*diskDelay {
			t.Errorf("the writes took %v", took)
		}
	})
}

func TestAWriteWhoseDiskHangsHasNoEffect(t *testing.T) {
	eachRoute(t, func(t *testing.T, c *cluster, node string) {
		c.chains[0].evicted.Store("cold", 10*time.Second)
		client := c.connect(node).send("INCR {b}cold").want("-UNAVAILABLE...")
		time.Sleep(time.Minute)
		client.send("GET {b}cold").want("$-1")
	})
}
