package control

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"time"

	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/transport"
)

// stream carries one JSON value a line. One goroutine may send while another receives.
type stream struct {
	net.Conn
	input *bufio.Reader
}

func newStream(conn net.Conn, reader io.Reader) *stream {
	return &stream{Conn: conn, input: bufio.NewReader(reader)}
}

// openStream turns a request to a manager into a stream, which is closed when ctx ends.
func openStream(ctx context.Context, network transport.Network, addr, path string) (*stream, error) {
	request, err := newRequest(ctx, addr, path, nil)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Connection", "Upgrade")
	request.Header.Set("Upgrade", "picket")
	if err := transport.AwaitName(ctx, network, addr); err != nil {
		return nil, err
	}
	conn, err := transport.DialWithin(ctx, dialTimeout, network, addr)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { conn.Close() })
	conn.SetDeadline(time.Now().Add(silenceLimit / 2))
	if err := request.Write(conn); err != nil {
		return nil, err
	}
	reader := bufio.NewReader(conn)
	response, err := http.ReadResponse(reader, request)
	if err != nil {
		return nil, err
	}
	if response.StatusCode != http.StatusSwitchingProtocols {
		return nil, readError(response)
	}
	return newStream(conn, reader), nil
}

// serveStream is the other side of openStream. The caller may send maxHello bytes, until serve allows it more.
func serveStream(w http.ResponseWriter, r *http.Request, serve func(s *stream, input *io.LimitedReader)) {
	if !checkVersion(w, r) {
		return
	}
	conn, buffered, err := http.NewResponseController(w).Hijack()
	if err != nil {
		writeError(w, err)
		return
	}
	defer conn.Close()
	defer context.AfterFunc(r.Context(), func() { conn.Close() })()
	input := &io.LimitedReader{R: buffered, N: maxHello}
	s := newStream(conn, input)
	const accepted = "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: picket\r\n\r\n"
	if s.sendLine([]byte(accepted)) == nil {
		serve(s, input)
	}
}

func (s *stream) send(message any) error { return s.sendLine(encodeLine(message)) }

func (s *stream) sendLine(line []byte) error {
	s.SetWriteDeadline(time.Now().Add(silenceLimit))
	_, err := s.Write(line)
	return err
}

func (s *stream) receive(message any, patience time.Duration) error {
	s.SetReadDeadline(time.Now().Add(patience))
	line, err := s.input.ReadSlice('\n')
	var start []byte // of a line that is longer than the buffer
	for err == bufio.ErrBufferFull && len(start) < maxMessage {
		start = append(start, line...)
		line, err = s.input.ReadSlice('\n')
	}
	if err != nil {
		return err
	}
	if start != nil {
		line = append(start, line...)
	}
	return json.Unmarshal(line, message)
}

// receiveBytes reads those that the last message has announced.
func (s *stream) receiveBytes(size int) ([]byte, error) {
	if size < 0 || size > maxMessage {
		return nil, fmt.Errorf("it announced %d bytes", size)
	}
	s.SetReadDeadline(time.Now().Add(silenceLimit))
	data := make([]byte, size)
	_, err := io.ReadFull(s.input, data)
	return data, err
}

func encodeLine(message any) []byte { return append(encodeJSON(message), '\n') }

func encodeJSON(message any) []byte {
	encoded, err := json.Marshal(message)
	if err != nil {
		panic(err) // Our bug: every message is plain data.
	}
	return encoded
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
