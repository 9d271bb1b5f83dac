package server

import (
	"slices"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallow-arcade/picket/internal/chain"
	"github.com/tallow-arcade/picket/internal/format"
	"github.com/tallow-arcade/picket/internal/server/backend"
	"github.com/tallow-arcade/picket/internal/server/redis"
)

// longSave is long enough to be the first part of a pipeline.
var longSave = "SET b " + strings.Repeat("x", 600)

func TestNoWritePassesOneThatCameBeforeTheMap(t *testing.T) {
	const refused = "-TRYAGAIN this node..."
	for _, first := range [][]string{{longSave}, {"MULTI", longSave, "EXEC"}} {
		simulate(t, func(t *testing.T, c *cluster) {
			c.nodes["a"].known.Store(nil)
			client := c.connect("a")
			sendFirst := func(reply string) {
				if client.send(first...); len(first) > 1 {
					client.want("+OK", "+QUEUED")
				}
				client.want(reply)
			}
			sendFirst(refused)
			time.Sleep(900 * time.Millisecond)
			client.send(longSave + "2").want(refused)
			c.tell("a")
			time.Sleep(200 * time.Millisecond)
			client.send("SET b 3", "GET b", "SET a 1").want(refused, refused, "+OK")
			time.Sleep(time.Millisecond)
			sendFirst("...")
			client.send("STRLEN b", longSave+"2", "SET b 3").want(":600", "+OK", "+OK")
		})
	}
}

func TestNoWritePassesOneThatIsMovedAsTheHintEnds(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		const moved = "-MOVED 3300 b:7000"
		client := c.connect("a").send("CLUSTER SLOTS").want("*2...")
		c.chains[0].setMembers("b", "c", "a")
		c.tell("a")
		client.send("SET b 1").want(moved)
		time.Sleep(redis.MovedFor - time.Millisecond)
		client.send(longSave).want(moved)
		time.Sleep(2 * time.Millisecond)
		client.send("SET b 3", "SET f 1").want(moved, "+OK")
		time.Sleep(time.Second)
		client.send("SET b 4").want("+OK")
	})
}

func TestNoDirectWritePassesOneThatIsMoved(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		c.nodes["b"].replicas[0] = &overtaken{Replica: c.nodes["a"].replicas[0]}
		c.connect("b").send("PICKET DIRECT", "SET b 1", "SET b 2", "GET b").want("+OK", "-MOVED...", "-MOVED...", "$-1")
	})
}

func TestNoWritePassesATTLThatTheClocksLeaveInDoubt(t *testing.T) {
	eachRoute(t, func(t *testing.T, c *cluster, node string) {
		const refused = "-TRYAGAIN a deadline..."
		f, client := c.chains[0], c.connect(node).send("SET b 1 PX 1000").want("+OK")
		time.Sleep(time.Second)
		f.locked(func() { f.loneClock = true })
		f.doubtsClock.Store(true)
		client.send("TTL b", "SET {b}after 1").want(refused, refused)
		time.Sleep(time.Millisecond)

		f.hold() // So the read follows the first write to the head.
		client.send("SET {b}before 1", "TTL b", "SET {b}after 1")
		synctest.Wait()
		f.locked(func() { f.held = false })
		f.commit()
		client.want("+OK", refused, refused).send("GET {b}after").want("$-1")
	})
}

// The first part of the pipeline ends in a write that is refused only for being behind a read.
func TestNoWritePassesOneThatIsRefusedBehindARead(t *testing.T) {
	for _, atOnce := range []bool{false, true} {
		simulate(t, func(t *testing.T, c *cluster) {
			a := c.nodes["a"]
			if atOnce {
				a.replicas[0] = blocked{a.replicas[0]}
			} else {
				c.dirty(t)
			}
			client := c.connect("a").send("GET b", longSave).want("-TRYAGAIN...", "-TRYAGAIN...")
			c.chains[0].locked(func() { c.chains[0].held = false })
			time.Sleep(time.Millisecond)
			client.send("SET b 2").want("-TRYAGAIN...").send(longSave, "SET b 2").want("+OK", "+OK")
		})
	}
}

