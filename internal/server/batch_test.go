package server

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/server/backend"
	"github.com/tallow-arcade/picket/internal/server/resp"
)

func TestReadsThatShareALookAtTheClockAreEachConfirmed(t *testing.T) { // R1
	for _, node := range []string{"c", "d"} {
		simulate(t, func(t *testing.T, c *cluster) {
			client := c.connect(node).send("SET a 1", "SET b 2").want("+OK", "+OK")
			c.chains[0].hold()
			c.chains[0].unconfirm.Store(1 << 30)
			client.send("GET a", "GET b", "STRLEN a", "HLEN a", "EXISTS b", "PING", "GET a", "HLEN b", "MGET a a", "MGET b b")
			client.want("$1 1", "-UNAVAILABLE...", ":1", "-WRONGTYPE...", "-UNAVAILABLE...", "+PONG", "$1 1", "-UNAVAILABLE...", "*2 $1 1 $1 1", "-UNAVAILABLE...")
		})
	}
}

func TestAReadOfSeveralKeysWaitsIfAnyIsDirty(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		c.dirty(t)
		client := c.connect("b").send("MGET {b}clean b")
		c.chains[0].wantWaiting(t, 1, 1)
		c.chains[0].commit()
		client.want("*2 $-1 $1 1")
	})
}

func TestAQueuedReadKeepsItsWordsWhileTheInputMovesOn(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		writer := c.connect("a").send("HSET b f0 0 f1 1 f2 2").want(":3")
		c.chains[0].hold()
		writer.send("HSET b f3 3")
		c.chains[0].wantWaiting(t, 1, 0)
		client := c.connect("b")
		for i := range 3 {
			client.send(fmt.Sprint("HGET b f", i))
			time.Sleep(time.Millisecond)
		}
		c.chains[0].commit()
		client.want("$1 0", "$1 1", "$1 2")
	})
}

func TestTheShortPathGoesOnBehindAWriteAndADirtyRead(t *testing.T) { // P1
	simulate(t, func(t *testing.T, c *cluster) {
		client := c.connect("a").send("MSET {c}1 1 {c}2 2").want("+OK")
		c.dirty(t)
		client.send("GET {c}1", "GET b", "GET {c}2", "TXN f id 2 INCR f", "GET {c}1", "GET f", "STRLEN {c}2")
		c.chains[0].wantWaiting(t, 3, 1)
		if short := c.chains[0].shortReads.Load(); short != 4 {
			t.Errorf("%d reads took the short path, want the 4 clean ones", short)
		}
		c.chains[0].commit()
		client.want("$1 1", "$1 1", "$1 2", "*1 :1", "$1 1", "$1 1", ":1")
	})
}

// blind is a replica at which no glance opens, so every read takes the general path.
type blind struct{ backend.Replica }

func (blind) Attach(backend.Glance) {}

// A batch and a Request both take reads of several keys by a Peek. One that misses leaves them to a disk reader.
func (blind) Peek(...[]byte) backend.Peek { return blindPeek{kv.NewMemory()} }

type blindPeek struct{ kv.Reader }

func (blindPeek) Missed() bool { return true }
func (blindPeek) Err() error   { return nil }
func (blindPeek) Close()       {}

func TestAPipelineGetsTheSameRepliesOnTheShortPathAsOnTheGeneralOne(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	pick := func(choices ...string) string { return choices[random.IntN(len(choices))] }
	var script []string
	for range 1500 {
		key, member := pick("t1:", "t2:", "shared:", "drop:")+pick("{a}", "{b}"), pick(" f", " g", " h")
		switch random.IntN(20) {
		case 0:
			script = append(script, pick("HELLO 2", "HELLO 3", "CLIENT CACHING YES", "PING", "AUTH root p", "AUTH root p",
				"AUTH t1 p", "AUTH t2 p", "AUTH viewer p", "AUTH nobody p", "AUTH root wrong"))
		case 1:
			script = append(script, "MULTI", "GET "+key, pick("EXEC", "DISCARD"))
		case 2, 3, 4:
			script = append(script, pick("INCR "+key, "HINCRBY "+key+"h"+member+" 1", "SADD "+key+"s"+member, "DEL "+key+"s"))
		default:
			script = append(script, pick("GET "+key, "GET "+key+"h", "HGET "+key+"h"+member, "HGETALL "+key+"h", "HLEN "+key+"h",
				"SISMEMBER "+key+"s"+member, "SMEMBERS "+key+"s", "HMGET "+key+"h f g", "TYPE "+key, "HGET "+key,
				"STRLEN "+key+pick("", "h"), pick("MGET ", "EXISTS ")+key+" "+pick(key, key+"h", "t1:{a}", "t2:{a}", "shared:{b}")+pick("", " "+key)))
		}
	}
	var replies [2][]string
	for path := range replies {
		asTenants(t, func(t *testing.T, c *cluster, as func(string) *client) {
			for _, n := range c.nodes {
				if path == 1 {
					n.replicas = [2]backend.Replica{blind{n.replicas[0]}, blind{n.replicas[1]}}
				}
			}
			client := as("root")
			for requests := range slices.Chunk(script, 50) {
				client.send(requests...)
				for range requests {
					replies[path] = append(replies[path], client.reply())
				}
			}
		})
	}
	for i, reply := range replies[0] {
		if reply != replies[1][i] {
			t.Fatalf("request %d, %s, got %q, and on the general path %q", i, script[i%len(script)], reply, replies[1][i])
		}
	}
}

func TestAPickWhoseReplyIsTooLongForTheShortPathIsNotDrawnAfresh(t *testing.T) {
	for _, node := range []string{"c", "d"} {
		simulate(t, func(t *testing.T, c *cluster) {
			const picks = 600
			client := c.connect(node).send(wire("HSET", "b", "short", "v", "long", mib[:resp.Small])).want(":2")
			long := 0
			for range picks {
				if len(client.send("HRANDFIELD b 1 WITHVALUES").reply()) > resp.Small {
					long++
				}
			}
			// The bounds are seven standard deviations from a half. A second draw would make it a quarter.
			if long < picks/2-86 || long > picks/2+86 {
				t.Errorf("at %s, the long one of two fields came up %d times in %d", node, long, picks)
			}
		})
	}
}
