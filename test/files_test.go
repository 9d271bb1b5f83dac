package test

import (
	"bufio"
	"io"
	"net"
	"strings"
	"testing"

	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// Idle connections, on any port, must leave a node the files that its disk needs.
//
//ci:long
func TestIdleConnectionsLeaveFilesForTheDisk(t *testing.T) {
	t.Parallel()
	const limit = 512
	c := clustertest.Start(t, cluster.Config{Managers: 1, Nodes: 1, Settings: view.Settings{Replicas: 1, Chains: 1},
		Prepare: func(p *cluster.Process) {
			p.Argv = append([]string{"/bin/sh", "-c", `ulimit -n 512 && exec "$@"`, "sh"}, p.Argv...)
		}})
	node := c.Nodes()[0]
	writer := connect(t, node.Addr)
	replies := bufio.NewReader(writer)
	save := func() {
		io.WriteString(writer, encode("SET", "save", strings.Repeat("x", 1<<20)))
		if reply, err := replies.ReadString('\n'); reply != "+OK\r\n" {
			t.Fatalf("a write got %q (%v)", reply, err)
		}
	}
	save()
	var last net.Conn
	for _, port := range []view.Port{view.PeerPort, view.NodeAdminPort, view.HeadPort} {
		for range limit {
			last = connect(t, port.At(node.Addr))
		}
	}
	if reply, err := bufio.NewReader(last).ReadString('\n'); !strings.HasPrefix(reply, "-ERR max number of clients") {
		t.Errorf("the last client got %q (%v)", reply, err)
	}
	for range 100 { // enough for new files of every kind
		save()
	}
}
