package fault

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tallow-arcade/picket/internal/net/transport"
)

// A lane holds this much before its sender feels it, as socket buffers would.
const (
	chunkSize  = 64 << 10
	laneChunks = 256
)

// retransmitAfter is Linux's shortest retransmission timeout. It doubles each
// time that the same packet is lost again.
const retransmitAfter = 200 * time.Millisecond

// stall draws how often a packet is lost, and how long it waits for its retransmissions.
func (l Lane) stall() (losses uint32, total time.Duration) {
	for timeout := retransmitAfter; rand.Float64() < l.Loss && timeout < time.Minute; timeout *= 2 {
		losses, total = losses+1, total+timeout
	}
	return losses, total
}

// Network returns the network as the Link faults leave it. If any addresses are given, the links to all others take no faults.
func (i *Injector) Network(inner transport.Network, breakable ...string) transport.Network {
	return network{inner, i, breakable}
}

type network struct {
	transport.Network
	injector  *Injector
	breakable []string
}

func outward(l Link) Lane { return l.Out }
func inward(l Link) Lane  { return l.In }

func (n network) Dial(ctx context.Context, addr string) (net.Conn, error) {
	if len(n.breakable) > 0 && !slices.Contains(n.breakable, addr) {
		return n.Network.Dial(ctx, addr)
	}
	if _, err := n.injector.awaitOpen(ctx, addr, outward); err != nil {
		return nil, &net.OpError{Op: "dial", Net: "tcp", Err: err}
	}
	socket, err := n.Network.Dial(ctx, addr)
	if err != nil {
		// The refusal of a dead process is a packet too.
		n.injector.awaitOpen(ctx, addr, inward)
		return nil, err
	}
	// The caller gets one end of a pipe, which knows about deadlines, and two
	// lanes join the other end to the socket.
	near, far := net.Pipe()
	open, closed := context.WithCancel(context.Background())
	c := &conn{Conn: near, socket: socket, closed: closed}
	c.awaitNotice = func() { n.injector.awaitLane(open, addr, inward, func(l Lane) bool { return !l.Unnoticed }) }
	go n.injector.carry(context.Background(), socket, readChunks(far), addr, outward, &c.out)
	go n.injector.carry(open, far, n.injector.readAnswers(socket, far, addr), addr, inward, new(segments))
	return c, nil
}

type conn struct {
	net.Conn
	socket net.Conn
	closed func()
	out    segments

	awaitNotice func()
}

func (c *conn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if errors.Is(err, os.ErrDeadlineExceeded) {
		c.awaitNotice()
	}
	return n, err
}

// segments counts a lane's packets, in place of the kernel, which sees none of them lost.
type segments struct{ sent, lost atomic.Uint32 }

func (c *conn) Segments() (transport.Segments, bool) {
	return transport.Segments{Sent: c.out.sent.Load(), Lost: c.out.lost.Load()}, true
}

func (c *conn) LocalAddr() net.Addr  { return c.socket.LocalAddr() }
func (c *conn) RemoteAddr() net.Addr { return c.socket.RemoteAddr() }

func (c *conn) Close() error {
	c.closed()
	return c.Conn.Close()
}

// awaitOpen waits while the lane is cut.
func (i *Injector) awaitOpen(ctx context.Context, addr string, direction func(Link) Lane) (Lane, error) {
	return i.awaitLane(ctx, addr, direction, func(l Lane) bool { return !l.Cut })
}

func (i *Injector) awaitLane(ctx context.Context, addr string, direction func(Link) Lane, wanted func(Lane) bool) (Lane, error) {
	for {
		orders := i.orders.Load()
		if lane := direction(orders.Links[addr]); wanted(lane) {
			return lane, nil
		}
		select {
		case <-orders.replaced:
		case <-ctx.Done():
			return Lane{}, ctx.Err()
		}
	}
}

// chunk is bytes on their way. One without any stands for the end of the stream.
type chunk struct {
	data []byte
	sent time.Time
}

// readChunks reads ahead of whoever takes the chunks, so that each has the time at which it was sent.
func readChunks(from io.Reader) <-chan chunk {
	chunks := make(chan chunk, laneChunks)
	go func() {
		defer close(chunks)
		sendChunks(chunks, from)
	}()
	return chunks
}

func sendChunks(chunks chan<- chunk, from io.Reader) {
	for buffer := make([]byte, chunkSize); ; {
		n, err := from.Read(buffer)
		if n > 0 {
			chunks <- chunk{bytes.Clone(buffer[:n]), time.Now()}
		}
		if err != nil {
			chunks <- chunk{nil, time.Now()}
			return
		}
	}
}

// carry runs one lane until its source ends or ctx does, and then closes its destination.
func (i *Injector) carry(ctx context.Context, to io.WriteCloser, chunks <-chan chunk, addr string, direction func(Link) Lane, counts *segments) {
	var stalledUntil time.Time
	for c := range chunks {
		lane, err := i.awaitOpen(ctx, addr, direction)
		if err == nil {
			if c.sent.After(stalledUntil) { // What piles up during a stall goes with the packet that ends it.
				losses, stall := lane.stall()
				stalledUntil = c.sent.Add(stall)
				counts.sent.Add(1 + losses)
				counts.lost.Add(losses)
			}
			time.Sleep(max(lane.Delay-time.Since(c.sent), time.Until(stalledUntil)))
		}
		// After a failure the rest is dropped. The opposite lane reports the end.
		if err != nil || c.data == nil {
			to.Close()
		} else {
			to.Write(c.data)
		}
	}
}
