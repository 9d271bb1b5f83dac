package control

import (
	"bufio"
	"encoding/json"
	"io"
	"net"
	"time"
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
