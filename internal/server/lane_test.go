package server

import (
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/protocol/chain"
	"github.com/tallow-arcade/picket/internal/server/backend"
	"github.com/tallow-arcade/picket/internal/server/pipeline"
)

func TestWritesAndReadsOfASlotShareOneCommit(t *testing.T) {
	for _, node := range []string{"a", "b", "d"} { // the head, another member, and no member
		simulate(t, func(t *testing.T, c *cluster) {
			c.chains[0].hold()
			client := c.connect(node).send("GET a", "INCR b", "GET b", "PING", "INCR b", "GET a", "GET b")
			c.chains[0].wantWaiting(t, 4, 0)
			c.chains[0].commit()
			client.want("$-1", ":1", "$1 1", "+PONG", ":2", "$-1", "$1 2")
		})
	}
}

// dirty leaves the key "b" with the uncommitted value 1.
func (c *cluster) dirty(t *testing.T) {
	c.chains[0].hold()
	c.connect("a").send("SET b 1")
	c.chains[0].wantWaiting(t, 1, 0)
}

func TestAWriteWaitsForEarlierReadsOfItsSlotOnly(t *testing.T) {
	for _, node := range []string{"a", "b", "d"} {
		simulate(t, func(t *testing.T, c *cluster) {
			c.dirty(t)
			c.chains[1].hold()
			client := c.connect(node).send("GET b", "GET {b}clean", "MSET b 2 {b}clean 2", "GET b", "SET a 1")
			c.chains[0].wantWaiting(t, 1, 1)
			c.chains[1].wantWaiting(t, 1, 0)
			c.chains[0].commit()
			client.want("$1 1", "$-1")
			c.chains[0].wantWaiting(t, 2, 0)
			c.chains[0].commit()
			c.chains[1].commit()
			client.want("+OK", "$1 2", "+OK")
		})
	}
}

func TestRepliesDoNotWaitForAReadBehindThem(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		c.chains[0].hold()
		c.connect("a").send("SET b 1")
		c.chains[0].wantWaiting(t, 1, 0)
		began := time.Now()
		c.connect("a").send("GET a", "GET b").want("$-1")
		if waited := time.Since(began); waited > 0 {
			t.Errorf("the first reply came after %v", waited)
		}
	})
}

// farFromTail is a replica that has to ask its tail about every read.
type farFromTail struct {
	backend.Replica
	roundTrip time.Duration
}

func (farFromTail) Admit([][]byte, chain.Time) (chain.Ticket, bool) { return 0, false }

func (r farFromTail) Await(read chain.Read) {
	time.AfterFunc(r.roundTrip, func() { read.Ready(1, nil) })
}

func TestAStreamOfHotReadsDoesNotHoldRepliesBack(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		const reads, roundTrip = 2000, 500 * time.Microsecond
		a := c.nodes["a"]
		a.replicas[0] = farFromTail{a.replicas[0], roundTrip}
		client, began := c.connect("a"), time.Now()
		var sender sync.WaitGroup
		sender.Go(func() {
			for range reads {
				client.send("GET b")
				time.Sleep(roundTrip * 2 / 3)
			}
		})
		client.want("$-1")
		if waited := time.Since(began); waited > roundTrip {
			t.Errorf("the first reply came after %v", waited)
		}
		client.want(slices.Repeat([]string{"$-1"}, reads-1)...)
		sender.Wait()
	})
}

func TestACleanReadRunsAfterTheWaitingReadBeforeIt(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		c.dirty(t)
		client := c.connect("b").send("GET b", "GET {b}other")
		c.chains[0].wantWaiting(t, 1, 1)
		c.connect("a").send("MSET b 2 {b}other 2")
		c.chains[0].wantWaiting(t, 2, 1)
		c.chains[0].commit()
		client.want("$1 2", "$1 2")
	})
}

func TestAReadIsThrownAwayIfTheLeaseIsGone(t *testing.T) { // R1
	simulate(t, func(t *testing.T, c *cluster) {
		c.chains[0].hold()
		c.chains[0].unconfirm.Store(2)
		client := c.connect("b").send("GET b")
		c.chains[0].wantWaiting(t, 0, 1)
		c.connect("a").send("SET b 1")
		c.chains[0].wantWaiting(t, 1, 1)
		c.chains[0].commit()
		client.want("$1 1")
	})
}

