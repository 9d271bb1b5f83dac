package manager

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	"github.com/hashicorp/raft"

	"github.com/tallow-arcade/picket/internal/control"
	"github.com/tallow-arcade/picket/internal/peer"
	"github.com/tallow-arcade/picket/internal/transport"
	"github.com/tallow-arcade/picket/internal/view"
)

// streams gives Raft its connections, through the Network and by managers' names.
// Raft itself would follow whoever has the higher term, so each begins with a greeting (I2).
type streams struct {
	net.Listener
	ctx      context.Context
	roster   *roster
	network  transport.Network
	identity *noteReplicator
}

func (s *streams) Addr() net.Addr { return managerName(s.roster.self) }

func (s *streams) Accept() (net.Conn, error) {
	conn, err := s.own(s.Listener.Accept())
	if err != nil {
		return nil, err
	}
	return &greetedConn{Conn: conn, identity: s.identity}, nil
}

func (s *streams) Dial(name raft.ServerAddress, _ time.Duration) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(s.ctx, noteTimeout)
	defer cancel()
	conn, err := s.own(s.network.Dial(ctx, view.RaftPort.At(s.roster.addr(string(name)))))
	if err != nil || s.identity.ungreeting(string(name)) {
		return conn, err
	}
	if err := greet(conn, s.identity.introduce(string(name))); err != nil {
		conn.Close()
		return nil, fmt.Errorf("greeting %s: %w", name, err)
	}
	return conn, nil
}

// greetingMark is the first byte of a greeting, and of no call of the library's.
const greetingMark = 'p'

func greet(conn net.Conn, self control.Caller) error {
	if _, err := conn.Write([]byte{greetingMark}); err != nil {
		return err
	}
	if err := peer.WriteJSON(conn, self); err != nil {
		return err
	}
	var refusal string
	if err := peer.ReadJSON(conn, &refusal); err != nil || refusal == "" {
		return err
	}
	return errors.New(refusal)
}

// greetedConn takes the greeting at its first Read, so that a slow caller holds up no other.
type greetedConn struct {
	net.Conn
	identity *noteReplicator
	admitted bool
}

func (c *greetedConn) Read(p []byte) (int, error) {
	if c.admitted || len(p) == 0 {
		return c.Conn.Read(p)
	}
	c.SetReadDeadline(time.Now().Add(raftTimeout))
	_, err := io.ReadFull(c.Conn, p[:1])
	c.SetReadDeadline(time.Time{})
	if err != nil {
		return 0, err
	}
	if p[0] != greetingMark {
		if c.admitted = c.identity.ungreeting(""); !c.admitted {
			return 0, errors.New("the caller does not say who it is")
		}
		return 1, nil
	}
	var caller control.Caller
	if err := peer.ReadJSON(c.Conn, &caller); err != nil {
		return 0, err
	}
	if err := c.identity.admit(caller, false); err != nil {
		peer.WriteJSON(c.Conn, err.Error())
		return 0, io.EOF // The caller logs why.
	}
	if err := peer.WriteJSON(c.Conn, ""); err != nil {
		return 0, err
	}
	c.admitted = true
	return c.Conn.Read(p)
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
