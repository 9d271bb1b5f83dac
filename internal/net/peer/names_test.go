package peer

import (
	"bytes"
	"log/slog"
	"net"
	"strings"
	"testing"

	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/dial"
	"github.com/tallow-arcade/picket/internal/net/dial/dialtest"
	"github.com/tallow-arcade/picket/internal/net/transport"
)

func TestADialOutwaitsASlowResolverAndLogsFailuresOnce(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	_, port, _ := net.SplitHostPort(listener.Addr().String())
	addr := (-view.PeerPort).At("n2:" + port)
	var log bytes.Buffer
	dns := new(dialtest.Resolver)
	mesh := NewMesh(t.Context(), Options{Network: transport.TCP{Names: dial.NewNames(dns.Lookup)},
		Logger: slog.New(slog.NewTextHandler(&log, nil)), Lookup: func(string) string { return addr }})
	for range 3 {
		mesh.Dial(t.Context(), "n2", transport.Forward)
	}
	if text := log.String(); strings.Count(text, "no such host") != 1 || !strings.Contains(text, addr) {
		t.Errorf("after three failed dials the log has %q", text)
	}

	dns.Set("n2", "127.0.0.1")
	dns.Trouble(dialTimeout*3/2, nil)
	conn, err := mesh.Dial(t.Context(), "n2", transport.Forward)
	if err != nil {
		t.Fatal(err)
	}
	conn.Close()
}
