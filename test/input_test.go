package test

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/transport"
)

// Bad input gets a clear error, and loses nothing.
//
//ci:long
func TestBadInput(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Config{})
	ledger := newLedger(t, c)
	ledger.payEveryone()
	node, manager := c.Nodes()[0], c.Managers()[0]
	host, _, _ := net.SplitHostPort(node.Addr)
	freeAddr := host + ":7500"

	t.Run("requests", func(t *testing.T) {
		wallet, mib := player(0), strings.Repeat("x", 1<<20)
		for name, bad := range map[string]struct{ request, reply string }{
			"a length that is no number": {"*2\r\n$3\r\nGET\r\n$x\r\n", "-ERR Protocol error"},
			"a negative length":          {"*2\r\n$3\r\nGET\r\n$-7\r\n", "-ERR Protocol error"},
			"a missing $":                {"*1\r\nPING\r\n", "-ERR Protocol error"},
			"an endless array":           {"*99999999999\r\n", "-ERR Protocol error"},
			"an endless string":          {"*1\r\n$99999999999\r\n", "-ERR Protocol error"},
			"an endless line":            {strings.Repeat(mib, 5), "-ERR"},
			"a key over 1 KiB":           {encode("SET", mib[:1025], "v"), "-ERR"},
			"a value over 1 MiB":         {encode("SET", wallet, mib+"x"), "-ERR"},
			"a request over 4 MiB":       {encode("MSET", wallet, mib, wallet, mib, wallet, mib, wallet, mib), "-ERR"},
			"an unknown command":         {encode("FLUSHALL"), "-ERR unknown command"},
			"keys in two slots":          {encode("DEL", wallet, player(1)), "-CROSSSLOT"},
			"a step that is cut short":   {encode("TXN", wallet, "a", "2", "DEL", wallet, "3", "DEL"), "-ERR"},
			"a wrong type halfway":       {encode("TXN", wallet, "b", "2", "INCR", wallet, "3", "SADD", wallet, "x"), "-WRONGTYPE"},
			"an overflow halfway":        {encode("TXN", wallet, "c", "2", "INCR", wallet, "3", "INCRBY", wallet, "9223372036854775807"), "-ERR increment or decrement would overflow"},
		} {
			conn := connect(t, node.Addr)
			go io.WriteString(conn, bad.request) // The reply may come before it has all been read.
			if reply, err := bufio.NewReader(conn).ReadString('\n'); !strings.HasPrefix(reply, bad.reply) {
				t.Errorf("%s: got %q (%v), want %s", name, reply, err, bad.reply)
			}
		}
	})

	t.Run("noise on the other ports", func(t *testing.T) {
		for _, addr := range []string{view.PeerPort.At(node.Addr), view.ControlPort.At(manager.Addr), view.RaftPort.At(manager.Addr)} {
			for _, noise := range []string{encode("PING"), strings.Repeat("\xff", 64), greeting(transport.Messages) + strings.Repeat("\xff", 64) + "\r\n"} {
				conn := connect(t, addr)
				io.WriteString(conn, noise)
				conn.(*net.TCPConn).CloseWrite()
				io.Copy(io.Discard, conn)
			}
		}
	})

	// again returns a process's arguments with some flags overridden.
	again := func(p *cluster.Process, flags ...string) []string { return slices.Concat(p.Argv[1:], flags) }

	t.Run("a folder in use", func(t *testing.T) {
		expectRefusal(t, "in use", again(node, "--listen", freeAddr)...)
		expectRefusal(t, "in use", again(manager, "--listen", freeAddr)...)
	})
	t.Run("a port that is taken", func(t *testing.T) {
		expectRefusal(t, "address already in use", again(node, "--dir", t.TempDir())...)
		expectRefusal(t, "address already in use", again(manager, "--dir", t.TempDir())...)
		expectRefusal(t, "--port", "dev", "--dir", t.TempDir(), "--host", host)
	})
	t.Run("a name that is taken", func(t *testing.T) {
		expectRefusal(t, node.Name, again(node, "--dir", t.TempDir(), "--listen", freeAddr)...)
	})
	t.Run("fewer nodes than replicas", func(t *testing.T) {
		expectRefusal(t, "replicas", "dev", "--dir", t.TempDir(), "--nodes", "4")
		expectRefusal(t, "replicas", "init", "--managers", managers(c), "--nodes", "4")
	})
	t.Run("a second init", func(t *testing.T) {
		expectRefusal(t, "already", "init", "--managers", managers(c), "--nodes", "5", "--chains", "9")
	})
	t.Run("a folder of another cluster", func(t *testing.T) {
		other := clustertest.Start(t, cluster.Config{Managers: 1, Settings: view.Settings{Replicas: 1}})
		otherLedger := newLedger(t, other)
		otherLedger.payEveryone()
		stranger := other.Nodes()[0]
		must(t, stranger.Interrupt())
		// A second --managers would add to the list, and a node that has reached its own managers ignores strangers.
		args := again(stranger)
		args[slices.Index(args, "--managers")+1] = managers(c)
		expectRefusal(t, "holds data of cluster", args...)
		must(t, stranger.Start())
		otherLedger.check()
	})

	ledger.check()
}

func encode(words ...string) string {
	request := fmt.Sprintf("*%d\r\n", len(words))
	for _, word := range words {
		request += fmt.Sprintf("$%d\r\n%s\r\n", len(word), word)
	}
	return request
}

func connect(t *testing.T, addr string) net.Conn {
	conn, err := net.Dial("tcp", addr)
	must(t, err)
	conn.SetDeadline(time.Now().Add(clustertest.Patience))
	t.Cleanup(func() { conn.Close() })
	return conn
}
