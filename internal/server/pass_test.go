package server

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

// fetches returns how many reads the disks of a, b and c have served.
func (c *cluster) fetches() (counts [3]uint64) {
	for i, name := range []string{"a", "b", "c"} {
		counts[i] = c.nodes[name].server.Stats().FromDisk
	}
	return counts
}

// newcomersOfA has a head both chains, and returns reads of players who are new to every member.
func newcomersOfA(c *cluster) (reads, replies []string) {
	reads, replies = coldPipeline(c, 40)
	for _, chain := range c.chains {
		chain.setMembers("a", "b", "c")
		chain.newcomers.Store(true)
	}
	c.tell("a", "b", "c", "d")
	return reads, replies
}

func TestOnlyTheHeadFetchesANewcomer(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		reads, replies := newcomersOfA(c)
		for _, node := range []string{"a", "b", "c"} {
			c.connect(node).send(reads...).want(replies...)
		}
		if got := c.fetches(); got != [3]uint64{120, 0, 0} {
			t.Errorf("the members' disks served %v reads", got)
		}
	})
}

func TestOnlyTheHeadFetchesANewcomerFromThePageCacheAndNeedsNoDiskReader(t *testing.T) {
	const readersTake = 100 * time.Millisecond
	for node, wantPassed := range map[string]bool{"a": false, "c": true} {
		simulate(t, func(t *testing.T, c *cluster) {
			reads, replies := newcomersOfA(c)
			for _, chain := range c.chains {
				chain.inPageCache.Store(true)
				chain.diskDelay.Store(int64(readersTake))
			}
			client, began, before := c.connect(node), time.Now(), c.nodes[node].server.Stats().Forwarded
			if client.send(reads[0]).want(replies[0]); time.Since(began) >= readersTake {
				t.Errorf("asking %s took %v", node, time.Since(began))
			}
			if got, passed := c.fetches(), c.nodes[node].server.Stats().Forwarded > before; got != [3]uint64{1, 0, 0} || passed != wantPassed {
				t.Errorf("asking %s: the members' disks served %v reads, and it was passed on: %v", node, got, passed)
			}
		})
	}
}

func TestAClientThatPicksItsMemberIsServedThere(t *testing.T) {
	for _, greeting := range [][2]string{{"PICKET CLUSTER", "$0..."}, {"PICKET DIRECT", "+OK"}} {
		simulate(t, func(t *testing.T, c *cluster) {
			reads, replies := newcomersOfA(c)
			c.connect("c").send(greeting[0]).want(greeting[1]).send(reads...).want(replies...)
			if got := c.fetches(); got != [3]uint64{0, 0, 40} {
				t.Errorf("after %s, the members' disks served %v reads", greeting[0], got)
			}
		})
	}
}

func TestAPassedReadKeepsItsPlaceAmongWrites(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		newcomersOfA(c)
		client := c.connect("c")
		client.send("GET b", "GET b", "INCR b", "GET b", "INCR b").want("$-1", "$-1", ":1", "$1 1", ":2")
		client.send("GET b", "INCR b").want("$1 2", ":3")
		if got := c.fetches(); got[2] != 0 {
			t.Errorf("the members' disks served %v reads", got)
		}
	})
}

func TestAPassThatFailsIsServedAtHome(t *testing.T) {
	for name, fail := range map[string]func(*cluster){
		"down":   func(c *cluster) { c.nodes["a"].cut(true) },
		"silent": func(c *cluster) { c.nodes["a"].mute = true },
		"out of the view": func(c *cluster) {
			for _, chain := range c.chains {
				chain.setMembers("b", "c")
			}
		},
	} {
		simulate(t, func(t *testing.T, c *cluster) {
			reads, replies := newcomersOfA(c)
			fail(c)
			client := c.connect("b").send(reads...).want(replies...)
			began := time.Now()
			client.send(reads...).want(replies...)
			if got, took := c.fetches(), time.Since(began); got != [3]uint64{0, 80, 0} || took > 5*diskDelay {
				t.Errorf("with the head %s, the members' disks served %v reads, and the second half took %v", name, got, took)
			}
		})
	}
}

// lateRounds sends the reads to each node every 50 ms for 10 s, and counts the times that they took over 10 ms.
func lateRounds(c *cluster, reads, replies []string, nodes ...string) (late int) {
	for range 200 / len(nodes) {
		for _, node := range nodes {
			client, began := c.connect(node), time.Now()
			if client.send(reads...).want(replies...); time.Since(began) > 10*time.Millisecond {
				late++
			}
			time.Sleep(50 * time.Millisecond)
		}
	}
	return late
}

func TestReadsGoRoundASlowDisk(t *testing.T) {
	for _, sick := range []string{"a", "c"} {
		simulate(t, func(t *testing.T, c *cluster) {
			reads, replies := newcomersOfA(c)
			for _, chain := range c.chains {
				chain.newcomers.Store(sick == "a")
				chain.slowDisks.Store(sick, 100*time.Millisecond)
			}
			if late := lateRounds(c, reads[:8], replies[:8], slices.Compact([]string{"c", sick})...); late > 16 {
				t.Errorf("beside the slow disk of %s, %d rounds of 200 were late", sick, late)
			}
			for _, chain := range c.chains {
				chain.slowDisks.Clear()
			}
			time.Sleep(time.Minute)
			before := c.fetches()
			c.connect("c").send(reads...).want(replies...)
			if i := sick[0] - 'a'; c.fetches()[i]-before[i] != 40 {
				t.Errorf("once %s was well, the counts of reads went from %v to %v", sick, before, c.fetches())
			}
		})
	}
}

func TestDisksThatAreSlowTogetherServeEachReadOnce(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		reads, replies := newcomersOfA(c)
		for _, chain := range c.chains {
			chain.diskDelay.Store(int64(100 * time.Millisecond))
		}
		lateRounds(c, reads[:1], replies[:1], "b", "c")
		if got := c.fetches(); got[0]+got[1]+got[2] != 200 {
			t.Errorf("the members' disks served %v reads of 200", got)
		}
	})
}

func TestARareMissDoesNotQueueBehindACrowd(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		active := c.connect("a")
		for range 200 {
			active.send("GET b").want("$-1")
		}
		c.chains[0].evicted.Store("idle", time.Second)
		c.chains[0].evicted.Store("rare", diskDelay)
		var crowd []*client
		for range 40 {
			crowd = append(crowd, c.connect("a").send("GET {b}idle"))
		}
		synctest.Wait()
		began := time.Now()
		if active.send("GET {b}rare").want("$-1"); time.Since(began) > 2*diskDelay {
			t.Errorf("it took %v", time.Since(began))
		}
		for _, client := range crowd {
			client.want("$-1")
		}
	})
}
