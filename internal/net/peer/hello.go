package peer

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"slices"
	"strings"
	"time"

	"github.com/tallow-arcade/picket/internal/model/format"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/transport"
)

const (
	dialTimeout  = time.Second
	helloTimeout = 5 * time.Second
)

// hello follows the greeting, so that nothing is taken from another cluster, or
// by a node that has merely inherited an address.
type hello struct {
	Cluster string        `json:"cluster"`
	From    view.NodeInfo `json:"from"`
	To      string        `json:"to"`
	// Each side must know the format that the other's map requires. So a process that is
	// too old gets no new bytes, even if a manager with an old disk has let it in (U3).
	Knows    format.Range `json:"knows"`
	Requires format.Level `json:"requires,omitempty"`
	// Marks are those of the caller's managers.
	Marks []string `json:"marks,omitempty"`
	// Doubted says that the address may be another cluster's, so only a node that is sure of the marks may go on (I8).
	Doubted bool `json:"doubted,omitempty"`
}

// move is a node's own word that it has left the address in the map. It holds until the managers have a say.
type move struct{ from, to string }

func (m *Mesh) locate(node string) string {
	addr := m.Lookup(node)
	if heard, ok := m.heardAt.Load(node); ok {
		if moved := heard.(move); moved.from == addr && !m.led() {
			return moved.to
		}
		m.heardAt.CompareAndDelete(node, heard)
	}
	return addr
}

// follow notes where a caller is, or refuses one that may be a copy of the node whose name it gives (I4, I5).
func (m *Mesh) follow(h hello) error {
	ours := m.marks()
	// A copy's managers may have our managers' addresses, but never their processes.
	// A node that has no leader may know only of processes that have since restarted, so it goes by addresses too.
	byProcess := h.Doubted && m.led()
	shared := slices.ContainsFunc(h.Marks, func(mark string) bool {
		return slices.Contains(ours, mark) && !(byProcess && isAddress(mark))
	})
	if !shared && (h.Doubted || len(ours) > 0 && len(h.Marks) > 0) {
		return fmt.Errorf("the caller %q has other managers; it may belong to a copy of this cluster", h.From.Name)
	}
	if h.From.Addr == "" { // an operator's command
		return nil
	}
	if shared && m.Believe != nil {
		m.Believe(h.From.Addr)
	}
	mapped := m.awaitAddress(h.From.Name)
	if h.From.Addr == mapped {
		m.heardAt.Delete(h.From.Name)
		return nil
	}
	if m.led() {
		return fmt.Errorf("the caller says that it is %s at %s, but the map has that node at %q; "+
			"it has just moved or joined, or else runs on a copy of that node's folder", h.From.Name, h.From.Addr, mapped)
	}
	m.heardAt.Store(h.From.Name, move{mapped, h.From.Addr})
	return nil
}

// awaitAddress gives the map a moment to name a new node, which may have had that same map first. Its clients' requests are waiting.
func (m *Mesh) awaitAddress(node string) string {
	const within, lookEvery = 300 * time.Millisecond, 2 * time.Millisecond
	for due := time.Now().Add(within); m.Lookup(node) == "" && m.led() && time.Now().Before(due); {
		time.Sleep(lookEvery)
	}
	return m.Lookup(node)
}

func isAddress(mark string) bool { return strings.Contains(mark, ":") }

func (m *Mesh) led() bool { return m.Led != nil && m.Led() }

func (m *Mesh) marks() []string {
	if m.Marks == nil {
		return nil
	}
	return m.Marks()
}

// Dial connects to a node's peer port. The other side calls ReadHello.
func (m *Mesh) Dial(ctx context.Context, node string, purpose transport.Purpose) (net.Conn, error) {
	h := hello{Cluster: m.Cluster, From: m.Self, To: node, Knows: format.Known, Requires: m.requiredFormat(), Marks: m.marks()}
	h.Doubted = m.Doubted != nil && m.Doubted(node)
	addr := m.locate(node)
	if addr == "" {
		return nil, fmt.Errorf("the address of node %s is not known yet", node)
	}
	conn, err := m.connect(ctx, view.PeerPort.At(addr))
	m.logDial(node, addr, err)
	if err != nil {
		m.heardAt.Delete(node) // The manager may know better by now.
		return nil, err
	}
	if err = transport.Greet(conn, purpose); err == nil {
		err = WriteJSON(conn, h)
	}
	if err != nil {
		conn.Close()
		return nil, err
	}
	return conn, nil
}