func TestNoLaterPartOfAPipelinePassesAWriteThatTheHeadPutsOff(t *testing.T) {
	for first, cause := range map[string]func(*fakeChain){
		"TAGERASE {b}":       func(*fakeChain) {},
		"INCR {b}bad":        func(f *fakeChain) { f.damagedWrites = 1 },
		"PEXPIREAT {b}ttl 1": func(f *fakeChain) { f.loneClock = true },
		"INCR b":             func(f *fakeChain) { f.refusal = chain.ErrRestoring },
	} {
		eachRoute(t, func(t *testing.T, c *cluster, node string) {
			f, client := c.chains[0], c.connect(node)
			client.send("MSET {b}wallet 5 {b}ttl 1", "TRANSFER {b} gift NOWAIT 4 GIVE {b}wallet {a}wallet 5").want("+OK", "+PENDING")
			f.locked(func() { cause(f) })
			client.send(first, longSave).want("-TRYAGAIN...", "-TRYAGAIN...")
			f.locked(func() { f.loneClock, f.refusal = false, nil })
			time.Sleep(time.Millisecond)
			client.send("SET b 2").want("-TRYAGAIN...").send("GET b").want("$-1")
		})
	}
}

// Each part but the last ends amid a request, so the client has not paused.
func TestARefusalLastsWhileItsPipelineIsArriving(t *testing.T) {
	for _, pause := range []time.Duration{time.Millisecond, time.Second} {
		simulate(t, func(t *testing.T, c *cluster) {
			const refused = "-TRYAGAIN..."
			f, client := c.chains[0], c.connect("a")
			f.locked(func() { f.refusal = chain.ErrNoMajority })
			client.pour([]byte("INCR {b}changes\r\n"+longSave+"\r\nSET a ")).want(refused, refused)
			f.locked(func() { f.refusal = nil })
			for range 2 {
				time.Sleep(pause)
				client.pour([]byte("x"))
				synctest.Wait()
			}
			client.send("", "INCR {b}changes", "SET b 2").want("+OK", refused, refused)
			time.Sleep(time.Millisecond)
			client.send("INCR {b}changes", longSave).want(":1", "+OK")
		})
	}
}

// slowReads is a replica whose every clean read takes a moment.
type slowReads struct{ backend.Replica }

func (r slowReads) Peek(keys ...[]byte) backend.Peek {
	time.Sleep(time.Microsecond)
	return r.Replica.Peek(keys...)
}

// The node never waits for the client, and needs many reads of the socket to get to the write.
func TestNoWriteFarDownAPipelinePassesAReadThatIsRefused(t *testing.T) {
	c := newCluster(t, Options{})
	a := c.nodes["a"]
	a.replicas[0], a.replicas[1] = blocked{a.replicas[0]}, slowReads{a.replicas[1]}
	const reads = 200
	client := newClient(t, c.dial("a")).send("GET b", strings.Repeat("GET {a}"+mib[:100]+"\r\n", reads)+"SET b 1")
	client.want("-TRYAGAIN...").want(slices.Repeat([]string{"$-1"}, reads)...).want("-TRYAGAIN...")
}

func TestAnOldRefusalDoesNotEndAmidAPipeline(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		const refused = "-TRYAGAIN..."
		f, client := c.chains[0], c.connect("a")
		f.locked(func() { f.refusal = chain.ErrNoMajority })
		client.send("INCR {b}changes", longSave).want(refused, refused)
		f.locked(func() { f.refusal = nil })
		time.Sleep(time.Millisecond)
		client.send("SET b 1", "INCR {b}changes", "SET b 2").want(refused, refused, refused)

		// Each of these takes two seconds to arrive, with no silence between them.
		for _, want := range []string{refused, refused, refused, "+OK"} {
			client.pour([]byte("SET b 1\r\nSET b ")).want(want)
			time.Sleep(2 * time.Second)
			client.send("2").want(want)
			synctest.Wait() // The node finds the socket empty.
		}
	})
}

