package server

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/tallow-arcade/picket/internal/protocol/chain"
	"github.com/tallow-arcade/picket/internal/server/pipeline"
)

// hotReads returns many unlike reads of the key "b", and their replies once it is 1.
func hotReads() (reads, replies []string) {
	return slices.Repeat([]string{"GET b", "STRLEN b"}, 4), slices.Repeat([]string{"$1 1", ":1"}, 4)
}

// hot makes the key "b" dirty, on a chain whose tail stands still (R6).
func (c *cluster) hot(t *testing.T) {
	c.dirty(t)
	c.chains[0].standsStill.Store(true)
}

// commitAndStayDirty answers the waiting reads, and leaves their keys dirty, as a hot key always is.
func (f *fakeChain) commitAndStayDirty() {
	f.locked(func() {
		dirty := maps.Clone(f.dirty)
		f.commitLocked()
		f.dirty = dirty
	})
}

func TestABatchsHotReadsShareAnAnswerButTheNextBatchsDoNot(t *testing.T) { // R3
	simulate(t, func(t *testing.T, c *cluster) {
		c.hot(t)
		reads, replies := hotReads()
		client := c.connect("b").send(slices.Concat([]string{"PING"}, reads, []string{"GET a", "PING"}, reads)...)
		c.chains[0].wantWaiting(t, 1, 2)
		c.chains[0].commitAndStayDirty()
		client.want(slices.Concat([]string{"+PONG"}, replies, []string{"$-1", "+PONG"}, replies)...)

		client.send("GET b")
		c.chains[0].wantWaiting(t, 0, 1)
		c.chains[0].commit()
		client.want("$1 1")
	})
}

func TestAReadClaimsNoArrivalFromBeforeItCame(t *testing.T) { // R3
	simulate(t, func(t *testing.T, c *cluster) {
		c.dirty(t)
		client := c.connect("b")
		for i := range 3 {
			sent := c.nodes["b"].Now()
			client.send("GET b")
			c.chains[0].wantWaiting(t, 1, i+1)
			if arrived := c.chains[0].reads[i].Arrived(); arrived < sent || arrived == chain.JustNow {
				t.Errorf("read %d, sent at %d, arrived at %d", i, sent, arrived)
			}
		}
		c.chains[0].commit()
		client.want("$1 1", "$1 1", "$1 1")
	})
}

// The write commits after the reads behind it have arrived, so an answer from before then is too old for them.
func TestHotReadsSeeAWriteThatFinishedWhileTheyWaited(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		c.hot(t)
		c.chains[1].hold()
		client := c.connect("b").send("SET a 1", "GET b", "GET b", "GET b")
		c.chains[0].wantWaiting(t, 1, 2)
		c.chains[1].commit()
		client.want("+OK")
		c.chains[0].commitAndStayDirty()
		c.chains[0].wantWaiting(t, 0, 1)
		c.chains[0].commit()
		client.want("$1 1", "$1 1", "$1 1")
	})
}

func TestAReadBehindHotReadsAndAWriteSeesThatWrite(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		c.hot(t)
		reads, replies := hotReads()
		client := c.connect("a").send(slices.Concat(reads, []string{"SET b 2", "GET b"})...)
		c.chains[0].wantWaiting(t, 1, 2)
		c.chains[0].commit()
		client.want(replies...)
		c.chains[0].wantWaiting(t, 2, 0)
		c.chains[0].commit()
		client.want("+OK", "$1 2")
	})
}

func TestAStuckHotKeyDelaysOtherChainsOnlyBriefly(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		c.hot(t)
		c.chains[1].hold()
		reads, replies := hotReads()
		client := c.connect("a").send(append(reads, "SET a 1")...)
		c.chains[1].wantWaiting(t, 0, 0)
		time.Sleep(pipeline.ReadHoldUp)
		c.chains[1].wantWaiting(t, 1, 0)
		c.chains[0].commit()
		c.chains[1].commit()
		client.want(append(replies, "+OK")...)
	})
}

func TestAPipelinesDirtyReadsWaitSideBySide(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		c.dirty(t)
		reads, replies := hotReads()
		client := c.connect("b").send(reads...)
		c.chains[0].wantWaiting(t, 1, len(reads))
		c.chains[0].commit()
		client.want(replies...)
	})
}

func TestAConnectionThatWillNotWaitGetsOnlyCleanReads(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		c.dirty(t)
		client := c.connect("b").send("PICKET NOWAIT", "GET b", "GET a")
		client.want("+OK", "-WOULDWAIT...", "$-1")
		c.chains[0].commit()
		client.send("GET b").want("$1 1")
	})
}

func TestOnlyANodeThatHasLeftTheChainSaysSoAsItTurnsAReadAway(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		const wouldWait = "-WOULDWAIT send this read on another connection"
		c.dirty(t)
		client := c.connect("c").send("PICKET NOWAIT", "GET b").want("+OK", wouldWait)
		c.chains[0].commit()
		c.chains[0].setMembers("a", "b")
		c.tell("c")
		client.send("GET b", "GET a").want(wouldWait+" (this node is not in the key's chain)", "$-1")
	})
}
