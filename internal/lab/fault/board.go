package fault

import (
	"encoding/json"
	"maps"
	"net"
	"sync"
	"time"
)

// Board gives orders to the Injectors of a cluster's processes. It is safe for concurrent use.
type Board struct {
	listener net.Listener

	mu       sync.Mutex
	answered sync.Cond
	latest   map[string]update // by process
	attached map[string]*attachment
}

// update is one message to an Injector, which answers with the Serial once it obeys.
type update struct {
	Serial uint64 `json:"serial"`
	Faults Faults `json:"faults"`
}

type attachment struct {
	conn   net.Conn
	obeyed uint64
}

// patience bounds the wait for a process to obey. A paused one does so when it wakes.
const patience = time.Second

// NewBoard starts a Board on a free port of this machine.
func NewBoard() (*Board, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	b := &Board{listener: listener, latest: map[string]update{}, attached: map[string]*attachment{}}
	b.answered.L = &b.mu
	go func() {
		for {
			conn, err := listener.Accept()
			if err != nil {
				return
			}
			go b.serve(conn)
		}
	}()
	return b, nil
}

// Addr is the value for --faults.
func (b *Board) Addr() string { return b.listener.Addr().String() }

// Close ends every fault.
func (b *Board) Close() {
	b.listener.Close()
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, a := range b.attached {
		a.conn.Close()
	}
}

// Change edits the Faults of the named processes, and waits for those that run to obey.
func (b *Board) Change(names []string, edit func(name string, faults *Faults)) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, name := range names {
		next := b.latest[name]
		next.Serial++
		if next.Faults.Links == nil {
			next.Faults.Links = map[string]Link{}
		}
		edit(name, &next.Faults)
		maps.DeleteFunc(next.Faults.Links, func(_ string, link Link) bool { return link == Link{} })
		b.latest[name] = next
		b.tell(name)
	}

	deadline := time.Now().Add(patience)
	alarm := time.AfterFunc(patience, func() {
		b.mu.Lock()
		defer b.mu.Unlock()
		b.answered.Broadcast()
	})
	defer alarm.Stop()
	for _, name := range names {
		for a := b.attached[name]; a != nil && a.obeyed < b.latest[name].Serial && time.Now().Before(deadline); a = b.attached[name] {
			b.answered.Wait()
		}
	}
}

func (b *Board) tell(name string) {
	if a := b.attached[name]; a != nil {
		json.NewEncoder(a.conn).Encode(b.latest[name]) // If it has died, serve finds out.
	}
}

func (b *Board) serve(conn net.Conn) {
	defer conn.Close()
	in := json.NewDecoder(conn)
	var name string
	if in.Decode(&name) != nil {
		return
	}
	a := &attachment{conn: conn}
	b.mu.Lock()
	b.attached[name] = a
	b.tell(name)
	b.mu.Unlock()

	for gone := false; !gone; {
		var serial uint64
		gone = in.Decode(&serial) != nil
		b.mu.Lock()
		a.obeyed = serial
		if gone && b.attached[name] == a {
			delete(b.attached, name)
		}
		b.answered.Broadcast()
		b.mu.Unlock()
	}
}