func (m *Mesh) connect(ctx context.Context, addr string) (net.Conn, error) {
	if err := transport.AwaitName(ctx, m.Network, addr); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	return m.Network.Dial(ctx, addr)
}

// logDial logs only the first of a run of failures at one address, since links dial many times a second.
func (m *Mesh) logDial(node, addr string, err error) {
	if err == nil {
		m.failingAt.Delete(node)
	} else if m.Logger != nil && !errors.Is(err, context.Canceled) {
		if before, _ := m.failingAt.Swap(node, addr); before != addr {
			m.Logger.Warn("cannot connect to a node; still trying", "peer", node, "addr", addr, "error", err)
		}
	}
}

// ReadHello returns the name of the node that dialled.
func (m *Mesh) ReadHello(conn net.Conn) (string, error) {
	h, err := m.readHello(conn, false)
	return h.From.Name, err
}

// ReadOperatorsHello returns the newest format that a command knows. It need not know the levels after format.Backups.
func (m *Mesh) ReadOperatorsHello(conn net.Conn) (format.Level, error) {
	h, err := m.readHello(conn, true)
	return h.Knows.Newest, err
}

func (m *Mesh) readHello(conn net.Conn, operator bool) (hello, error) {
	var h hello
	if err := ReadJSON(conn, &h); err != nil {
		return hello{}, err
	}
	if h.Cluster != m.Cluster || h.To != m.Self.Name {
		return hello{}, fmt.Errorf("%s is looking for node %s of cluster %s, but this is %s of cluster %s",
			h.From.Name, h.To, h.Cluster, m.Self.Name, m.Cluster)
	}
	if err := format.Known.Check("node "+h.From.Name, h.Requires); err != nil {
		return hello{}, err
	}
	required := m.requiredFormat()
	if operator && h.Knows.Newest >= format.Backups {
		required = min(required, h.Knows.Newest)
	}
	if err := h.Knows.Check("the cluster", required); err != nil {
		return hello{}, fmt.Errorf("refusing %s: %w", h.From.Name, err)
	}
	return h, m.follow(h)
}

func (m *Mesh) requiredFormat() format.Level {
	if m.RequiredFormat == nil {
		return 0
	}
	return m.RequiredFormat()
}

// maxJSON has room for a position of each chain. A value of 64 KiB or more has a length of 0, and then one of four bytes.
const maxJSON = 1 << 20

// WriteJSON sends a small value at the start of a connection.
func WriteJSON(conn net.Conn, value any) error {
	encoded, err := json.Marshal(value)
	if err != nil {
		return err
	}
	size := binary.BigEndian.AppendUint16(nil, uint16(len(encoded)))
	if len(encoded) > math.MaxUint16 {
		size = binary.BigEndian.AppendUint32([]byte{0, 0}, uint32(len(encoded)))
	}
	_, err = conn.Write(append(size, encoded...))
	return err
}

// ReadJSON reads what WriteJSON sent, and not a byte more.
func ReadJSON(conn net.Conn, value any) error {
	conn.SetReadDeadline(time.Now().Add(helloTimeout))
	defer conn.SetReadDeadline(time.Time{})
	size := make([]byte, 4)
	_, err := io.ReadFull(conn, size[2:])
	if err == nil && binary.BigEndian.Uint32(size) == 0 {
		_, err = io.ReadFull(conn, size)
	}
	if err != nil {
		return err
	} else if binary.BigEndian.Uint32(size) > maxJSON {
		return fmt.Errorf("a message of %d bytes is too long", binary.BigEndian.Uint32(size))
	}
	encoded := make([]byte, binary.BigEndian.Uint32(size))
	if _, err := io.ReadFull(conn, encoded); err != nil {
		return err
	}
	return json.Unmarshal(encoded, value)
}
