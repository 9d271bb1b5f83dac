package server

import (
	"crypto/sha256"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/server/backend"
)

// endpointID is what one of a node's ports must go by, across restarts and releases.
func endpointID(node string, port view.Port) string {
	return fmt.Sprintf("%x", sha256.Sum256(fmt.Appendf(nil, "%s/%d", node, port)))[:40]
}

func TestConnectionCommands(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		client := c.connect("a")
		for _, step := range [][2]string{
			{"ping", "+PONG"},
			{"ECHO hi", "$2 hi"},
			{"PING a b", "-ERR wrong number of arguments for 'ping' command"},
			{"NOSUCH x", "-ERR unknown command 'NOSUCH'..."},
			{"MGET a b", "-CROSSSLOT..."},
			{"SELECT 0", "+OK"},
			{"SELECT 1", "-ERR SELECT is not allowed in cluster mode"},
			{"AUTH secret", "-ERR AUTH <password> called without..."},
			{"HELLO 4", "-NOPROTO..."},
			{"HELLO 2 SETNAME shop", "*14 $6 server $5 redis $7 version $5 7.2.0 $5 proto :2..."},
			{"CLIENT GETNAME", "$4 shop"},
			{"CLIENT SETNAME 'a b'", "-ERR Client names cannot..."},
			{"CLIENT SETINFO LIB-NAME go", "+OK"},
			{"CLIENT ID", ":1"},
			{"CLIENT INFO", "$..."},
			{"CLIENT HELP", "*11 +CLIENT ID +CLIENT GETNAME..."},
			{"TIME", "*2 $..."},
			{"COMMAND COUNT", ":..."},
			{"COMMAND LIST", "*..."},
			{"PICKET CHAINS", ":2"},
			{"CLIENT ID x", "-ERR wrong number of arguments for 'client|id' command"},
			{"CLUSTER SHARDS", "-ERR unknown subcommand 'SHARDS'. Try CLUSTER HELP."},
			{"CLUSTER KEYSLOT {b}x", ":3300"},
			{"CLUSTER MYID", "$40 " + endpointID("a", view.HeadPort)},
			{"COMMAND INFO txn nosuch", "*2 *10 $3 txn..."},
			{"COMMAND GETKEYS MSET k 1 l 2", "*2 $1 k $1 l"},
			{"COMMAND GETKEYS FCALL txn 1 k id", "*1 $1 k"},
			{"COMMAND GETKEYS GET", "-ERR Invalid number..."},
			{"PICKET CELL a", ":1"},
			{"PICKET VIEW a", "*12 $5 chain :1 $4 view :1 $4 role $6 middle $5 lease :1 $9 committed :9 $11 uncommitted :0"},

			{"CLIENT TRACKING ON OPTIN", "+OK"},
			{"CLIENT CACHING YES", "+OK"},
			{"GET b", "-ERR client-side caching..."},
			{"MULTI", "+OK"},
			{"SET b 1", "+QUEUED"},
			{"DISCARD", "+OK"},
			{"GET b", "$-1"},
		} {
			client.send(step[0]).want(step[1])
		}
		client.send("SET b 1", "QUIT", "SET b 2").want("+OK", "+OK", "EOF")
		c.connect("a").send("GET b", "*x").want("$1 1", "-ERR Protocol error: invalid multibulk length", "EOF")
	})
}

func TestANodeWithNoMap(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		c.nodes["a"].known.Store(nil)
		client := c.connect("a").send("PING", "GET b", "DBSIZE", "PICKET VIEW b", "CLUSTER SLOTS", "INFO", "CLUSTER INFO").
			want("+PONG", "-UNAVAILABLE...", "-UNAVAILABLE...", "-UNAVAILABLE...", "-CLUSTERDOWN...", "$...")
		wantText(t, client.reply(), "cluster_state:fail")
		for _, request := range []string{"SET b 1", "SCAN 0", "KEYS *", "RANDOMKEY", "PICKET SCAN 0", "PICKET CHAINS", "PICKET FEED 0 0", "XREAD BLOCK 10 STREAMS b $"} {
			client.send(request).want("-" + backend.ErrNoMap.Error())
		}
		client.send("PICKET NOWAIT", "GET b", "SET b 1").want("+OK", "-WOULDWAIT...", "-UNAVAILABLE...")
	})
}

func wantText(t *testing.T, text string, parts ...string) {
	t.Helper()
	for _, part := range parts {
		if !strings.Contains(text, part) {
			t.Errorf("%q is not in %q", part, text)
		}
	}
}