func TestATransfersTakeKeepsItsPlaceAmongRefusedWrites(t *testing.T) {
	const gift = "TRANSFER {b} gift NOWAIT 4 GIVE {b}wallet {a}wallet 5"
	for _, order := range [][2]string{{"INCRBY {b}wallet 5", gift}, {gift, "DEL {b}wallet"}} {
		eachRoute(t, func(t *testing.T, c *cluster, node string) {
			f, client := c.chains[0], c.connect(node).send("SET {b}wallet 5").want("+OK")
			f.locked(func() { f.refusal = chain.ErrNoMajority })
			client.send(order[0], "GET {a}"+mib[:600]).want("-TRYAGAIN...", "$-1")
			f.locked(func() { f.refusal = nil })
			time.Sleep(time.Millisecond)
			client.send(order[1]).want("-TRYAGAIN...").send("GET {b}wallet").want("$1 5")
		})
	}
}

func TestOnlyTransfersPassOneThatWaitsForARefund(t *testing.T) {
	eachRoute(t, func(t *testing.T, c *cluster, node string) {
		claim := func(id, stock string) string {
			return "TRANSFER {b} " + id + " NOWAIT 4 GIVE {b}" + stock + " {a}bag 1"
		}
		client := c.connect(node).send("MSET {b}swords 1 {b}bows 1", claim("first", "swords")).want("+OK", "+PENDING")
		client.send(claim("second", "swords"), "GET {a}"+mib[:600]).want("-TRYAGAIN the goods are held...", "$-1")
		client.send(claim("second", "swords"), claim("third", "bows")).want("-TRYAGAIN the goods are held...", "+PENDING")

		// Any other write would change what the claim finds when it is sent again.
		client.send(claim("second", "swords"), "SET {b}swords 9").want("-TRYAGAIN...", "-TRYAGAIN...")
		client.send("INCR {b}swords", claim("second", "swords")).want(":1", "+PENDING")
	})
}

func TestNoReadFarDownAPipelineMissesAWriteThatIsRefused(t *testing.T) {
	for _, padding := range []int{0, 1} { // With none, each read of the socket ends between two requests.
		simulate(t, func(t *testing.T, c *cluster) {
			c.chains[0].headLostAt.Store(new(time.Now().Add(-time.Minute)))
			const reads = 1000
			pipeline := "SET b 12345678" + mib[:padding] + "\r\n" + strings.Repeat("GET {a}1234567\r\n", reads) + "GET b\r\n"
			client := c.connect("a").pour([]byte(pipeline))
			client.want("-TRYAGAIN...").want(slices.Repeat([]string{"$-1"}, reads)...).want("-TRYAGAIN...")
			client.send("GET b").want("$-1")
		})
	}
}

// A head of an earlier release takes no notice that one write is behind another.
func TestAWriteIsNotRetriedOnceALaterOneWentThrough(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		a := c.nodes["a"]
		a.replicas[0] = &overtaken{Replica: a.replicas[0]}
		a.unfenced.Store(true)
		c.connect("d").send("APPEND b 1", "APPEND b 2").want("-TRYAGAIN...", ":1").send("GET b").want("$1 2")
	})
}

func TestAHeadOfAnEarlierReleaseGetsASlotsRequestsOneByOne(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		a := c.nodes["a"]
		a.replicas[0] = &overtaken{Replica: a.replicas[0]}
		a.unfenced.Store(true)
		c.nodes["d"].Map().Settings.Format = format.KeptOrder - 1
		c.connect("d").send("APPEND b 1", "APPEND b 2", "GET b").want(":1", ":2", "$2 12")
	})
}

func TestForwardedWritesShareASyncBeforeTheFormatIsRaised(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		c.nodes["d"].Map().Settings.Format = format.KeptOrder - 1
		f, client := c.chains[0], c.connect("d").send("SET b 0").want("+OK")
		f.hold()
		client.send("SET b 1", "SET b 2")
		f.wantWaiting(t, 2, 0)
		f.commit()
		client.want("+OK", "+OK")
	})
}

