package peer

import (
	"context"
	"io"
	"net"
	"slices"
	"sync"

	"github.com/tallow-arcade/picket/internal/model/format"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/transport"
)

// Will is all that another process needs to tell a node's mates that it has exited (L13).
// It calls them as the node would have, so they make the same checks (I4, I5).
type Will struct {
	Process  view.Incarnation
	Cluster  string
	Self     view.NodeInfo
	Requires format.Level
	Marks    []string
	Mates    map[string]string // their addresses
	Doubted  []string
}

// exitNotice follows the hello.
type exitNotice struct {
	Process view.Incarnation `json:"process"`
}

// Will returns that of this node's process, for the given mates.
func (m *Mesh) Will(process view.Incarnation, mates []string) Will {
	w := Will{Process: process, Cluster: m.Cluster, Self: m.Self, Requires: m.requiredFormat(), Marks: m.marks(), Mates: map[string]string{}}
	for _, mate := range mates {
		w.Mates[mate] = m.locate(mate)
		if m.Doubted != nil && m.Doubted(mate) {
			w.Doubted = append(w.Doubted, mate)
		}
	}
	return w
}

// Execute tells all the mates at once, and returns when each has heard or failed to. One that does not hear waits out the lease.
// The caller must have proof that the process has ended.
func (w Will) Execute(ctx context.Context, network transport.Network) {
	mesh := NewMesh(ctx, Options{
		Network: network, Cluster: w.Cluster, Self: w.Self,
		RequiredFormat: func() format.Level { return w.Requires },
		Marks:          func() []string { return w.Marks },
		Lookup:         func(node string) string { return w.Mates[node] },
		Doubted:        func(node string) bool { return slices.Contains(w.Doubted, node) },
	})
	var calls sync.WaitGroup
	for mate := range w.Mates {
		calls.Go(func() {
			conn, err := mesh.Dial(ctx, mate, transport.Exit)
			if err != nil {
				return
			}
			defer conn.Close()
			defer context.AfterFunc(ctx, func() { conn.Close() })()
			if WriteJSON(conn, exitNotice{w.Process}) == nil {
				io.Copy(io.Discard, conn) // A container's network may go with its last process, and a lost packet with it.
			}
		})
	}
	calls.Wait()
}

// ReadExit returns the process that has ended, on a connection for which ReadHello has returned.
func ReadExit(conn net.Conn) (view.Incarnation, error) {
	var notice exitNotice
	err := ReadJSON(conn, &notice)
	return notice.Process, err
}
