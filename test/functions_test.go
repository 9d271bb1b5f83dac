package test

import (
	"context"
	"fmt"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
	"github.com/tallow-arcade/picket/internal/lab/redistest"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/server/resp"
)

// shopLibrary has functions that tell which version of it has run.
func shopLibrary(version int64) string {
	return fmt.Sprintf(`#!lua name=shop
local version = %d
redis.register_function('buy', function(keys) return {version, redis.call('INCR', keys[1]), math.random(1e12)} end)
redis.register_function{function_name='version', callback=function() return version end, flags={'no-writes'}}`, version)
}

func atNode(t testing.TB, node *cluster.Process) *redis.Client {
	conn := redis.NewClient(&redis.Options{Addr: node.Addr, MaxRetries: -1})
	t.Cleanup(func() { conn.Close() })
	return conn
}

func loadLibrary(t testing.TB, node *cluster.Process, source string) {
	t.Helper()
	conn := atNode(t, node)
	eventually(t, func(ctx context.Context) error { return conn.FunctionLoadReplace(ctx, source).Err() })
}

// finalReply repeats a request until it gets a value or a final error.
func finalReply(ctx context.Context, conn *redis.Client, words ...any) string {
	for {
		reply, err := conn.Do(ctx, words...).Result()
		if err == nil {
			return fmt.Sprint(reply)
		} else if strings.HasPrefix(err.Error(), "ERR") || strings.HasPrefix(err.Error(), "ID") || ctx.Err() != nil {
			return err.Error()
		}
		time.Sleep(10 * time.Millisecond)
	}
}

func expectVersion(t *testing.T, when string, nodes []*cluster.Process, want string) {
	t.Helper()
	for _, node := range nodes {
		if got := finalReply(clustertest.Context(t), atNode(t, node), "FCALL_RO", "version", 1, node.Name); got != want {
			t.Errorf("%s, %s ran version %q, want %q", when, node.Name, got, want)
		}
	}
}

//ci:long
func TestNoCallRunsReplacedCodeWhileNodesFail(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Config{Managers: 1, Nodes: 4, Settings: view.Settings{Chains: 4, Replicas: 3}})
	ctx, nodes := clustertest.Context(t), c.Nodes()
	loadLibrary(t, nodes[0], shopLibrary(0))

	var loaded atomic.Int64
	var stopped atomic.Bool
	var buyers sync.WaitGroup
	defer buyers.Wait()
	defer stopped.Store(true)
	for p, node := range nodes {
		conn := atNode(t, node)
		buyers.Go(func() {
			buy := func(n int) string { return finalReply(ctx, conn, "TXN", player(p), n, 4, "FCALL", "buy", 1, player(p)) }
			var replies []string
			for n := 0; !stopped.Load(); n++ {
				oldest := loaded.Load()
				replies = append(replies, buy(n))
				var version, count int64
				if _, err := fmt.Sscanf(replies[n], "[[%d %d", &version, &count); err != nil || version < oldest || count != int64(n+1) {
					t.Errorf("purchase %d at %s got %q after version %d was loaded", n+1, node.Name, replies[n], oldest)
					return
				} else if again := buy(n / 2); again != replies[n/2] {
					t.Errorf("a repeat at %s got %q, want %q", node.Name, again, replies[n/2])
					return
				}
				time.Sleep(5 * time.Millisecond)
			}
		})
	}
	replaceAt := func(node *cluster.Process) {
		loadLibrary(t, node, shopLibrary(loaded.Load()+1))
		loaded.Add(1)
	}
	for _, pauses := range []bool{true, false} {
		replaceAt(nodes[1])
		status, err := c.Status(ctx)
		must(t, err)
		head, other := c.Process(status.Chains[0].Members[0]), nodes[0] // That chain stores the functions.
		if other == head {
			other = nodes[1]
		}
		if pauses {
			head.Pause()
			replaceAt(other)
			head.Resume()
		} else {
			head.Kill()
			replaceAt(other)
			must(t, head.Start())
		}
		expectVersion(t, "after a failure", nodes, fmt.Sprint(loaded.Load()))
		awaitWhole(t, c)
	}
	c.Managers()[0].Kill()
	replaceAt(nodes[2])
	expectVersion(t, "with no manager", nodes, fmt.Sprint(loaded.Load()))
}

