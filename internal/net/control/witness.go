package control

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/tallow-arcade/picket/internal/model/format"
	"github.com/tallow-arcade/picket/internal/net/transport"
	"github.com/tallow-arcade/picket/internal/protocol/notes"
	"github.com/tallow-arcade/picket/internal/sys/durable"
)

// Caller is how a manager opens a note, or a connection to a Raft port (I2).
type Caller struct {
	Manager string `json:"manager"`
	Sender
	Group string `json:"group,omitempty"` // empty while the manager does not know its own
	// Managers has the names of all, sorted, and To is the one that is meant. A release before rule I2 gives neither.
	Managers []string `json:"managers,omitempty"`
	To       string   `json:"to,omitempty"`
	// Peers has the addresses in its --peers.
	Peers []string `json:"peers,omitempty"`
	// Placed is the index of its state, if by that `picket manager replace` has moved it to its address.
	Placed uint64 `json:"placed,omitempty"`
}

// NoteRequest gives an acceptor a note, and is answered with a NoteReply. The zero Note only reads.
type NoteRequest struct {
	Manager string     `json:"manager"`
	Group   string     `json:"group,omitempty"`
	Note    notes.Note `json:"note"`
	// These, with Manager and Group, are as in a Caller.
	Sender
	Managers []string `json:"managers,omitempty"`
	To       string   `json:"to,omitempty"`
	Peers    []string `json:"peers,omitempty"`
	Placed   uint64   `json:"placed,omitempty"`
	// Knows is the manager's format.Known, so that one which is too old can be refused (U3).
	Knows format.Range `json:"knows,omitzero"`
	// Witness is the node that is meant. Another may have inherited its address, and must not count twice.
	Witness string `json:"witness,omitempty"`
}

// Caller returns who has sent the request.
func (r NoteRequest) Caller() Caller {
	return Caller{r.Manager, r.Sender, r.Group, r.Managers, r.To, r.Peers, r.Placed}
}

// OnlyReads reports whether the request would change nothing anywhere.
func (r NoteRequest) OnlyReads() bool { return notes.Note{}.Covers(r.Note) }

// NoteReply is all that an acceptor holds for that manager.
type NoteReply struct {
	notes.Note
	// Process is the acceptor's, if it is a manager of a release that has rule I2.
	Process uint64 `json:"process,omitempty"`
	// Astray says that the acceptor is a manager which follows no leader, or is still below its floor.
	Astray bool `json:"astray,omitempty"`
	// Nodes counts the nodes that have a stream open to the acceptor, if it is a manager that could lead (M7).
	Nodes int `json:"nodes,omitempty"`
	// Formats are the levels at which the acceptor could work, if it is a manager (U2).
	Formats format.Range `json:"formats,omitzero"`
	// Uprooted is the acceptor's, if it is a manager (I8).
	Uprooted *Uprooting `json:"uprooted,omitempty"`
}

// Witness holds managers' notes on disk. Every node and every manager has one.
type Witness struct {
	path  string
	mu    sync.Mutex
	notes map[string]notes.Note
}

// OpenWitness loads the notes in the folder, which must exist.
func OpenWitness(dir string) (*Witness, error) {
	w := &Witness{path: filepath.Join(dir, "notes.json"), notes: map[string]notes.Note{}}
	data, err := os.ReadFile(w.path)
	if errors.Is(err, fs.ErrNotExist) {
		return w, nil
	}
	if err == nil {
		err = cmp.Or(durable.CheckSeal(data), json.Unmarshal(data, &w.notes))
	}
	if err != nil {
		return nil, fmt.Errorf("reading %s: %w; it is safe to delete while every manager runs, since they send their notes again", w.path, err)
	}
	return w, nil
}

// Hold returns once the note is synced.
func (w *Witness) Hold(request NoteRequest) (notes.Note, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	key := request.Group + "/" + request.Manager
	if held := w.notes[key]; held.Covers(request.Note) {
		return held, nil
	}
	next := maps.Clone(w.notes)
	next[key] = next[key].Merge(request.Note)
	if err := durable.ReplaceFile(w.path, durable.Seal(encodeLine(next))); err != nil {
		return notes.Note{}, err
	}
	w.notes = next
	return next[key], nil
}

// Serve answers a manager, as the node of this name, on a connection whose greeting has been read, and closes it.
// takes is the node's Session.TakesNote.
func (w *Witness) Serve(conn net.Conn, name string, takes func(NoteRequest) bool) {
	defer conn.Close()
	stream := newStream(conn, conn)
	for {
		var request NoteRequest
		if stream.receive(&request, time.Minute) != nil || request.Witness != name || !takes(request) {
			return
		}
		held, err := w.Hold(request)
		if err != nil || stream.send(held) != nil {
			return
		}
	}
}

// WitnessClient is the other side of Serve, for one goroutine.
type WitnessClient struct {
	peerCaller
	name   string
	locate func(node string) (addr string)
}

// NewWitnessClient returns a client of the node of this name, wherever locate finds its first port.
func NewWitnessClient(network transport.Network, name string, locate func(node string) (addr string)) *WitnessClient {
	return &WitnessClient{peerCaller{network: network, purpose: transport.Witness}, name, locate}
}

// Hold is Witness.Hold on that node.
func (c *WitnessClient) Hold(ctx context.Context, request NoteRequest) (held NoteReply, err error) {
	if addr := c.locate(c.name); addr != c.addr {
		c.Close()
		c.addr = addr
	}
	request.Witness = c.name
	err = c.call(ctx, request, &held)
	return held, err
}