func TestInfo(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		client := c.connect("a").send("SET a 1", "HGET a f", "GET b").want("+OK", "-WRONGTYPE...", "$-1")
		wantText(t, client.send("INFO").reply(), "redis_version:7.2.0", "used_cpu_user:", "used_memory_rss:", "process_id:",
			"picket_reads:2 ", "picket_writes:1 ", "picket_forwarded:2 ", "picket_questions_answered:6 ", "errorstat_WRONGTYPE:count=1 ")
		client.send("INFO cluster").want("$30 # Cluster cluster_enabled:1 ")
		wantText(t, client.send("CLUSTER INFO").reply(), "cluster_state:ok")
		a, b := endpointID("a", view.HeadPort), endpointID("b", view.HeadPort)
		wantText(t, client.send("CLUSTER NODES").reply(),
			a+" a:7000@7002 myself,master - 0 0 2 connected 0-8191\n", "a:7001@7002 slave "+b, "c:7001@7002 slave "+a)
	})
}

func TestAStockClientReadsTheMapAndTheCommands(t *testing.T) {
	c := newCluster(t, Options{})
	client := redis.NewClient(&redis.Options{Addr: c.listen("d")})
	defer client.Close()
	addresses := func() (all []string) {
		//lint:ignore SA1019 Picket has no CLUSTER SHARDS, on purpose.
		for _, slots := range client.ClusterSlots(t.Context()).Val() {
			for _, node := range slots.Nodes {
				all = append(all, fmt.Sprint(slots.End, " ", node.Addr))
			}
		}
		return all
	}
	want := []string{"8191 a:7000", "8191 b:7001", "8191 c:7001", "16383 b:7000", "16383 c:7001", "16383 a:7001"}
	if got := addresses(); !slices.Equal(got, want) {
		t.Errorf("CLUSTER SLOTS gave %q", got)
	}
	c.chains[1].setMembers("c")
	c.nodes["d"].heard[1].Store(c.chains[1].view.Load())
	if got := addresses(); !slices.Equal(got, append(want[:3], "16383 c:7000")) {
		t.Errorf("after a new view CLUSTER SLOTS gave %q", got)
	}
	commands, err := client.Command(t.Context()).Result()
	if err != nil || commands["txn"].FirstKeyPos != 1 || !commands["hget"].ReadOnly {
		t.Errorf("COMMAND gave %+v and %+v: %v", commands["txn"], commands["hget"], err)
	}
}

func TestScanAndDBSizeMeetEachKeyOnceOverAllNodes(t *testing.T) {
	c := newCluster(t, Options{})
	var keys []string
	writer := c.connect("a")
	for i := range 100 {
		keys = append(keys, fmt.Sprintf("key%02d", i))
		writer.send("SET " + keys[i] + " 1").want("+OK")
	}
	for _, secondHead := range []string{"b", "a"} {
		c.chains[1].setMembers(secondHead, "c")
		c.tell("a", "b", "c", "d")
		var seen []string
		var size int64
		for name := range c.nodes {
			client := redis.NewClient(&redis.Options{Addr: c.listen(name)})
			defer client.Close()
			size += client.DBSize(t.Context()).Val()
			for cursor := uint64(0); ; {
				var page []string
				page, cursor = client.Scan(t.Context(), cursor, "", 7).Val()
				if seen = append(seen, page...); cursor == 0 {
					break
				}
			}
		}
		if slices.Sort(seen); size != 100 || !slices.Equal(seen, keys) {
			t.Errorf("DBSIZE adds up to %d, and SCAN gave %q", size, seen)
		}
	}
}

func TestDBSizeSeesEarlierWritesAndWaitsForDirtyChains(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		c.chains[0].hold()
		client := c.connect("a").send("SET b 1", "DBSIZE")
		c.chains[0].wantWaiting(t, 1, 0)
		other := c.connect("a").send("DBSIZE")
		c.chains[0].wantWaiting(t, 1, 1)
		c.chains[0].commit()
		client.want("+OK", ":1")
		other.want(":1")
	})
}

func TestClientsAreSentToNoNodeWhoseAddressIsLeftOut(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		m := c.nodes["d"].Map()
		m.Nodes["a"] = view.NodeInfo{Name: "a"}
		// The node stands in for the head of chain 0, and chain 1 has two members left.
		listed := func(node string, port view.Port) string {
			host, number := backend.Address(m.Nodes[node], port)
			return fmt.Sprintf(`\*\d \$\d+ %s :%d [^:]*`, host, number)
		}
		want := `^\*2 \*3 :0 :8191 ` + listed("d", view.HeadPort) + ` \*4 :8192 :16383 ` + listed("b", view.HeadPort) + listed("c", view.ReplicaPort) + "$"
		if got := c.connect("d").send("CLUSTER SLOTS").reply(); !regexp.MustCompile(want).MatchString(got) {
			t.Errorf("got %s, want %s", got, want)
		}
		c.connect("d").send("CLUSTER SLOTS", "PICKET DIRECT", "SET b 1").want("*2...", "+OK", "-UNAVAILABLE...")
	})
}