//ci:long
func TestFunctionsOutlastRestartsMovesAndRestores(t *testing.T) {
	t.Parallel()
	start := func(chains int) *cluster.Cluster {
		return clustertest.Start(t, cluster.Config{Managers: 1, Settings: view.Settings{Chains: chains, Replicas: 2}})
	}
	c, dir := start(2), t.TempDir()
	for _, name := range []string{"a", "b"} { // The catalog then outgrows a small reply.
		loadLibrary(t, c.Nodes()[0], fmt.Sprintf("#!lua name=%s\nredis.register_function('%[1]s', function() end) --%s", name, strings.Repeat("\xff", 250<<10)))
	}
	loadLibrary(t, c.Nodes()[0], shopLibrary(1))
	picket(t, c, "backup", dir+"/backup")
	archiveDuring(t, clustertest.Binary(t), c, dir+"/archive", func() { loadLibrary(t, c.Nodes()[1], shopLibrary(2)) })

	reshape(t, c, "chain split 0")
	_, err := c.AddNode()
	must(t, err)
	c.KillAll()
	must(t, c.StartAll())
	expectVersion(t, "after a split and a restart", c.Nodes(), "2")
	c.KillAll()

	for want, source := range map[string][]string{"1": {dir + "/backup"}, "2": {dir + "/archive", "--to", time.Now().UTC().Format(time.RFC3339Nano)}} {
		restored := start(3)
		picket(t, restored, append([]string{"restore"}, source...)...)
		expectVersion(t, "after a restore", restored.Nodes(), want)
		for _, node := range restored.Nodes() {
			if got := finalReply(clustertest.Context(t), atNode(t, node), "DBSIZE"); got != "0" {
				t.Errorf("%s counts %s keys, want none", node.Name, got)
			}
		}
		restored.KillAll()
	}
}

//ci:long
func TestFunctionsFromStockClusterClients(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Config{Managers: 1, Settings: view.Settings{Chains: 6, Replicas: 3}})
	host, port, _ := strings.Cut(c.NodeAddrs()[0], ":")
	if got := strings.Join(strings.Fields(run(t, "/usr/bin/python3", "clients/functions.py", host, port)), " "); got != "py 5 7 [6]" {
		t.Errorf("redis-py got %q", got)
	}
	ctx, stock := clustertest.Context(t), redis.NewClusterClient(&redis.ClusterOptions{Addrs: c.NodeAddrs(), ReadTimeout: time.Minute})
	defer stock.Close()
	must(t, stock.ForEachMaster(ctx, func(ctx context.Context, master *redis.Client) error {
		return master.FunctionLoad(ctx, shopLibrary(1)).Err()
	}))
	if got, err := stock.FCall(ctx, "buy", []string{"k"}).Int64Slice(); err != nil || got[0] != 1 || got[1] != 1 {
		t.Errorf("go-redis got %v, %v", got, err)
	}
	if got, err := stock.FunctionList(ctx, redis.FunctionListQuery{WithCode: true}).Result(); err != nil || len(got) != 1 || got[0].Code != shopLibrary(1) {
		t.Errorf("go-redis listed %v, %v", got, err)
	}
	must(t, stock.ForEachMaster(ctx, func(ctx context.Context, master *redis.Client) error { return master.FunctionDelete(ctx, "shop").Err() }))
	expectVersion(t, "after its deletion", c.Nodes(), "ERR Function not found")
}

