package peer

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"time"

	"github.com/tallow-arcade/picket/internal/format"
	"github.com/tallow-arcade/picket/internal/transport"
	"github.com/tallow-arcade/picket/internal/view"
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
}

// Dial connects to a node's peer port. The other side calls ReadHello.
func (m *Mesh) Dial(ctx context.Context, node string, purpose transport.Purpose) (net.Conn, error) {
	addr := m.Lookup(node)
	if heard, ok := m.heardAt.Load(node); ok {
		addr = heard.(string)
	}
	if addr == "" {
		return nil, fmt.Errorf("the address of node %s is not known yet", node)
	}
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	conn, err := m.Network.Dial(ctx, view.PeerPort.At(addr))
	if err != nil {
		m.heardAt.Delete(node) // The manager may know better by now.
		return nil, err
	}
	if err = transport.Greet(conn, purpose); err == nil {
		err = WriteJSON(conn, hello{Cluster: m.Cluster, From: m.Self, To: node, Knows: format.Known, Requires: m.requiredFormat()})
	}
	if err != nil {
		conn.Close()
		return nil, err
	}
	return conn, nil
}

// ReadHello returns the name of the node that dialled.
func (m *Mesh) ReadHello(conn net.Conn) (string, error) {
	var h hello
	if err := ReadJSON(conn, &h); err != nil {
		return "", err
	}
	if h.Cluster != m.Cluster || h.To != m.Self.Name {
		return "", fmt.Errorf("%s is looking for node %s of cluster %s, but this is %s of cluster %s",
			h.From.Name, h.To, h.Cluster, m.Self.Name, m.Cluster)
	}
	if err := format.Known.Check("node "+h.From.Name, h.Requires); err != nil {
		return "", err
	}
	if err := h.Knows.Check("the cluster", m.requiredFormat()); err != nil {
		return "", fmt.Errorf("refusing %s: %w", h.From.Name, err)
	}
	if h.From.Addr != "" {
		m.heardAt.Store(h.From.Name, h.From.Addr)
	}
	return h.From.Name, nil
}

func (m *Mesh) requiredFormat() format.Level {
	if m.RequiredFormat == nil {
		return 0
	}
	return m.RequiredFormat()
}

// WriteJSON sends a small value at the start of a connection.
func WriteJSON(conn net.Conn, value any) error {
	encoded, err := json.Marshal(value)
	if err == nil {
		_, err = conn.Write(append(binary.BigEndian.AppendUint16(nil, uint16(len(encoded))), encoded...))
	}
	return err
}

// ReadJSON reads what WriteJSON sent, and not a byte more.
func ReadJSON(conn net.Conn, value any) error {
	conn.SetReadDeadline(time.Now().Add(helloTimeout))
	defer conn.SetReadDeadline(time.Time{})
	var size [2]byte
	if _, err := io.ReadFull(conn, size[:]); err != nil {
		return err
	}
	encoded := make([]byte, binary.BigEndian.Uint16(size[:]))
	if _, err := io.ReadFull(conn, encoded); err != nil {
		return err
	}
	return json.Unmarshal(encoded, value)
}