func TestAReadBehindARefusedWriteIsServed(t *testing.T) {
	for _, node := range []string{"a", "c", "d"} {
		for _, atOnce := range []bool{false, true} {
			simulate(t, func(t *testing.T, c *cluster) {
				c.chains[0].refusal = chain.ErrNoMajority
				if atOnce {
					c.chains[0].headLostAt.Store(new(time.Now().Add(-time.Minute)))
				}
				client := c.connect(node).send("SET b 1", "GET {b}2", "GET b", "SET {b}2 2", "GET {b}3", "MGET {b}3 {b}2")
				client.want(refused, "$-1", "$-1", refused, "$-1", "*2 $-1 $-1").send("GET b", "GET {b}2").want("$-1", "$-1")
			})
		}
	}
}

func TestAStuckChainFailsItsOwnRequestsInTime(t *testing.T) {
	for _, node := range []string{"a", "b", "d"} {
		simulate(t, func(t *testing.T, c *cluster) {
			c.dirty(t)
			start := time.Now()
			client := c.connect(node).send("SET a 1", "GET b", "SET b 2", "SET f 1", "GET a")
			client.want("+OK", "-UNAVAILABLE...", "-UNAVAILABLE...", "-INDOUBT...", "$1 1")
			if waited := time.Since(start); waited > 1500*time.Millisecond {
				t.Errorf("the replies took %v", waited)
			}
			c.chains[0].commit() // The late reports must do no harm.
			client.send("GET b", "GET f").want("$1 1", "$1 1")
		})
	}
}

func TestRequestsFindTheHeadWithAStaleView(t *testing.T) { // V3
	for _, node := range []string{"a", "b", "c", "d"} {
		simulate(t, func(t *testing.T, c *cluster) {
			c.chains[0].setMembers("c", "b")
			c.tell("b")
			c.nodes["a"].cut(true)
			c.connect(node).send("GET b", "INCR b", "GET b", "INCR b").want("$-1", ":1", "$1 1", ":2")
		})
	}
}

func TestAWriteIsHeldAcrossAFailover(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		c.nodes["a"].cut(true)
		client := c.connect("d").send("INCR b", "INCR b")
		time.Sleep(time.Second)
		c.chains[0].setMembers("b", "c")
		c.tell("d")
		client.want(":1", ":2")

		c.nodes["b"].cut(true)
		client.send("INCR b").want("-UNAVAILABLE...")
	})
}

func TestAWriteWaitsForASilentHeadToBeReplaced(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		c.nodes["a"].mute = true
		c.chains[0].headLostAt.Store(new(time.Now()))
		client := c.connect("c").send("INCR b")
		time.Sleep(time.Second)
		c.chains[0].setMembers("b", "c")
		c.tell("c")
		c.chains[0].headLostAt.Store(nil)
		client.want(":1")
	})
}

func TestAHeadThatIsLongGoneHoldsUpNoOtherChain(t *testing.T) {
	for _, node := range []string{"c", "d"} {
		simulate(t, func(t *testing.T, c *cluster) {
			c.nodes["a"].cut(true)
			c.chains[0].headLostAt.Store(new(time.Now()))
			time.Sleep((view.Timing{}).Patience())
			began := time.Now()
			c.connect(node).send("INCR b").want("-UNAVAILABLE...")
			if waited := time.Since(began); waited > 0 {
				t.Errorf("node %s took %v to refuse", node, waited)
			}
		})
	}
}

func TestANodeThatNeverAnsweredPutsNoWriteInDoubt(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		c.nodes["a"].paused = true
		c.chains[0].setMembers("b", "c")
		c.tell("b")
		c.connect("d").send("INCR b").want(":1")
	})
}

func TestAForwardedWriteIsGivenUpOnceItsSilentHeadIsReplaced(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		const failover = 650 * time.Millisecond
		c.nodes["a"].mute = true
		began, client := time.Now(), c.connect("d").send("INCR b")
		time.Sleep(failover)
		c.chains[0].setMembers("b", "c")
		c.chains[1].setMembers("b", "c")
		c.tell("b", "c", "d")
		client.want("-INDOUBT...").send("INCR b").want(":1")
		if took := time.Since(began); took > time.Second {
			t.Errorf("a failover of %v cost %v", failover, took)
		}
	})
}

func TestAForwardedWriteWaitsNoLongerBecauseItsStuckHeadFallsSilent(t *testing.T) {
	for after := 50 * time.Millisecond; after < (view.Timing{}).Patience(); after += 120 * time.Millisecond {
		simulate(t, func(t *testing.T, c *cluster) {
			c.chains[0].hold()
			began, client := time.Now(), c.connect("d").send("INCR b", "INCR b")
			time.AfterFunc(after, func() { c.nodes["a"].gagged.Store(true) })
			if client.want("-INDOUBT...", "-INDOUBT..."); time.Since(began) > 1500*time.Millisecond {
				t.Errorf("with a head that fell silent after %v, they took %v", after, time.Since(began))
			}
		})
	}
}