// functionTalk has a request on each line, with | between its words. LIB stands for a library's first line, and REG for redis.register_function.
const functionTalk = `FUNCTION|LIST
FCALL|f|0
FUNCTION|LOAD|return 1
FUNCTION|LOAD|#!lua\nreturn 1
FUNCTION|LOAD|#!lua name=a
FUNCTION|LOAD|#!lua name=a name=b\n
FUNCTION|LOAD|#!lua name=a x=b\n
FUNCTION|LOAD|#!js name=a\n
FUNCTION|LOAD|#!lua name=a-b\nREG('f', function() end)
FUNCTION|LOAD|LIB return 1
FUNCTION|LOAD|LIB (
FUNCTION|LOAD|LIB while true do end
FUNCTION|LOAD|LIB REG('f')
FUNCTION|LOAD|LIB REG('f', 1)
FUNCTION|LOAD|LIB REG('f g', function() end)
FUNCTION|LOAD|LIB REG('f', function() end) REG('f', function() end)
FUNCTION|LOAD|LIB REG{function_name='f', callback=function() end, flags={'odd'}}
FUNCTION|LOAD|LIB REG{function_name='f', callback=function() end, odd=1}
FUNCTION|LOAD|LIB redis.call('SET', 'k', 1) REG('f', function() end)
FUNCTION|LOAD|ODD|LIB REG('f', function() end)
FUNCTION|LOAD|LIB REG{function_name='f', description='d', flags={'no-writes'}, callback=function(k, a) return redis.call(a[1], k[1]) end}
FUNCTION|LOAD|LIB REG{function_name='f', description='d', flags={'no-writes'}, callback=function(k, a) return redis.call(a[1], k[1]) end}
FUNCTION|LOAD|LIB REG('g', function() end)
FUNCTION|LOAD|#!lua name=other\nREG('F', function() end)
FUNCTION|LIST
FUNCTION|LIST|LIBRARYNAME|l*|WITHCODE
FUNCTION|LIST|LIBRARYNAME|x*
FUNCTION|LIST|LIBRARYNAME
FCALL|f|1|k|EXISTS
FCALL_RO|F|1|k|GET
FCALL|f|1|k|INCR
FCALL|f|2|k
FCALL|f|-1
FCALL|f
FUNCTION|LOAD|REPLACE|LIB REG('g', function(k, a) return {#k, a, redis.call('INCR', k[1])} end) REG('late', function() REG('x', type) end) REG('no', function() return redis.error_reply('NO gems') end)
FCALL|f|0
FCALL|g|1|k|a|b
FCALL_RO|g|1|k
FCALL|late|0
FCALL|no|0
EVAL|REG('x', type)|0
MULTI
FCALL|g|1|k
FCALL|f|1|k
GET|k
EXEC
FUNCTION|DELETE|other
FUNCTION|DELETE|lib
FUNCTION|DELETE|lib
FCALL|g|1|k
FUNCTION|LOAD|LIB REG('g', function() end)
FUNCTION|LIST
FUNCTION|FLUSH|ODD
FUNCTION|FLUSH|SYNC
FUNCTION|LIST
FCALL|g|0`

//ci:long
func TestFunctionsBehaveAsInRedis(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Config{Managers: 1, Settings: view.Settings{Chains: 1, Replicas: 1}})
	ours, err := net.Dial("tcp", c.NodeAddrs()[0])
	must(t, err)
	defer ours.Close()
	theirs := redistest.Start(t)()
	spelled := strings.NewReplacer("LIB ", "#!lua name=lib\n", "REG", "redis.register_function", `\n`, "\n")
	for line := range strings.SplitSeq(functionTalk, "\n") {
		var words [][]byte
		for word := range strings.SplitSeq(spelled.Replace(line), "|") {
			words = append(words, []byte(word))
		}
		ask := func(conn net.Conn) string {
			must(t, conn.SetDeadline(time.Now().Add(clustertest.Patience)))
			_, err := conn.Write(resp.AppendRequest(nil, words))
			must(t, err)
			reply, err := resp.NewReplyReader(conn).Await()
			must(t, err)
			return string(reply)
		}
		if got, want := ask(ours), ask(theirs); got != want && strings.HasPrefix(got, "-ERR ") && strings.HasPrefix(want, "-ERR ") {
			t.Logf("%s\n the error is worded %q\n and not %q", line, got, want)
		} else if got != want {
			t.Errorf("%s\n got %q\nwant %q", line, got, want)
		}
	}
}
