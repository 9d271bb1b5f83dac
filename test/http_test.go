package test

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"strings"
	"sync"
	"testing"

	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// Every HTTP port refuses large requests, and makes room for a health check among any number of idle connections.
func TestHTTPPortsAreBounded(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Config{Managers: 1, Settings: view.Settings{Replicas: 1}})
	node, manager := c.Nodes()[0], c.Managers()[0]
	adminPorts := []string{view.NodeAdminPort.At(node.Addr), view.ManagerAdminPort.At(manager.Addr)}
	send := func(addr, request string) net.Conn {
		conn := connect(t, addr)
		go io.WriteString(conn, request)
		return conn
	}
	for _, addr := range append(adminPorts, view.ControlPort.At(manager.Addr)) {
		for request, want := range map[string]string{
			"GET /healthz HTTP/1.1\r\nHost: a\r\n" + strings.Repeat("a:b\r\n", 20_000) + "\r\n":                                  "HTTP/1.1 431",
			"POST /debug/pprof/symbol HTTP/1.1\r\nHost: a\r\nContent-Length: 30000000\r\n\r\n" + strings.Repeat("1", 30_000_000): "HTTP/1.1 413",
		} {
			got := make([]byte, len(want))
			if _, err := io.ReadFull(send(addr, request), got); string(got) != want {
				t.Errorf("%s answered %.30q with %q (%v), want %s", addr, request, got, err, want)
			}
		}
	}

	for i, process := range []*cluster.Process{node, manager} {
		// Each of these promises a body, and never sends it.
		var sending sync.WaitGroup
		for range 1000 {
			conn := connect(t, adminPorts[i])
			sending.Go(func() { io.WriteString(conn, "POST /healthz HTTP/1.1\r\nHost: a\r\nContent-Length: 9\r\n\r\n") })
		}
		sending.Wait()
		response, err := http.Get("http://" + adminPorts[i] + "/healthz")
		must(t, err)
		response.Body.Close()
		files, err := os.ReadDir(fmt.Sprintf("/proc/%d/fd", process.PID()))
		if must(t, err); len(files) > 500 {
			t.Errorf("%s has %d files open", process.Name, len(files))
		}
	}
}