func TestAShortSilenceFailsNoWriteOfAQueueThatMoves(t *testing.T) { // W7
	simulate(t, func(t *testing.T, c *cluster) {
		c.chains[0].hold()
		c.chains[0].moving.Store(true)
		client := c.connect("d").send("INCR b")
		for _, gagged := range []bool{false, false, true, false} {
			c.nodes["a"].gagged.Store(gagged)
			time.Sleep(time.Second)
		}
		c.chains[0].commit()
		client.want(":1")
	})
}

func TestADetourEndsWhenItLeadsNowhere(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		// The head is b, but b turns a write away once, and c still believes in a.
		c.chains[0].setMembers("b", "c")
		c.tell("b")
		c.nodes["a"].mute = true
		c.nodes["b"].replicas[0] = &overtaken{Replica: c.nodes["b"].replicas[0]}
		client := c.connect("b").send("INCR b")
		time.Sleep(time.Second)
		client.send("INCR b") // It keeps the lane alive.
		time.Sleep((view.Timing{}).AnswerWithin() - time.Second)
		client.send("INCR b").want("-INDOUBT...", "-INDOUBT...", ":1")
	})
}

// overtaken is a replica that becomes the head just after it has turned one write away.
type overtaken struct {
	backend.Replica
	done bool
}

func (o *overtaken) Write(write chain.Write) {
	if o.done {
		o.Replica.Write(write)
	} else {
		o.done = true
		write.Done(chain.ErrElsewhere)
	}
}

func TestNoWritePassesOneThatIsTurnedAway(t *testing.T) {
	for _, node := range []string{"a", "d"} {
		simulate(t, func(t *testing.T, c *cluster) {
			c.nodes["a"].replicas[0] = &overtaken{Replica: c.nodes["a"].replicas[0]}
			c.connect(node).send("APPEND b 1", "APPEND b 2").want(":1", ":2").send("GET b").want("$2 12")
		})
	}
}

func TestNoForwardedWritePassesOneThatIsRefusedWhileItIsOnItsWay(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		f, client, slow := c.chains[0], c.connect("d"), &c.nodes["a"].slow
		client.send("SET b 0").want("+OK")
		f.locked(func() { f.refusal = chain.ErrNoMajority })
		slow.Store(true)
		client.send("SET b 1")
		synctest.Wait()
		f.locked(func() { f.refusal = nil })
		client.send("SET b 2", "GET {b}other").want("-UNAVAILABLE...", "-UNAVAILABLE...", "$-1")
		client.send("GET b").want("$1 0").send("SET b 1", "SET b 2", "GET b").want("+OK", "+OK", "$1 2")
	})
}

// Had the second run, the first would come after it.
func TestAWriteThatIsTurnedAwayIsRefusedIfTheNextIsInDoubt(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		client, a := c.connect("d").send("SET b 0").want("+OK"), c.nodes["a"]
		c.chains[0].setMembers("b", "c")
		c.tell("a", "b", "c")
		a.slow.Store(true)
		client.send("APPEND b 1")
		synctest.Wait()
		a.gagged.Store(true)
		client.send("APPEND b 2", "GET b")
		time.Sleep(2 * slowBy)
		a.cut(true)
		client.want(refused, "-INDOUBT...", "$1 0").send("APPEND b 3").want(":2")
	})
}

func TestAForwardedWriteThatWasSentIsInDoubt(t *testing.T) { // W4
	simulate(t, func(t *testing.T, c *cluster) {
		c.chains[0].hold()
		client := c.connect("d").send("INCR b")
		c.chains[0].wantWaiting(t, 1, 0)
		c.nodes["a"].cut(false)
		client.want("-INDOUBT...")
		c.chains[0].wantWaiting(t, 1, 0)
	})
}

func TestADirectFeedNeedsItsOwnReplica(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		c.nodes["a"].replicas[0] = nil
		c.nodes["a"].Map().Settings.Chains = len(c.chains)
		c.connect("a").send("PICKET DIRECT", "PICKET FEED 0 NEWEST").want("+OK", "-UNAVAILABLE...")
		if c.nodes["a"].openLinks() > 0 {
			t.Error("it has asked another member")
		}
	})
}

// dropped is a replica that its node gives up amid a read.
type dropped struct {
	backend.Replica
	node *fakeNode
}

func (d dropped) State(keys ...[]byte) kv.Reading {
	d.node.replicas[0] = nil
	return d.Replica.State(keys...)
}

