package server

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"sync"
	"time"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/resp"
	"github.com/tallow-arcade/picket/internal/view"
)

const (
	// maxRequest is on the wire, so it leaves room for the framing.
	maxRequest         = command.MaxRequest + command.MaxRequest/4
	maxStrangerRequest = 4 << 10
	// strangerTime is how long a connection may take over TLS and AUTH.
	strangerTime = 30 * time.Second

	flushAt    = 128 << 10 // a batch's replies take one write, unless they outgrow this
	keptOutput = 2 * flushAt
	linger     = 200 * time.Millisecond

	// Replies wait for a read behind them that is younger than soon. They leave with the
	// next event after that, or at longestHold: a timer for every batch would undo the gain.
	soon        = time.Millisecond
	longestHold = 10 * time.Millisecond
)

// conn is one connection, from a client or from another node.
type conn struct {
	server   *Server
	id       int64
	port     view.Port
	spool    *resp.Spool
	stream   net.Conn // the spool, or TLS over it
	requests *resp.RequestReader
	counts   counts

	// stopping ends when the server shuts down.
	stopping context.Context
	stop     context.CancelFunc

	mu sync.Mutex // guards all below; take it with lock
	// out is the replies that are in order and not yet written. It is
	// borrowed only while it is needed, so that an idle connection holds none.
	out      []byte
	borrowed *[]byte
	// holding is set while out waits for a read that arrived at heldSince.
	holding   bool
	heldSince time.Duration

	request command.Request // the one that is being dispatched
	inBatch int             // its place among those that arrived together, from 1
	session
	pipeline
	nudge  nudge
	streak streak
}

func newConn(s *Server, socket net.Conn, port view.Port) *conn {
	c := &conn{server: s, port: port, spool: resp.NewSpool(socket, &s.spools)}
	c.stopping, c.stop = context.WithCancel(context.Background())
	c.stream, c.shrunk.L = c.spool, &c.mu
	if s.TLS != nil && !c.fromNode() {
		c.stream = tls.Server(c.spool, s.TLS)
	}
	c.requests = resp.NewRequestReader(c.stream, maxStrangerRequest)
	c.protocol, c.direct = command.RESP2, c.fromNode()
	return c
}

func (c *conn) fromNode() bool { return c.port == view.PeerPort }

// errQueued and errHangUp are what dispatching a request may come to, besides a reply.
var (
	errQueued = errors.New("the reply will come later")
	errHangUp = errors.New("the connection ends after this reply")
)

func (c *conn) serve() {
	c.setReadDeadline(time.Now().Add(strangerTime))
	if secure, ok := c.stream.(*tls.Conn); ok {
		if err := secure.Handshake(); err != nil {
			c.server.Logger.Debug("a client failed the TLS handshake", "client", c.spool.RemoteAddr(), "error", err)
			c.spool.Drain()
			return
		}
	}
	if c.server.Users == nil || c.fromNode() {
		c.grant("default", ReadWrite)
	}
	var err error
	for err == nil {
		if err = c.requests.Fill(); err == nil {
			err = c.serveBatch()
		}
	}
	c.stopPump()
	if c.spool.Drain() == nil && !errors.Is(err, io.EOF) {
		c.hangUp()
	}
}

// serveBatch dispatches every whole request that one read of the socket has brought.
func (c *conn) serveBatch() error {
	c.lock()
	defer c.unlock()
	c.progress()
	c.forgetAwaits()
	c.crowd = crowd{}
	c.arrived = c.now
	for c.inBatch = 1; ; c.inBatch++ {
		if len(c.out) >= flushAt || c.full() {
			// A client that is held back has not been listened to yet, so its time starts afresh.
			c.flush()
			c.waitWhile(c.full)
			c.arrived = c.now
		}
		words, err := c.requests.Next()
		switch {
		case words != nil:
			if err := c.dispatch(words); err != nil {
				return err
			}
		case err == nil:
			return nil
		case errors.Is(err, resp.ErrTooLarge) && c.access != "":
			c.replyFrom(len(c.out), errTooLarge)
		case errors.Is(err, resp.ErrTooLarge):
			c.replyFrom(len(c.out), errNoAuth)
			return errHangUp
		default:
			c.replyFrom(len(c.out), err)
			return errHangUp
		}
	}
}