// Each part ends amid a request, so the node never catches up.
func TestABusyConnectionsReadsAreNotRefusedForGood(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		const refused = "-TRYAGAIN..."
		f, client := c.chains[0], c.connect("a")
		f.locked(func() { f.refusal = chain.ErrNoMajority })
		client.pour([]byte("SET b 1\r\nSET {b}2 1\r\nGET ")).want(refused, refused)
		f.locked(func() { f.refusal = nil })
		time.Sleep(4 * time.Second)
		client.pour([]byte("b\r\nSET {b}2 1\r\nGET ")).want(refused, refused)
		time.Sleep(2 * time.Second)
		client.pour([]byte("b\r\nGET {b}2\r\nGET ")).want("$-1", refused)
		client.pour([]byte("a\r\nSET {b}2 1\r\nGET {b}2\r\n")).want("$-1", "+OK", "$1 1")
	})
}

func TestAResentTxnEndsNoRefusalAmidAPipeline(t *testing.T) {
	const refused = "-TRYAGAIN..."
	txn := "TXN {b} id 3 SET {b}save " + mib[:600]
	eachRoute(t, func(t *testing.T, c *cluster, node string) {
		f, client := c.chains[0], c.connect(node)
		f.locked(func() { f.refusal = chain.ErrNoMajority })
		client.send(txn).want(refused)
		f.locked(func() { f.refusal = nil })
		time.Sleep(time.Millisecond)
		client.send("SET b 1", txn, "SET b 2").want(refused, refused, refused)
		time.Sleep(time.Millisecond)
		client.send("SET b 1", txn, "SET b 2").want("+OK", "*1 +OK", "+OK")
	})
}

func TestAResentTxnThatPassesNothingNeedsNoBreak(t *testing.T) {
	txn := "TXN {b} id 3 SET {b}save " + mib[:600]
	simulate(t, func(t *testing.T, c *cluster) {
		f, client := c.chains[0], c.connect("a")
		f.locked(func() { f.refusal = chain.ErrNoMajority })
		client.pour([]byte(txn + "\r\nGET ")).want("-TRYAGAIN...")
		f.locked(func() { f.refusal = nil })
		time.Sleep(time.Millisecond)
		client.send("a", txn).want("$-1", "*1 +OK")
	})
}

func TestATransferThatAWriteHasPassedGetsNoTryAgain(t *testing.T) {
	const gift = "TRANSFER {b} gift NOWAIT 4 GIVE {b}wallet {a}wallet 5"
	eachRoute(t, func(t *testing.T, c *cluster, node string) {
		f, client := c.chains[0], c.connect(node).send("SET {b}wallet 5", gift).want("+OK", "+PENDING")
		f.hold()
		client.send(gift, "SET b 1")
		f.wantWaiting(t, 2, 0)
		for _, err := range []error{chain.ErrNoLease, nil} {
			f.locked(func() {
				f.writes[0].Done(err)
				f.writes = f.writes[1:]
			})
			synctest.Wait()
		}
		client.want("-INDOUBT...", "+OK")
	})
}

// The last write runs, so the client must not send the one before it again by itself.
func TestNoWritePassesOneThatGetsTryAgainBehindABrokenLink(t *testing.T) {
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
		client.want("-INDOUBT...", "-TRYAGAIN the read...", "-INDOUBT...", "-INDOUBT...")
		time.Sleep(time.Millisecond)
		client.send("SET b 3").want("+OK")
	})
}