func TestTheFeedOfAReplicaThatIsDroppedMeanwhileIsRefused(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		a := c.nodes["a"]
		a.replicas[0], a.Map().Settings.Chains = dropped{a.replicas[0], a}, len(c.chains)
		c.connect("a").send("PICKET DIRECT", "PICKET FEED 0 NEWEST").want("+OK", "-UNAVAILABLE...")
	})
}

// blocked is a replica whose chain has been waiting for its tail for some time.
type blocked struct{ backend.Replica }

func (blocked) Admit([][]byte, chain.Time) (chain.Ticket, bool) { return 0, false }
func (blocked) Await(read chain.Read)                           { read.Ready(0, chain.ErrMemberMissing) }
func (blocked) FailingOver() bool                               { return true }

// A connection's pages run in turn, so whole chains would wait behind each.
func TestTheFeedOfABlockedChainIsRefusedAtOnce(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		c.nodes["a"].Map().Settings.Chains = len(c.chains)
		c.nodes["a"].replicas[0], c.nodes["b"].replicas[0], c.nodes["c"].paused = blocked{}, blocked{}, true
		client := c.connect("a").send("PICKET FEED 0 NEWEST").want("-UNAVAILABLE...") // This one finds c silent.
		began := time.Now()
		if client.send("PICKET FEED 0 NEWEST").want("-UNAVAILABLE..."); time.Since(began) > 0 {
			t.Errorf("it took %v", time.Since(began))
		}
	})
}

func TestLinksCloseWhenSilentOrIdle(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		const linkSilence, linkIdle = 2 * time.Second, 30 * time.Second
		open := c.nodes["d"].openLinks
		c.nodes["a"].mute = true
		client := c.connect("d").send("SET a 1", "SET b 1").want("+OK", "-INDOUBT...")
		if time.Sleep(2 * linkSilence); open() != 1 {
			t.Errorf("%d links are open, want only the one that works", open())
		}
		if time.Sleep(linkIdle); open() != 0 {
			t.Error("an idle link is still open")
		}
		client.send("SET a 2").want("+OK")
	})
}

func TestForwardingKeepsEachClientsProtocol(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		c.connect("d").send("HSET b f v", "HGETALL b", "HELLO 3", "HGETALL b", "GET a").
			want(":1", "*2 $1 f $1 v", "%7...", "%1 $1 f $1 v", "_")
	})
}

func TestDirectNeverForwards(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		moved := "-MOVED 3300 a:7000"
		c.connect("b").send("PICKET DIRECT", "SET b 1", "GET b").want("+OK", moved, "$-1")
		c.connect("d").send("PICKET DIRECT", "SET b 1", "GET b").want("+OK", moved, moved)
		// Having asked for the map does not make one MOVED spread to the requests after it.
		follower := c.connect("b").send("PICKET DIRECT", "CLUSTER SLOTS").want("+OK", "*2...")
		for range 3 {
			follower.send("SET b 1").want(moved)
			follower.send("GET b").want("$-1")
		}
		c.chains[0].setMembers("b", "c")
		c.connect("a").send("PICKET DIRECT", "SET b 1", "GET b").want("+OK", "-UNAVAILABLE...", "-UNAVAILABLE...")
	})
}

func TestAReadGivesWayOnlyInAFailoverAndOnlyToManyOthers(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		c.dirty(t)
		alone := c.connect("b").send("GET b")
		busy := c.connect("b").send("GET b").send(slices.Repeat([]string{"ECHO " + strings.Repeat("x", 1<<10)}, 64)...)
		time.Sleep(5*pipeline.ReadHoldUp + pipeline.ReadHoldUp/2)
		c.chains[0].failingOver.Store(true)
		began := time.Now()
		busy.want("-UNAVAILABLE the key was being written when its chain lost a member", "$1024...")
		if waited := time.Since(began); waited == 0 || waited > pipeline.ReadHoldUp {
			t.Errorf("it gave way %v after the failover began", waited)
		}
		c.chains[0].commit()
		alone.want("$1 1")
	})
}

func TestAReadWaitsOutAFailoverWhileAManagerLeads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, Options{Led: func() bool { return true }})
		c.dirty(t)
		c.chains[0].failingOver.Store(true)
		busy := c.connect("b").send("GET b").send(slices.Repeat([]string{"ECHO " + strings.Repeat("x", 1<<10)}, 64)...)
		time.Sleep(time.Second)
		c.chains[0].commit()
		busy.want("$1 1", "$1024...")
	})
}

