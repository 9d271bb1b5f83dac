package eventloop

import (
	"bytes"
	"cmp"
	"net"
	"sync"
	"syscall"
)

// ErrWouldBlock is what an attached connection's Read returns while there is no input.
// It is a temporary net.Error, which is the kind that a tls.Conn can carry on after.
var ErrWouldBlock net.Error = syscall.EAGAIN

// Attach takes a connection over, and returns the one to use in its place. That one's Read never
// waits: after ErrWouldBlock, the task is woken when there is input or the connection has ended.
// Its Write does wait, so it is not for a task that has not detached, but it may be a transport.TryWriter.
// It has no deadlines.
func (t *Task) Attach(conn net.Conn) net.Conn {
	if polled := t.attachToPoller(conn); polled != nil {
		return polled
	}
	c := &readAhead{Conn: conn, task: t}
	c.taken.L = &c.mu
	go c.run()
	return c
}

// AttachUrgent is Attach for a connection whose input must not wait for the next poll, when those come at intervals.
func (t *Task) AttachUrgent(conn net.Conn) net.Conn {
	t.urgent = true
	return t.Attach(conn)
}

// readAhead is a connection that cannot be polled, because the system has no poller here or
// because it is no plain socket. A goroutine waits for its input, and keeps up to readAheadBytes for the task.
type readAhead struct {
	net.Conn
	task *Task

	mu     sync.Mutex
	taken  sync.Cond
	unread bytes.Buffer
	err    error
}

const readAheadBytes = 64 << 10

func (c *readAhead) run() {
	for buffer, ended := make([]byte, readAheadBytes/4), false; !ended; {
		n, err := c.Conn.Read(buffer)
		c.mu.Lock()
		if c.err == nil {
			c.unread.Write(buffer[:n])
			c.err = err
			c.task.inputEnded.Store(err != nil)
		}
		c.task.Wake()
		for c.unread.Len() >= readAheadBytes {
			c.taken.Wait()
		}
		ended = c.err != nil
		c.mu.Unlock()
	}
}

func (c *readAhead) Read(p []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.unread.Len() == 0 {
		return 0, cmp.Or[error](c.err, ErrWouldBlock)
	}
	c.taken.Signal()
	return c.unread.Read(p)
}

func (c *readAhead) Close() error {
	c.mu.Lock()
	c.unread, c.err = bytes.Buffer{}, net.ErrClosed
	c.taken.Signal()
	c.mu.Unlock()
	err := c.Conn.Close()
	c.task.broken.Store(true) // Only now can nothing more be sent.
	c.task.Wake()
	return err
}
