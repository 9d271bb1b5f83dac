package wake

import (
	"bufio"
	"context"
	"encoding/binary"
	"io"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/tallow-arcade/picket/internal/sys/wait"
)

// A line carries messages of nine bytes: a verb, and the hash of a stream's kv key.
type verb byte

const (
	alive  verb = iota // either way, when there is nothing else to say
	ask                // for a hint now, and after each of the stream's new entries
	forget             // ends an ask
	hint               // the answer to an ask
)

const (
	aliveEvery = 400 * time.Millisecond
	// redialAfter is how long a node is passed over once its line has broken.
	redialAfter = 500 * time.Millisecond
)

// line is one end of a connection between two nodes' boards. It never reconnects.
type line struct {
	ctx context.Context
	end context.CancelFunc
	due wait.Signal

	mu     sync.Mutex
	unsent map[uint64]verb // Only a stream's last message matters, so a slow line holds at most one for each.
}

func (b *Board) newLine() *line {
	l := &line{due: wait.NewSignal()}
	l.ctx, l.end = context.WithCancel(b.ctx)
	return l
}

func (l *line) broken() bool { return l.ctx.Err() != nil }

// send does not block.
func (l *line) send(v verb, hash uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.unsent == nil {
		l.unsent = map[uint64]verb{}
		l.due.Wake()
	}
	l.unsent[hash] = v
}

// carry runs the line until it breaks or falls silent.
func (b *Board) carry(l *line, socket net.Conn, receive func(verb, uint64)) {
	context.AfterFunc(l.ctx, func() { socket.Close() })
	go l.write(socket)
	defer l.end()
	var message [9]byte
	for in := bufio.NewReader(socket); ; {
		if in.Buffered() < len(message) {
			socket.SetReadDeadline(time.Now().Add(aliveEvery + b.node.Timing().AnswerWithin()))
		}
		if _, err := io.ReadFull(in, message[:]); err != nil {
			return
		}
		b.mu.Lock()
		receive(verb(message[0]), binary.BigEndian.Uint64(message[1:]))
		b.mu.Unlock()
	}
}

func (l *line) write(socket net.Conn) {
	defer l.end()
	for !l.broken() {
		l.due.Wait(l.ctx, aliveEvery)
		l.mu.Lock()
		unsent := l.unsent
		l.unsent = nil
		l.mu.Unlock()
		if unsent == nil {
			unsent = map[uint64]verb{0: alive}
		}
		var out []byte
		for hash, v := range unsent {
			out = binary.BigEndian.AppendUint64(append(out, byte(v)), hash)
		}
		if _, err := socket.Write(out); err != nil {
			return
		}
	}
}

// lineTo returns a line at once. A new one connects in the background. It needs the lock.
func (b *Board) lineTo(node string) *line {
	if l := b.lines[node]; l != nil {
		return l
	}
	l := b.newLine()
	b.lines[node] = l
	b.running.Go(func() {
		dialling, cancel := context.WithTimeout(l.ctx, b.node.Timing().AnswerWithin())
		socket, err := b.dial(dialling, node)
		cancel()
		if err == nil {
			b.carry(l, socket, func(v verb, hash uint64) {
				if v == hint {
					b.watches[hash].wake()
				}
			})
		}
		l.end()
		wait.Sleep(b.ctx, redialAfter)
		b.mu.Lock()
		defer b.mu.Unlock()
		if b.lines[node] == l {
			delete(b.lines, node)
		}
	})
	return l
}

// Serve passes hints on to the node that has dialled the connection, until that ends.
func (b *Board) Serve(socket net.Conn) {
	l, asked := b.newLine(), map[uint64]bool{}
	drop := func(hash uint64) {
		delete(asked, hash)
		b.listed.Add(-1)
		b.askers[hash] = slices.DeleteFunc(b.askers[hash], func(other *line) bool { return other == l })
		if len(b.askers[hash]) == 0 {
			delete(b.askers, hash)
		}
	}
	b.carry(l, socket, func(v verb, hash uint64) {
		switch {
		case v == forget && asked[hash]:
			drop(hash)
		case v == ask && !asked[hash]:
			asked[hash], b.askers[hash] = true, append(b.askers[hash], l)
			b.listed.Add(1)
			fallthrough
		case v == ask:
			l.send(hint, hash) // An entry may have come while the ask was on its way.
		}
	})
	for hash := range asked {
		b.mu.Lock()
		drop(hash)
		b.mu.Unlock()
	}
}
