package server

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"sync"
	"time"

	"github.com/tallow-arcade/picket/internal/chain"
	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/resp"
	"github.com/tallow-arcade/picket/internal/wait"
)

const (
	dialTimeout = 500 * time.Millisecond // the greeting included
	// linkSilence is how long a node may owe a reply before its link counts as broken.
	// A node that runs answers sooner, whatever state its chains are in.
	linkSilence = 2 * time.Second
	linkIdle    = 30 * time.Second

	maxLinkBytes = 16 << 20 // not yet written
	maxLinkCalls = 1 << 16  // not yet answered
)

// linkKey says which requests share a link. Replies keep their order, so reads
// stay apart from writes, whose syncs they would otherwise wait for.
type linkKey struct {
	node     string
	protocol command.Protocol
	writes   bool
	// stripe spreads reads over a few links, since the other node runs each link's reads one by one.
	stripe uint8
}

const readStripes = 4

// links is a node's connections for forwarding, which all its clients share.
type links struct {
	backend Backend
	logger  *slog.Logger
	ctx     context.Context
	stop    context.CancelFunc
	running sync.WaitGroup

	mu   sync.RWMutex
	open map[linkKey]*link
}

func newLinks(backend Backend, logger *slog.Logger) *links {
	ctx, stop := context.WithCancel(context.Background())
	return &links{backend: backend, logger: logger, ctx: ctx, stop: stop, open: map[linkKey]*link{}}
}

// get returns a link at once. A new one connects in the background.
func (ls *links) get(key linkKey) *link {
	ls.mu.RLock()
	l := ls.open[key]
	ls.mu.RUnlock()
	if l != nil {
		return l
	}
	ls.mu.Lock()
	defer ls.mu.Unlock()
	if ls.open[key] == nil {
		l := &link{linkKey: key, wake: wait.NewSignal()}
		ls.open[key] = l
		ls.running.Go(func() { ls.run(l) })
	}
	return ls.open[key]
}

func (ls *links) run(l *link) {
	ctx, cancel := context.WithTimeout(ls.ctx, dialTimeout)
	greetBy, _ := ctx.Deadline()
	socket, err := ls.backend.DialForward(ctx, l.node)
	cancel()
	if err == nil {
		err = l.carry(ls.ctx, socket, greetBy)
	}
	ls.logger.Debug("stopped forwarding", "to", l.node, "reason", err)
	ls.mu.Lock()
	delete(ls.open, l.linkKey)
	ls.mu.Unlock()
	l.failAll()
}

func (ls *links) close() {
	ls.stop()
	ls.running.Wait()
}

// link is one pipelined connection to another node. It never reconnects, so
// requests that are sent over the same link arrive in order or not at all.
type link struct {
	linkKey
	wake wait.Signal

	mu     sync.Mutex
	broken bool
	out    []byte
	calls  []*call // those that await a reply, oldest first
	unsent int     // how many of the newest calls have not been written
}

// send reports to the call exactly once, and does not block.
func (l *link) send(call *call) {
	l.mu.Lock()
	defer l.mu.Unlock()
	switch {
	case l.broken:
		call.Done(errUnreachable)
	case len(l.out) >= maxLinkBytes || len(l.calls) >= maxLinkCalls:
		call.Done(errLinkFull)
	default:
		l.out = resp.AppendRequest(l.out, call.words)
		l.calls = append(l.calls, call)
		if l.unsent++; l.unsent == 1 {
			l.wake.Wake()
		}
	}
}

// failAll ends the link. A write that may have left this node is in doubt (W4).
func (l *link) failAll() {
	l.mu.Lock()
	defer l.mu.Unlock()
	for i, call := range l.calls {
		if call.write && i < len(l.calls)-l.unsent {
			call.Done(chain.ErrInDoubt)
		} else {
			call.Done(errUnreachable)
		}
	}
	l.broken, l.calls, l.out = true, nil, nil
}

// carry runs the link until it breaks or idles.
func (l *link) carry(ctx context.Context, socket net.Conn, greetBy time.Time) error {
	ctx, end := context.WithCancelCause(ctx)
	context.AfterFunc(ctx, func() { socket.Close() })
	replies := resp.NewReplyReader(socket)
	if err := l.greet(socket, replies, greetBy); err != nil {
		end(err)
		return err
	}
	var writer sync.WaitGroup
	writer.Go(func() { end(l.writeRequests(ctx, socket)) })
	end(l.readReplies(socket, replies))
	writer.Wait()
	return context.Cause(ctx)
}

// greet comes before any call is sent. A node that is paused or cut off may still
// accept connections, and every write that was sent to it would be in doubt.
func (l *link) greet(socket net.Conn, replies *resp.ReplyReader, by time.Time) error {
	socket.SetDeadline(by)
	defer socket.SetDeadline(time.Time{})
	_, err := fmt.Fprintf(socket, "HELLO %d\r\n", l.protocol)
	var reply []byte
	for reply == nil && err == nil {
		if err = replies.Fill(); err == nil {
			reply, err = replies.Next()
		}
	}
	if err == nil && reply[0] == '-' {
		return fmt.Errorf("greeted with %q", reply)
	}
	return err
}

func (l *link) writeRequests(ctx context.Context, socket net.Conn) error {
	var batch []byte
	for {
		select {
		case <-l.wake:
		case <-ctx.Done():
			return nil
		}
		l.mu.Lock()
		batch, l.out = l.out, reuse(batch, keptOutput)
		calls := l.unsent
		l.unsent = 0
		l.mu.Unlock()
		if n, err := socket.Write(batch); err != nil {
			if n == 0 { // Nothing of this batch left, so its writes are not in doubt.
				l.mu.Lock()
				l.unsent += calls
				l.mu.Unlock()
			}
			return err
		}
	}
}

func (l *link) readReplies(socket net.Conn, replies *resp.ReplyReader) error {
	for {
		reply, err := replies.Next()
		switch {
		case err != nil:
		case reply == nil:
			err = l.fill(socket, replies)
		default:
			err = l.deliver(reply)
		}
		if err != nil {
			return err
		}
	}
}

// fill waits for input. It gives up on a node that is silent while it owes a reply, and on an idle link.
func (l *link) fill(socket net.Conn, replies *resp.ReplyReader) error {
	owed := false
	for idle := time.Duration(0); ; idle += linkSilence {
		socket.SetReadDeadline(time.Now().Add(linkSilence))
		if err := replies.Fill(); owed || !errors.Is(err, os.ErrDeadlineExceeded) {
			return err
		}
		l.mu.Lock()
		owed = len(l.calls) > 0
		l.broken = !owed && idle >= linkIdle // Under the lock, so that closing puts no write in doubt.
		closing := l.broken
		l.mu.Unlock()
		if closing {
			return errors.New("idle")
		}
	}
}

func (l *link) deliver(reply []byte) error {
	l.mu.Lock()
	if len(l.calls) == l.unsent {
		l.mu.Unlock()
		return errors.New("a reply to no request")
	}
	call := l.calls[0]
	l.calls[0], l.calls = nil, l.calls[1:]
	l.mu.Unlock()

	switch {
	case bytes.HasPrefix(reply, []byte("-MOVED ")):
		_, head, _ := bytes.Cut(bytes.TrimSpace(reply[len("-MOVED "):]), []byte(" "))
		call.Done(headIs(head))
	case !call.write && call.conn.swamped():
		call.Done(errSwamped)
	default:
		call.keep(append(call.result, reply...))
		call.Done(nil)
	}
	return nil
}
