package server

import (
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/protocol/chain"
)

// refused is the start of a refusal that no client library sends again by itself.
const refused = "-UNAVAILABLE ..."

// longSave is long enough to be the first part of a pipeline.
var longSave = "SET b " + strings.Repeat("x", 600)

func claim(id, stock string) string {
	return "TRANSFER {b} " + id + " NOWAIT 4 GIVE {b}" + stock + " {a}bag 1"
}

// However a connection has greeted, and however its pipeline is cut, a refused write gets a word that no library
// retries. It has no effect, nor has the write queued behind it, and nothing that is sent later pays for it.
func TestARefusalHasNoEffectAndIsForgotten(t *testing.T) {
	for first, cause := range map[string]func(*fakeChain){
		"TAGERASE {b}":              func(*fakeChain) {},
		"TXN {b} id 2 TAGERASE {b}": func(*fakeChain) {},
		"INCR {b}bad":               func(f *fakeChain) { f.damagedWrites = 1 },
		"PEXPIREAT {b}ttl 1":        func(f *fakeChain) { f.loneClock = true },
		"INCR b":                    func(f *fakeChain) { f.refusal = chain.ErrRestoring },
		"TXN {b} id 2 INCR b":       func(f *fakeChain) { f.refusal = chain.ErrNoMajority },
		claim("second", "ttl"):      func(f *fakeChain) { f.refusal = chain.ErrNoMajority },
	} {
		for _, greeting := range []string{"PING", "HELLO 2", "CLIENT SETINFO LIB-NAME go-redis(,go1.26)", "PICKET CLUSTER"} {
			eachRoute(t, func(t *testing.T, c *cluster, node string) {
				f, client := c.chains[0], c.connect(node).send(greeting).want("...")
				client.send("MSET {b}wallet 1 {b}ttl 1", claim("gift", "wallet")).want("+OK", "+PENDING")
				f.locked(func() { cause(f) })
				client.pour([]byte(first+"\r\n"+longSave+"\r\nINCR a\r\nMGET ")).want(refused, refused, ":1")
				f.locked(func() { f.loneClock, f.refusal = false, nil })
				client.send("b {b}bad {b}ttl", "SET b 2", "GET b").want("*3 $-1 $-1 $1 1", "+OK", "$1 2")
			})
		}
	}
}

func TestEveryCallerHearsOneWordForARefusal(t *testing.T) {
	const refusal = "-UNAVAILABLE the chain is missing a member and the manager has no majority"
	for _, greeting := range []string{"PING", "PICKET CLUSTER"} {
		eachRoute(t, func(t *testing.T, c *cluster, node string) {
			c.tell("a")
			c.chains[0].refusal = chain.ErrNoMajority
			client := c.connect(node).send(greeting).want("...")
			client.send("INCR b", "TXN b id 2 INCR b", claim("id", "swords")).want(refusal, refusal, refusal)
		})
	}
}

func TestAnotherNodeIsRefusedAsAClientIs(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		socket, _ := c.nodes["d"].DialForward(t.Context(), "a")
		link, f := newClient(t, socket).send("HELLO 2").want("*..."), c.chains[0]
		link.send("SET b 1 PX 1").want(":1", "+OK")
		time.Sleep(time.Second)
		f.doubtsClock.Store(true)
		f.locked(func() { f.refusal = chain.ErrNoMajority })
		link.send("TXN b id 2 INCR b").want(":2", refused).send("TTL b").want(":3", refused)
		c.nodes["a"].known.Store(nil)
		link.send("GET b").want(":4", refused)
	})
}

func TestANodeWithNoMapRefuses(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		c.nodes["a"].known.Store(nil)
		client := c.connect("a").send("TXN b id 2 INCR b", "EVAL return 1 b", "MULTI", longSave, "EXEC")
		client.want("-UNAVAILABLE this node...", "-UNAVAILABLE this node...", "+OK", "+QUEUED", refused)
		c.tell("a")
		client.send("GET b", "SET b 3").want("$-1", "+OK")
	})
}

