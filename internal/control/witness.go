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

	"github.com/tallow-arcade/picket/internal/transport"
	"github.com/tallow-arcade/picket/internal/view"
)

// Note is what others remember for a manager, which cannot tell that its own
// disk is old (M3).
type Note struct {
	Term  uint64      `json:"term"`
	Log   LogPosition `json:"log"` // the highest that the manager has held
	Panel Panel       `json:"panel,omitzero"`
}

// LogPosition names an entry of the managers' Raft log.
type LogPosition struct {
	Term  uint64 `json:"term"`
	Index uint64 `json:"index"`
}

// Less ranks logs as Raft's elections do.
func (p LogPosition) Less(o LogPosition) bool {
	return cmp.Or(cmp.Compare(p.Term, o.Term), cmp.Compare(p.Index, o.Index)) < 0
}

// Panel says which witnesses a manager writes to. It is part of the note,
// because a manager with an empty disk has nowhere else to learn it from.
type Panel struct {
	// Epoch grows with each change.
	Epoch uint64 `json:"epoch"`
	// Group tells these managers from earlier ones of the same names.
	Group string `json:"group"`
	// Witnesses are nodes' addresses.
	Witnesses []string `json:"witnesses"`
	// Previous are the witnesses before the last change. They are written to as
	// well, until every other manager holds this panel.
	Previous []string `json:"previous,omitempty"`
}

// Merge returns each part's maximum.
func (n Note) Merge(o Note) Note {
	n.Term = max(n.Term, o.Term)
	if n.Log.Less(o.Log) {
		n.Log = o.Log
	}
	if n.Panel.Epoch < o.Panel.Epoch {
		n.Panel = o.Panel
	}
	return n
}

// Covers reports whether o would add nothing to n.
func (n Note) Covers(o Note) bool {
	return n.Term >= o.Term && !n.Log.Less(o.Log) && n.Panel.Epoch >= o.Panel.Epoch
}

// NoteRequest gives a holder a note, and is answered with all that it holds
// for that manager. The zero Note only reads.
type NoteRequest struct {
	Manager string `json:"manager"`
	Addr    string `json:"addr"`            // so that a manager that was replaced can be refused
	Group   string `json:"group,omitempty"` // empty while the manager does not know its own
	Note    Note   `json:"note"`
}

// Witness holds managers' notes on disk. Every node and every manager has one.
type Witness struct {
	path  string
	mu    sync.Mutex
	notes map[string]Note
}

// OpenWitness loads the notes in the folder, which must exist.
func OpenWitness(dir string) (*Witness, error) {
	w := &Witness{path: filepath.Join(dir, "notes.json"), notes: map[string]Note{}}
	data, err := os.ReadFile(w.path)
	if errors.Is(err, fs.ErrNotExist) {
		return w, nil
	}
	if err == nil {
		err = json.Unmarshal(data, &w.notes)
	}
	if err != nil {
		return nil, fmt.Errorf("reading %s: %w; it is safe to delete while every manager runs, since they send their notes again", w.path, err)
	}
	return w, nil
}

// Hold returns once the note is synced.
func (w *Witness) Hold(request NoteRequest) (Note, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	key := request.Group + "/" + request.Manager
	if held := w.notes[key]; held.Covers(request.Note) {
		return held, nil
	}
	notes := maps.Clone(w.notes)
	notes[key] = notes[key].Merge(request.Note)
	if err := ReplaceFile(w.path, encodeLine(notes)); err != nil {
		return Note{}, err
	}
	w.notes = notes
	return notes[key], nil
}

// Serve answers a manager on a connection whose greeting has been read, and closes it.
func (w *Witness) Serve(conn net.Conn) {
	defer conn.Close()
	stream := newStream(conn, conn)
	for {
		var request NoteRequest
		if stream.receive(&request, time.Minute) != nil {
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
	Network transport.Network
	Addr    string // the node's first port
	stream  *stream
}

// Hold is Witness.Hold on that node.
func (c *WitnessClient) Hold(ctx context.Context, request NoteRequest) (held Note, err error) {
	defer func() {
		if err != nil {
			c.Close()
		}
	}()
	if c.stream == nil {
		dialing, cancel := context.WithTimeout(ctx, dialTimeout)
		defer cancel()
		conn, err := c.Network.Dial(dialing, view.PeerPort.At(c.Addr))
		if err != nil {
			return Note{}, err
		}
		c.stream = newStream(conn, conn)
		if err := transport.Greet(conn, transport.Witness); err != nil {
			return Note{}, err
		}
	}
	stream := c.stream
	defer context.AfterFunc(ctx, func() { stream.Close() })()
	if err := stream.send(request); err != nil {
		return Note{}, err
	}
	err = stream.receive(&held, silenceLimit)
	return held, err
}

// Close drops the connection, if there is one.
func (c *WitnessClient) Close() {
	if c.stream != nil {
		c.stream.Close()
		c.stream = nil
	}
}

// ReplaceFile writes a small file durably. A crash leaves the old one or the new.
func ReplaceFile(path string, data []byte) error {
	file, err := os.OpenFile(path+".new", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := os.Rename(file.Name(), path); err != nil {
		return err
	}
	dir, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}
