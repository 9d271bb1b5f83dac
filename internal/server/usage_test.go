package server

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tallow-arcade/picket/internal/model/top"
)

func TestCommandsAndKeysAreCounted(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		c.connect("a").send("SET b 1 EX 100", "GET b", "QUIT").want("+OK", "$1 1", "+OK", "EOF")
		c.connect("d").send("HSET {b}h f 12345678").want(":1") // It counts at d.
		client := c.connect("a").send("GET b", "GET {b}h").want("$1 1", "-WRONGTYPE...")
		all := client.send("INFO all").reply()
		wantText(t, all, "cmdstat_get:calls=3,usec=0,usec_per_call=0.00,rejected_calls=0,failed_calls=1", "cmdstat_set:calls=1,", "db0:keys=2,expires=1,avg_ttl=99")
		if strings.Contains(all, "cmdstat_hset") {
			t.Error("a forwarded command was counted twice")
		}
		const stats = "*1 *2 :3300 *8 $9 key-count :2 $16 network-bytes-in :42 $17 network-bytes-out :91 $8 requests :5"
		client.send("CLUSTER SLOT-STATS SLOTSRANGE 3300 3300", "CLUSTER SLOT-STATS ORDERBY key-count LIMIT 1", "CLUSTER SLOT-STATS ORDERBY requests LIMIT 1").want(stats, stats, stats)
		client.send("CLUSTER SLOT-STATS SLOTSRANGE 16000 16383", "CLUSTER SLOT-STATS SLOTSRANGE 1 16384", "CLUSTER SLOT-STATS ORDERBY x").want("*0", "-ERR...", "-ERR...")
		client.send("MEMORY USAGE {b}h", "MEMORY USAGE b SAMPLES 0", "MEMORY USAGE {b}none", "MEMORY USAGE b SAMPLES -1").want(":26", ":10", "$-1", "-ERR syntax error")
	})
}

func TestAFewLargeRepliesStandOut(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		const fields, size = 4, 600_000 // The reply comes in pieces.
		for i := range fields {
			c.connect("a").send(wire("HSET", "{b}\x1b[2J", fmt.Sprint(i), strings.Repeat("v", size))).want(":1")
		}
		c.connect("d").send("CLIENT SETNAME report-job", wire("HGETALL", "{b}\x1b[2J")).want("+OK").reply()
		others := c.connect("d")
		for i := range 100 {
			others.send(fmt.Sprintf("EVAL_RO return(1) 1 k%d", i%2)).want(":1")
		}
		rows := c.nodes["d"].server.Busiest().Rows
		for kind, want := range map[top.Kind]string{top.Keys: `"{b}\x1b[2J"`, top.Tags: "{b}", top.Clients: "report-job default@", top.Commands: "hgetall"} {
			if got := rows[kind][0]; !strings.HasPrefix(got.Name, want) || got.Bytes < fields*size {
				t.Errorf("the busiest of the %s is %+v, want %s", kind, got, want)
			}
		}
		if got := rows[top.Keys][1]; got.Name != "k0" || got.Requests != 50 {
			t.Errorf("the next key is %+v", got)
		}
	})
}

func TestUsersSeeAndKillOnlyTheirOwnClients(t *testing.T) {
	asTenants(t, func(t *testing.T, c *cluster, as func(string) *client) {
		job, other := as("t1").send("CLIENT SETNAME job", "GET t1:{b}").want("+OK", "$-1"), as("t2")
		root, t2 := as("root"), as("t2")
		wantText(t, root.send("CLIENT LIST NAME job").reply(), "name=job ", "cmd=get user=t1 ", "tot-net-out=15 tot-cmds=3")
		if list := t2.send("CLIENT LIST").reply(); strings.Count(list, "user=") != 2 || strings.Count(list, "user=t2") != 2 {
			t.Errorf("a tenant is shown %s", list)
		}
		root.send("SET t1:{b} 1").want("+OK")
		if info := t2.send("INFO all").reply(); strings.Contains(info, "cmdstat") || strings.Contains(info, "db0") {
			t.Errorf("a tenant is shown %s", info)
		}
		t2.send("CLUSTER SLOT-STATS ORDERBY key-count", "CLIENT KILL USER t1", "CLIENT KILL TYPE normal").want(noKey, ":0", ":1")
		other.want("EOF")
		as("viewer").send("CLIENT KILL NAME job").want(":0")
		root.send("CLIENT KILL NAME job BOGUS 1", "CLIENT KILL nowhere:1", "CLIENT KILL NAME job USER t1").want("-ERR syntax error", "-ERR No such client", ":1")
		job.want("EOF")
		root.send("CLIENT KILL USER root SKIPME no").want(":1", "EOF")
	})
}

func TestTheSlowLogBlamesOnlyTheSlowRequest(t *testing.T) {
	asTenants(t, func(t *testing.T, c *cluster, as func(string) *client) {
		t1 := as("t1").send("CLIENT SETNAME job").want("+OK")
		c.chains[0].hold()
		t1.send("SET t1:{b} "+strings.Repeat("v", 130), "GET t1:{a}", "STRLEN t1:{b}")
		time.Sleep(200 * time.Millisecond)
		c.chains[0].commit()
		t1.want("+OK", "$-1", ":130")
		as("t2").send("SLOWLOG LEN", "SLOWLOG GET -1", "SLOWLOG RESET").want(":0", "*0", "+OK")
		wantText(t, t1.send("SLOWLOG GET").reply(), "*1 *6 :0 ", " :200000 *4 $3 SET $18 (key in slot 3300) ", "$11 (130 bytes)", "(user=t1 queued=0.0ms ", "$3 job")
		as("root").send("SLOWLOG LEN", "SLOWLOG RESET", "SLOWLOG LEN").want(":1", "+OK", ":0")
	})
}

func TestTheSlowLogCutsALongArgument(t *testing.T) {
	asTenants(t, func(t *testing.T, c *cluster, as func(string) *client) {
		root := as("root")
		c.chains[0].hold()
		root.send("SET b " + strings.Repeat("v", 130))
		time.Sleep(200 * time.Millisecond)
		c.chains[0].commit()
		wantText(t, root.want("+OK").send("SLOWLOG GET").reply(), " :200000 *4 $3 SET $1 b ", "v... (2 more bytes)")
	})
}