// The first part ends amid a request, so the client has not paused.
func TestNoWriteThatIsYetToBeParsedPassesATransferThatWaitsForARefund(t *testing.T) {
	eachRoute(t, func(t *testing.T, c *cluster, node string) {
		const held = "-TRYAGAIN the goods are held..."
		claim := func(id, stock string) string {
			return "TRANSFER {b} " + id + " NOWAIT 4 GIVE {b}" + stock + " {a}bag 1"
		}
		client := c.connect(node).send("MSET {b}swords 1 {b}bows 9", claim("first", "swords")).want("+OK", "+PENDING")
		part := func(request string) { client.pour([]byte("a\r\n" + request + "\r\nGET ")).want("$-1") }
		client.pour([]byte(claim("second", "swords") + "\r\nGET ")).want(held)
		for _, step := range [][2]string{{claim("third", "bows"), "+PENDING"}, {"SET b 1", held}, {"GET b", held}, {claim("fourth", "bows"), held}} {
			part(step[0])
			client.want(step[1])
		}

		// A connection that never pauses gets its writes through all the same.
		time.Sleep(6 * time.Second)
		part(claim("second", "swords"))
		client.want(held).send("a", "SET b 1").want("$-1", "+OK")
	})
}

func TestNoReadMissesAWriteThatIsMovedAsTheHintEnds(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		const moved = "-MOVED 3300 b:7000"
		client := c.connect("a").send("CLUSTER SLOTS").want("*2...")
		c.chains[0].setMembers("b", "c", "a")
		c.tell("a")
		client.send("SET b 1").want(moved)
		time.Sleep(redis.MovedFor - time.Millisecond)
		client.send(longSave).want(moved)
		time.Sleep(2 * time.Millisecond)
		client.send("GET b", "GET f").want(moved, "$-1")
		time.Sleep(time.Second)
		client.send("GET b").want("$-1")
	})
}

// Each part ends amid a request, so the node never catches up.
func TestABusyConnectionsClaimWaitsForAHoldThatIsEnding(t *testing.T) {
	const held, moment = "-TRYAGAIN the goods are held...", 100 * time.Millisecond
	claim := func(id, stock string) string {
		return "TRANSFER {b} " + id + " NOWAIT 4 GIVE {b}" + stock + " {a}bag 1"
	}
	eachRoute(t, func(t *testing.T, c *cluster, node string) {
		other := c.connect("a").send("MSET {b}swords 1 {b}bows 9", claim("first", "swords")).want("+OK", "+PENDING")
		var client *client
		var began time.Time
		part := func(requests ...string) {
			client.pour([]byte("a\r\n" + strings.Join(requests, "\r\n") + "\r\nGET "))
		}
		connect := func(busyFor time.Duration) {
			client = c.connect(node).pour([]byte("GET "))
			time.Sleep(busyFor)
			began = time.Now()
		}
		wantWaited := func(want time.Duration) {
			t.Helper()
			if waited := time.Since(began); waited != want {
				t.Errorf("it waited for %v, want %v", waited, want)
			}
			began = time.Now()
		}

		connect(moment)
		part(claim("second", "swords"), claim("third", "swords"), "INCR b", "GET b")
		time.Sleep(moment)
		part("INCR b")
		other.send("SET {b}swords 2").want("+OK") // as refunds would
		client.want("$-1", "+PENDING", "+PENDING", ":1", "$1 1", "$-1", ":2")

		// A hold that lasts is waited for once.
		connect(moment)
		for _, wait := range []time.Duration{500 * time.Millisecond, 0} {
			part(claim("fourth", "swords"))
			client.want("$-1", held)
			wantWaited(wait)
		}

		// A transfer that has passed it must not run again.
		connect(moment)
		c.chains[0].locked(func() { c.chains[0].backlogged = true })
		part(claim("fourth", "swords"), claim("fifth", "bows"))
		synctest.Wait()
		c.chains[0].locked(func() { c.chains[0].backlogged = false })
		c.chains[0].hold() // Otherwise the first one's refusal may stop the second before it runs.
		c.chains[0].runBacklog(2)
		c.chains[0].locked(func() { c.chains[0].held = false })
		c.chains[0].commit()
		client.want("$-1", held, "+PENDING")
		wantWaited(0)

		// An ordinary pipeline is not held up.
		connect(0)
		part(claim("fourth", "swords"))
		client.want("$-1", held)
		wantWaited(0)
	})
}

