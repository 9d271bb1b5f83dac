package control

import (
	"bufio"
	"context"
	"encoding/json"
	"io"
	"net"
	"time"

	"github.com/tallow-arcade/picket/internal/transport"
	"github.com/tallow-arcade/picket/internal/view"
)

// stream carries one JSON value a line. One goroutine may send while another receives.
type stream struct {
	net.Conn
	lines *bufio.Scanner
}

func newStream(conn net.Conn, reader io.Reader) *stream {
	lines := bufio.NewScanner(reader)
	lines.Buffer(nil, maxMessage)
	return &stream{Conn: conn, lines: lines}
}

func (s *stream) send(message any) error { return s.sendLine(encodeLine(message)) }

func (s *stream) sendLine(line []byte) error {
	s.SetWriteDeadline(time.Now().Add(silenceLimit))
	_, err := s.Write(line)
	return err
}

func (s *stream) receive(message any, patience time.Duration) error {
	s.SetReadDeadline(time.Now().Add(patience))
	if s.lines.Scan() {
		return json.Unmarshal(s.lines.Bytes(), message)
	}
	if err := s.lines.Err(); err != nil {
		return err
	}
	return io.EOF
}

func encodeLine(message any) []byte {
	line, err := json.Marshal(message)
	if err != nil {
		panic(err) // Our bug: every message is plain data.
	}
	return append(line, '\n')
}

// peerCaller makes calls to a node's peer port, one at a time, over a stream that it keeps.
type peerCaller struct {
	network transport.Network
	addr    string // the node's first port
	purpose transport.Purpose
	stream  *stream
}

// call drops the stream after any failure, so that a late reply is never taken for the next call's.
func (c *peerCaller) call(ctx context.Context, request, reply any) (err error) {
	defer func() {
		if err != nil {
			c.Close()
		}
	}()
	if c.stream == nil {
		conn, err := transport.DialWithin(ctx, dialTimeout, c.network, view.PeerPort.At(c.addr))
		if err != nil {
			return err
		}
		c.stream = newStream(conn, conn)
		if err := transport.Greet(conn, c.purpose); err != nil {
			return err
		}
	}
	stream := c.stream
	defer context.AfterFunc(ctx, func() { stream.Close() })()
	if err := stream.send(request); err != nil {
		return err
	}
	return stream.receive(reply, silenceLimit)
}

// Close drops the connection, if there is one.
func (c *peerCaller) Close() {
	if c.stream != nil {
		c.stream.Close()
		c.stream = nil
	}
}
