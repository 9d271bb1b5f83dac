package server

import (
	"io"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallow-arcade/picket/internal/command/script"
)

func TestScripts(t *testing.T) {
	const add = "return(redis.call('incrby',KEYS[1],ARGV[1]))"
	sha := script.SHA([]byte(add))
	onEachKindOfNode(t, func(t *testing.T, c *cluster, client *client) {
		step := "TXN b id 5 EVALSHA " + sha + " 1 b 10"
		client.send("EVALSHA "+sha+" 1 b 1", step, "SCRIPT EXISTS "+sha).want("-NOSCRIPT...", "-NOSCRIPT...", "*1 :0")
		client.send("MULTI", "INCR b", "EVALSHA "+sha+" 1 b 1", "EXEC").want("+OK", "+QUEUED", "+QUEUED", "-EXECABORT...")
		client.send(wire("EVAL", add, "1", "b", "1"), "EVALSHA "+sha+" 1 b 1", step, "GET b").want(":1", ":2", "*1 :12", "$2 12")
		client.send("SCRIPT FLUSH", "EVALSHA "+sha+" 1 b 1", step+"0", step).want("+OK", "-NOSCRIPT...", "-NOSCRIPT...", "*1 :12")
		client.send(wire("TXN", "b", "id", "5", "EVAL", add, "1", "b", "10"), "SCRIPT FLUSH").want("*1 :12", "+OK")
		client.send(wire("SCRIPT", "LOAD", add), "SCRIPT LOAD (").want("$40 "+sha, "-ERR Error compiling script...")
		client.send("MULTI", "EVALSHA "+sha+" 1 b 1", "PING", step, "EXEC").want("+OK", "+QUEUED", "+QUEUED", "+QUEUED", "*3 :13 +PONG *1 :12")
		client.send("EVALSHA_RO " + sha + " 1 b 1").want("-ERR Write commands are not allowed...")
		client.send(wire("EVAL", "return {err = 'MOVED 1 a'}", "1", "b"), "EVAL return(7) 0", "EVAL_RO return(8) 0").want("-ERR script: MOVED 1 a", ":7", ":8")
		client.send("COMMAND GETKEYS EVAL_RO x 2 a b c", "COMMAND GETKEYS EVAL x 0").want("*2 $1 a $1 b", "-ERR The command has no key...")
	})
}

// Such a script has to leave the event loop, and the reply may come in pieces. Those of its commands must not be among them.
func TestReadOnlyScriptsThatAreLongOrLarge(t *testing.T) {
	onEachKindOfNode(t, func(t *testing.T, c *cluster, client *client) {
		value := strings.Repeat("v", 700_000)
		client.send(wire("SET", "b", value)).want("+OK")
		client.send(wire("EVAL_RO", "return #redis.call('mget', KEYS[1], KEYS[1], KEYS[1])", "1", "b")).want(":3")
		client.send(wire("EVAL_RO", "for i = 1, 1e5 do end return 1", "1", "b")).want(":1")
		large := wire("EVAL_RO", "local v = redis.call('get', KEYS[1]) return {v, {v, v}, v, v}", "1", "b")
		item := " $700000 " + value
		want := "*4" + item + " *2" + item + item + item + item
		client.send(large, "INCR {b}n", large).want(want, ":1", want)
		client.send("MULTI", large, "PING", large, "EXEC").want("+OK", "+QUEUED", "+QUEUED", "+QUEUED", "*3 "+want+" +PONG "+want)
	})
}

func TestAReadOnlyUserRunsOnlyReadOnlyScripts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, Options{Users: testUsers(t)})
		const del = "return(redis.call('del',KEYS[1]))"
		c.connect("d").send("EVAL_RO return 0", "SCRIPT LOAD return").want("-NOAUTH...", "-NOAUTH...")
		viewer := c.connect("d").send("AUTH viewer look", wire("SCRIPT", "LOAD", del)).want("+OK", "$40 ...")
		for _, request := range []string{"EVAL return 1 b", "EVALSHA " + script.SHA([]byte(del)) + " 1 b", "TXN b id 2 GET b", "SCRIPT FLUSH"} {
			viewer.send(request).want("-NOPERM...")
		}
		viewer.send(wire("EVAL_RO", del, "1", "b"), wire("EVAL", "#!lua flags=no-writes\n"+del, "1", "b"), "EVAL_RO return(1) 1 b").
			want("-ERR Write commands are not allowed...", "-ERR Write commands are not allowed...", ":1")
	})
}

// A script's reply is whole in memory while it is streamed.
func TestSlowReadersOfScriptsHoldLittleAndHoldUpNoOtherRead(t *testing.T) {
	eachRoute(t, func(t *testing.T, c *cluster, node string) {
		const readers = 40
		other := c.connect(node).pour(encode("SET", "b", mib)).want("+OK")
		unread := &c.nodes[node].server.shared.Budget.Unread.Used
		unread.Add(1 << 30) // So each has only one piece unread.
		defer unread.Add(-1 << 30)
		before := liveHeap()
		var slowly sync.WaitGroup
		defer slowly.Wait()
		for range readers {
			slow := c.connect(node).send(wire("EVAL_RO", "local s, t = ('x'):rep(1e4), {} for i = 1, 800 do t[i] = s end return t", "1", "b"))
			defer slow.socket.Close()
			slowly.Go(func() { io.Copy(io.Discard, pace{slow.socket}) })
			synctest.Wait()
		}
		if held := liveHeap() - before; held > readers*4<<20 {
			t.Errorf("%d readers hold %d MiB", readers, held>>20)
		}
		began := time.Now()
		if other.send("MGET b b").want("*2" + strings.Repeat(" $1048576 "+mib, 2)); time.Since(began) > 0 {
			t.Errorf("another stream took %v", time.Since(began))
		}
	})
}