// dispatch answers or queues one request. An error ends the connection.
func (c *conn) dispatch(words [][]byte) error {
	mark := len(c.out)
	err := c.request.Parse(words)
	switch {
	case err == nil:
		if err = c.permit(words[0]); err == nil {
			c.waitForCrowd()
			mark = len(c.out)
			err = c.submit(words)
		}
	case errors.Is(err, command.ErrUnknown):
		if own := findOwn(words[0]); own != nil {
			if own.afterEarlier {
				c.waitForReplies()
				mark = len(c.out)
			}
			c.endStreak()
			err = c.runOwn(own, words)
		}
	}
	switch err {
	case errQueued:
	case errHangUp:
		c.replyFrom(mark, nil)
		return err
	default:
		c.replyFrom(mark, err)
	}
	return nil
}

// replyFrom puts the reply that is in the output from mark on, or else the error, in its place in line.
func (c *conn) replyFrom(mark int, err error) {
	if err != nil {
		c.out = command.AppendError(c.out[:mark], err.Error())
	}
	c.countError(mark, 1)
	if c.first != nil {
		c.putBehind(mark)
	}
}

func (c *conn) countError(mark, times int) {
	if reply := c.out[mark:]; len(reply) > 0 && reply[0] == '-' && !c.fromNode() {
		c.counts.addError(reply, times)
	}
}

// sample may record a data command that has just been answered.
func (c *conn) sample(words [][]byte, write bool, arrived time.Duration) {
	if !sampled() || c.fromNode() {
		return
	}
	key := words[1]
	if is(words[0], "fcall") {
		key = words[3]
	}
	c.server.samples.add(key, write, arrived, c.server.now())
}

var outputPool = sync.Pool{New: func() any { return new([]byte) }}

func (c *conn) lock() {
	c.mu.Lock()
	c.takeOutput()
}

func (c *conn) takeOutput() {
	if c.borrowed == nil {
		c.borrowed = outputPool.Get().(*[]byte)
		c.out = *c.borrowed
	}
}

// restFollowsSoon reports whether the output stops short at a read that has only just asked
// the tail. One write for the whole batch is then cheaper, for the client too, and ends no later.
func (c *conn) restFollowsSoon() bool {
	if len(c.out) == 0 || c.first == nil || !c.first.reading {
		return false
	}
	if !c.holding { // Later reads must not renew the wait, or a stream of them would never end it.
		c.holding, c.heldSince = true, c.first.arrived
	}
	return c.now < c.heldSince+soon
}

func (c *conn) unlock() {
	if c.restFollowsSoon() {
		c.endStreak()
		c.wakeBy(c.heldSince + longestHold)
	} else {
		c.flush()
		*c.borrowed = reuse(c.out, keptOutput)
		outputPool.Put(c.borrowed)
		c.out, c.borrowed = nil, nil
	}
	// All cores share the node's total, so it hears only of large changes.
	if queued := c.queued.Load() / minQueued * minQueued; queued != c.published {
		c.server.queued.Add(queued - c.published)
		c.published = queued
	}
	c.mu.Unlock()
}

// flush waits only for a client that is far behind with its reading.
// If it fails, the spool has closed the socket, and the next read fails too.
func (c *conn) flush() {
	c.endStreak()
	if c.holding = false; len(c.out) > 0 {
		c.stream.Write(c.out)
		c.out = c.out[:0]
	}
}

// stopReading may be called from any goroutine.
func (c *conn) stopReading() {
	c.stop()
	c.spool.SetReadDeadline(time.Now())
}

// setReadDeadline never undoes stopReading.
func (c *conn) setReadDeadline(deadline time.Time) {
	if c.spool.SetReadDeadline(deadline); c.stopping.Err() != nil {
		c.stopReading()
	}
}

// hangUp ends our side first, and reads on for a moment. Closing a socket
// that has unread input resets it, which can destroy the last replies.
func (c *conn) hangUp() {
	if secure, ok := c.stream.(*tls.Conn); ok {
		secure.CloseWrite()
		c.spool.Drain()
	}
	if socket, ok := c.spool.Conn.(interface{ CloseWrite() error }); ok {
		socket.CloseWrite()
	}
	c.spool.SetReadDeadline(time.Now().Add(linger))
	io.Copy(io.Discard, c.spool)
}