func TestNoReadMissesARefusedWriteThatDoesNotNameItsKeys(t *testing.T) {
	const refused = "-TRYAGAIN..."
	eachRoute(t, func(t *testing.T, c *cluster, node string) {
		f, client := c.chains[0], c.connect(node).send("SET {b}wallet 5").want("+OK")
		f.locked(func() { f.refusal = chain.ErrNoMajority })
		for _, pipeline := range [][]string{
			{"TAGERASE {b}", "GET {b}wallet"}, {"TXN {b} id 2 TAGERASE {b}", "GET {b}wallet"}, {"TAGERASE {b}", "TAGEXPORT {b}"},
			{"SET {b}wallet 6", "TAGEXPORT {b}"}, {"SET {b}wallet 6", "TAGSCAN {b} 0"},
			{"TRANSFER {b} gift NOWAIT 4 GIVE {b}wallet {a}wallet 5", "OUTCOME {b} gift"},
		} {
			client.send(append(pipeline, "GET a", "TAGEXPORT {a}")...).want(refused, refused, "$-1", "*0")
			time.Sleep(time.Millisecond)
			client.send(pipeline[1]).want("...").send("SET b 1", "GET {b}wallet").want(refused, "$1 5")
			time.Sleep(time.Millisecond)
		}
	})
}

func TestNoReadMissesATransferThatWaitsForARefund(t *testing.T) {
	const held = "-TRYAGAIN the goods are held..."
	claim := func(id, stock string) string {
		return "TRANSFER {b} " + id + " NOWAIT 4 GIVE {b}" + stock + " {a}bag 1"
	}
	eachRoute(t, func(t *testing.T, c *cluster, node string) {
		client := c.connect(node).send("MSET {b}swords 1 {b}bows 9", claim("first", "swords")).want("+OK", "+PENDING")
		client.send(claim("second", "swords"), "GET {b}swords", "OUTCOME {b} second", "GET {b}bows", claim("third", "bows"))
		client.want(held, held, held, "$1 9", "+PENDING")
		time.Sleep(time.Millisecond)
		client.pour([]byte(claim("second", "swords") + "\r\nGET ")).want(held).send("{b}swords").want(held)
		time.Sleep(time.Millisecond)
		client.send("GET {b}swords").want("$1 0")
	})
}

func TestThousandsOfRefusedKeysAreRemembered(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		c.chains[0].headLostAt.Store(new(time.Now().Add(-time.Minute)))
		const writes = 3000
		pipeline := "SET b 1\r\n"
		for i := range writes {
			pipeline += "SET {b}" + strconv.Itoa(i) + " 1\r\n"
		}
		client := c.connect("a").pour([]byte(pipeline + "GET ")).want(slices.Repeat([]string{"-TRYAGAIN..."}, 1+writes)...)
		client.send("b").want("-TRYAGAIN...")
	})
}

func TestNoReadMissesARefusedWriteBehindMoreKeysThanAreKept(t *testing.T) {
	const refused = "-TRYAGAIN..."
	simulate(t, func(t *testing.T, c *cluster) {
		c.chains[0].headLostAt.Store(new(time.Now().Add(-time.Minute)))
		client := c.connect("a").pour([]byte("SET b 1\r\nGET ")).want(refused)
		for round := range 3 {
			var sets []string
			for i := range 1500 {
				sets = append(sets, "SET {f}"+strconv.Itoa(round*1500+i)+strings.Repeat("x", 200)+" 1\r\n")
			}
			client.pour([]byte("a\r\n" + strings.Join(sets, "") + "GET ")).want("$-1").want(slices.Repeat([]string{refused}, len(sets))...)
			client.pour([]byte("b\r\nTAGEXPORT {b}\r\nGET c\r\nGET ")).want(refused, refused, "$-1")
		}
		client.send("b").want(refused)
		time.Sleep(time.Millisecond)
		client.send("GET b").want("$-1")
	})
}