func TestNoDirectWritePassesOneThatIsMoved(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		c.nodes["b"].replicas[0] = &overtaken{Replica: c.nodes["a"].replicas[0]}
		c.connect("b").send("PICKET DIRECT", "SET b 1", "SET b 2", "GET b").want("+OK", "-MOVED...", "-MOVED...", "$-1")
	})
}

func TestATTLThatTheClocksLeaveInDoubtIsRefused(t *testing.T) {
	eachRoute(t, func(t *testing.T, c *cluster, node string) {
		const refused = "-UNAVAILABLE a deadline..."
		f, client := c.chains[0], c.connect(node).send("SET b 1 PX 1000").want("+OK")
		time.Sleep(time.Second)
		f.locked(func() { f.loneClock = true })
		f.doubtsClock.Store(true)
		client.send("TTL b").want(refused)

		f.hold() // So the read follows the first write to the head.
		client.send("SET {b}before 1", "TTL b")
		synctest.Wait()
		f.locked(func() { f.held = false })
		f.commit()
		client.want("+OK", refused)
	})
}

// In a drop, one connection carries the claims of many players.
func TestHeldGoodsRefuseOnlyTheirOwnClaim(t *testing.T) {
	eachRoute(t, func(t *testing.T, c *cluster, node string) {
		const held = "-UNAVAILABLE the goods are held..."
		client := c.connect(node).send("MSET {b}swords 1 {b}bows 9", claim("first", "swords")).want("+OK", "+PENDING")
		began := time.Now()
		client.pour([]byte(claim("second", "swords")+"\r\n"+claim("third", "bows")+"\r\nINCR b\r\nGET ")).want(held, "+PENDING", ":1")
		client.send("{b}swords", "INCR {b}swords", claim("second", "swords")).want("$1 0", ":1", "+PENDING")
		if waited := time.Since(began); waited > 0 {
			t.Errorf("the connection was held up for %v", waited)
		}
	})
}

// The read could be served elsewhere, but might then show the write that was sent after it.
func TestAReadIsNotTriedAgainOnceAWriteBehindItMayHaveRun(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		f, client, a := c.chains[0], c.connect("d"), c.nodes["a"]
		f.hold()
		client.send("SET b 1", "GET b", "SET b 2")
		f.wantWaiting(t, 3, 0)
		c.chains[0].setMembers("b", "c")
		c.tell("b", "c", "d")
		client.send(longSave) // It has another route, and waits.
		synctest.Wait()
		f.locked(func() { f.held = false })
		a.cut(true)
		client.want("-INDOUBT...", refused, "-INDOUBT...", refused)
		client.send("SET b 3").want("+OK")
	})
}

// A wait for each read of the socket would leave a busy connection ever further behind.
func TestABusyConnectionWaitsForTheMapOnlyOnce(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		c.nodes["a"].known.Store(nil)
		const saves = 1000
		began := time.Now()
		c.connect("a").pour([]byte(strings.Repeat(longSave+"\r\n", saves))).want(slices.Repeat([]string{refused}, saves)...)
		if took := time.Since(began); took < (view.Timing{}).Patience() || took > (view.Timing{}).AnswerWithin() {
			t.Errorf("the pipeline was refused after %v", took)
		}
	})
}

// The repeat of a TRANSFER changes nothing, so the head can refuse it after it has run the write behind it.
func TestATransferThatAWriteHasPassedIsNotRunAgain(t *testing.T) {
	const gift = "TRANSFER {b} gift NOWAIT 4 GIVE {b}wallet {a}wallet 5"
	for _, cause := range []error{chain.ErrNoLease, chain.ErrElsewhere} {
		eachRoute(t, func(t *testing.T, c *cluster, node string) {
			f, client := c.chains[0], c.connect(node).send("SET {b}wallet 5", gift).want("+OK", "+PENDING")
			f.hold()
			client.send(gift, "SET b 1")
			f.wantWaiting(t, 2, 0)
			for _, err := range []error{cause, nil} {
				f.locked(func() {
					f.writes[0].Done(err)
					f.writes = f.writes[1:]
				})
				synctest.Wait()
			}
			client.want(refused, "+OK")
			f.wantWaiting(t, 0, 0)
		})
	}
}
