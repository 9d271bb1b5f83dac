package manager

import (
	"context"
	"net"
	"time"

	"github.com/hashicorp/raft"

	"github.com/tallow-arcade/picket/internal/transport"
	"github.com/tallow-arcade/picket/internal/view"
)

// streams gives Raft its connections, through the Network and by managers' names.
type streams struct {
	net.Listener
	ctx     context.Context
	roster  *roster
	network transport.Network
}

func (s *streams) Addr() net.Addr { return managerName(s.roster.self) }

func (s *streams) Accept() (net.Conn, error) { return s.own(s.Listener.Accept()) }

func (s *streams) Dial(name raft.ServerAddress, _ time.Duration) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(s.ctx, noteTimeout)
	defer cancel()
	return s.own(s.network.Dial(ctx, view.RaftPort.At(s.roster.addr(string(name)))))
}

// own closes the connection when the manager stops, which the library does not.
func (s *streams) own(conn net.Conn, err error) (net.Conn, error) {
	if err != nil {
		return nil, err
	}
	return ownedConn{conn, context.AfterFunc(s.ctx, func() { conn.Close() })}, nil
}

type ownedConn struct {
	net.Conn
	disown func() bool
}

func (c ownedConn) Close() error {
	c.disown()
	return c.Conn.Close()
}

type managerName string

func (n managerName) Network() string { return "picket" }
func (n managerName) String() string  { return string(n) }