func TestNoWritePassesAClaimBehindMoreKeysThanAreKept(t *testing.T) {
	const held = "-TRYAGAIN the goods are held..."
	claim := func(id int) string {
		return "TRANSFER {b} " + strconv.Itoa(id) + " NOWAIT 4 GIVE {b}swords {a}bag 1"
	}
	simulate(t, func(t *testing.T, c *cluster) {
		client := c.connect("a").send("SET {b}swords 1", claim(0)).want("+OK", "+PENDING")
		client.pour([]byte(claim(1) + "\r\nGET ")).want(held)
		for i := range 1500 {
			client.pour([]byte("a\r\nSET {b}"+strconv.Itoa(i)+strings.Repeat("x", 200)+" 1\r\nGET ")).want("$-1", held)
		}
	})
}

// Each part ends amid a request, so the node never catches up.
func TestAConnectionSeldomWaitsForGoodsInVain(t *testing.T) {
	claim := func(tag, id string) string {
		return "TRANSFER " + tag + " " + id + " NOWAIT 4 GIVE " + tag + "swords {a}bag 1"
	}
	eachRoute(t, func(t *testing.T, c *cluster, node string) {
		for _, tag := range []string{"{b}", "{f}", "{c}"} {
			c.connect("a").send("SET "+tag+"swords 1", claim(tag, "first")).want("+OK", "+PENDING")
		}
		client := c.connect(node).pour([]byte("GET "))
		try := func(after time.Duration, tag string, wait time.Duration) {
			t.Helper()
			time.Sleep(after)
			began := time.Now()
			client.pour([]byte("a\r\n"+claim(tag, "second")+"\r\nGET ")).want("$-1", "-TRYAGAIN the goods are held...")
			if waited := time.Since(began); waited != wait {
				t.Errorf("%s waited for %v, want %v", tag, waited, wait)
			}
		}
		try(time.Second, "{b}", 500*time.Millisecond)
		try(time.Second, "{f}", 0)
		try(4*time.Second, "{c}", 500*time.Millisecond)
	})
}

// Each part ends amid a request, so the node never catches up.
func TestManyRefusedKeysStopNoOtherReadsAndAreKeptForFiveSeconds(t *testing.T) {
	const refused, writes = "-TRYAGAIN...", 300
	key := func(second, i int) string {
		return "{b}" + strconv.Itoa(second*writes+i) + strings.Repeat("x", 1000)
	}
	simulate(t, func(t *testing.T, c *cluster) {
		c.chains[0].headLostAt.Store(new(time.Now().Add(-time.Minute)))
		client := c.connect("a").pour([]byte("GET "))
		get := func(key, want string) {
			t.Helper()
			client.pour([]byte("b\r\nGET "+key+"\r\nGET ")).want("$-1", want)
		}
		for second := range 20 {
			var sets []string
			for i := range writes {
				sets = append(sets, "SET "+key(second, i)+" 1\r\n")
			}
			client.pour([]byte("b\r\n" + strings.Join(sets, "") + "GET ")).want("$-1").want(slices.Repeat([]string{refused}, writes)...)
			get(key(max(second-4, 0), 0), refused)
			if second >= 14 {
				get(key(second-14, 0), "$-1")
			}
			time.Sleep(time.Second)
		}
	})
}

// Had the first key gone to the overflow, its reads would be refused for as long as any on its slot.
func TestRefusedTxnsOfOneKeyTakeNoRoom(t *testing.T) {
	const refused, txns = "-TRYAGAIN...", 5000
	simulate(t, func(t *testing.T, c *cluster) {
		c.chains[0].headLostAt.Store(new(time.Now().Add(-time.Minute)))
		client := c.connect("a").pour([]byte("SET b 1\r\nGET ")).want(refused)
		time.Sleep(4 * time.Second)
		pipeline := []byte("a\r\n")
		for id := range txns {
			pipeline = append(pipeline, "TXN {b} purchase-"+strconv.Itoa(id)+" 2 INCR {b}wallet\r\n"...)
		}
		client.pour(append(pipeline, "GET "...)).want("$-1").want(slices.Repeat([]string{refused}, txns)...)
		time.Sleep(2 * time.Second)
		client.send("b", "GET {b}wallet").want("$-1", refused)
	})
}
