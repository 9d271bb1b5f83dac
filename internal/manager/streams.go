package manager

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"sync/atomic"
	"time"

	"github.com/hashicorp/raft"

	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/control"
	"github.com/tallow-arcade/picket/internal/net/peer"
	"github.com/tallow-arcade/picket/internal/net/transport"
	"github.com/tallow-arcade/picket/internal/sys/footprint"
	"github.com/tallow-arcade/picket/internal/sys/wait"
)

// streams gives Raft its connections, through the Network and by managers' names.
// Raft itself would follow whoever has the higher term, so each begins with a greeting (I2).
type streams struct {
	net.Listener
	ctx      context.Context
	roster   *roster
	network  transport.Network
	identity *noteReplicator
	admitted chan net.Conn
	closed   chan struct{}
	spares   map[string]chan net.Conn // by manager
}

// maxUngreeted bounds what strangers can hold of the Raft port.
const maxUngreeted = 1024

func newStreams(ctx context.Context, m *manager, listener net.Listener) *streams {
	s := &streams{Listener: listener, ctx: ctx, roster: m.roster, network: m.Network, identity: m.noteReplicator,
		admitted: make(chan net.Conn), closed: make(chan struct{})}
	go s.listen()
	return s
}

func (s *streams) Addr() net.Addr { return managerName(s.roster.self) }

// Accept returns only callers that have been admitted, since the library gives each a large buffer.
func (s *streams) Accept() (net.Conn, error) {
	select {
	case conn := <-s.admitted:
		return conn, nil
	case <-s.closed:
		return nil, net.ErrClosed
	}
}

// listen runs until the listener is closed.
func (s *streams) listen() {
	defer close(s.closed)
	// Each new connection takes the place of the oldest, and closes it if that has not greeted yet.
	ungreeted := make([]atomic.Pointer[net.Conn], min(maxUngreeted, footprint.OpenFiles().Strangers))
	for i := 0; ; i++ {
		conn, err := s.own(s.Listener.Accept())
		if errors.Is(err, net.ErrClosed) || s.ctx.Err() != nil {
			return
		} else if err != nil { // Most likely out of file descriptors, which passes.
			wait.Sleep(s.ctx, raftRedial)
			continue
		}
		place := &ungreeted[i%len(ungreeted)]
		if oldest := place.Swap(&conn); oldest != nil {
			(*oldest).Close()
		}
		go func() {
			ok := s.takeGreeting(conn)
			if !place.CompareAndSwap(&conn, nil) || !ok {
				conn.Close()
				return
			}
			select {
			case s.admitted <- conn:
			case <-s.closed:
				conn.Close()
			}
		}()
	}
}

// sparesEach is for a new leader's heartbeats, its entries, and a vote that is still under way.
// A heartbeat that had to wait for a new connection could outlast raftTimer, and cost it the lead.
const sparesEach = 3

// withSpares must come before the first Dial.
func (s *streams) withSpares() *streams {
	s.spares = map[string]chan net.Conn{}
	for _, name := range s.roster.others() {
		s.spares[name] = make(chan net.Conn)
		for range sparesEach {
			go s.keepSpare(name, s.spares[name])
		}
	}
	return s
}

// keepSpare has a fresh connection ready for a manager in another region. Followers have none to each other, and an election would wait three trips for one.
func (s *streams) keepSpare(name string, offer chan<- net.Conn) {
	for wait.Sleep(s.ctx, managerRefresh) {
		if !s.identity.timing().Distant() {
			continue
		}
		conn, err := s.dial(raft.ServerAddress(name))
		if err != nil {
			continue
		}
		go func() {
			select {
			case offer <- conn:
			case <-time.After(raftTimeout):
				conn.Close()
			}
		}()
		wait.Sleep(s.ctx, raftTimeout*2/3) // The next is ready before this one goes.
	}
}

func (s *streams) Dial(name raft.ServerAddress, _ time.Duration) (net.Conn, error) {
	select {
	case conn := <-s.spares[string(name)]:
		return conn, nil
	default:
		return s.dial(name)
	}
}

func (s *streams) dial(name raft.ServerAddress) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(s.ctx, s.identity.timing().Dial(noteTimeout))
	defer cancel()
	conn, err := s.own(s.network.Dial(ctx, view.RaftPort.At(s.roster.addr(string(name)))))
	if err != nil {
		return nil, err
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

// takeGreeting is the other side of greet. It is for the caller to log a refusal.
func (s *streams) takeGreeting(conn net.Conn) (ok bool) {
	first := make([]byte, 1)
	conn.SetReadDeadline(time.Now().Add(raftTimeout))
	if _, err := io.ReadFull(conn, first); err != nil {
		return false
	}
	conn.SetReadDeadline(time.Time{})
	if first[0] != greetingMark {
		return false
	}
	var caller control.Caller
	if peer.ReadJSON(conn, &caller) != nil {
		return false
	}
	if err := s.identity.admit(caller, false); err != nil {
		peer.WriteJSON(conn, err.Error())
		return false
	}
	return peer.WriteJSON(conn, "") == nil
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