// The replies pile up after the read's lane was last looked at, and nothing more arrives to make the connection look again.
func TestAReadGivesWayToTheRestOfItsOwnBatch(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		client := c.connect("b").pour(encode("SET", "a", medium)).want("+OK")
		c.dirty(t)
		c.chains[0].failingOver.Store(true)
		client.send("GET b", "GET a").want("-UNAVAILABLE the key was being written when its chain lost a member", "$60000...")
		c.chains[0].commit()
	})
}

func TestAReadOfAChainWithNoReplicaHereHoldsUpOthers(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		c.chains[0].setMembers("d")
		c.tell("d")
		c.connect("d").send("GET b").send(slices.Repeat([]string{"ECHO " + strings.Repeat("x", 1<<10)}, 64)...).
			want("-UNAVAILABLE...", "$1024...")
	})
}

// A head replies as soon as an entry commits, which is a moment before its state shows it.
func TestAReadIsNoOlderThanTheOneThatFollowedAWriteBeforeIt(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		f := c.chains[0]
		f.hold()
		client := c.connect("a").send("SET {b}other 1")
		f.wantWaiting(t, 1, 0)
		c.connect("a").send("SET b 1")
		f.wantWaiting(t, 2, 0)
		client.send("GET b")
		f.wantWaiting(t, 3, 0)
		replyTo := func(writes int, dirty bool) {
			f.locked(func() {
				for key := range f.dirty {
					f.dirty[key] = dirty
				}
				for _, write := range f.writes[:writes] {
					write.Done(nil)
				}
				f.writes = f.writes[writes:]
			})
			synctest.Wait()
		}
		replyTo(1, false) // The mark for "b" has yet to pass.
		client.want("+OK").send("GET b")
		synctest.Wait()
		replyTo(2, true)
		f.commit()
		client.want("$1 1", "$1 1")
	})
}

func TestAStuckChainHoldsUpNoOtherOnTheSameLink(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		c.chains[1].setMembers("a", "b", "c")
		c.tell("a", "b", "c", "d")
		c.dirty(t)
		began := time.Now()
		var readers []*client
		for range 8 {
			readers = append(readers, c.connect("d").send("GET b", "GET b"))
		}
		// Together these are far more than the window of writes.
		for range 500 {
			c.connect("d").send("SET {b}other " + strings.Repeat("x", 60_000))
			synctest.Wait()
		}
		c.connect("d").send("INCR a").want(":1").send("GET a").want("$1 1")
		if waited := time.Since(began); waited > 0 {
			t.Errorf("the healthy chain's replies took %v", waited)
		}
		c.connect("d").send("SET a " + strings.Repeat("x", 60_000)).want("+OK")
		if waited := time.Since(began); waited > (view.Timing{}).Patience()/4 {
			t.Errorf("a save on the healthy chain took %v", waited)
		}
		c.chains[0].commit()
		for _, reader := range readers {
			reader.want("$1 1", "$1 1")
		}
	})
}

func TestForwardedReadsAvoidSilentMembers(t *testing.T) {
	for _, how := range []string{"paused", "mute"} {
		simulate(t, func(t *testing.T, c *cluster) {
			silence := func(on bool) {
				for _, name := range []string{"a", "b"} {
					n := c.nodes[name]
					n.mu.Lock()
					n.paused, n.mute = on && how == "paused", on && how == "mute"
					n.mu.Unlock()
				}
			}
			// Each connection starts at another member, so three try them all.
			readThrice := func() time.Duration {
				began := time.Now()
				for range 3 {
					c.connect("d").send("GET a", "GET b").want("$-1", "$-1")
				}
				return time.Since(began)
			}
			silence(true)
			if took := readThrice(); took > 1500*time.Millisecond {
				t.Errorf("finding two %s members took %v", how, took)
			}
			for range 20 {
				if time.Sleep(300 * time.Millisecond); readThrice() > 0 {
					t.Fatalf("a read waited for a member that was known to be %s", how)
				}
			}

			silence(false)
			for range 10 {
				time.Sleep(500 * time.Millisecond)
				readThrice()
			}
			if links := c.nodes["d"].openLinks(); links != 3 {
				t.Errorf("once all answer again, it has links to %d members", links)
			}
		})
	}
}

// restarted is a replica that its chain's view names, and that is no member.
type restarted struct{ blocked }

func (restarted) Await(read chain.Read) { read.Ready(0, chain.ErrElsewhere) }

func TestARestartedMemberHasAnotherServeItsScans(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		c.connect("a").send("SET b 1").want("+OK")
		c.nodes["c"].replicas[0] = restarted{}
		client := c.connect("c").send("PICKET SCAN 0").want(c.connect("a").send("PICKET SCAN 0").reply())
		client.send("PICKET DIRECT", "PICKET SCAN 0").want("+OK", "-UNAVAILABLE...")
	})
}
