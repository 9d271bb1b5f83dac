package main

import (
	"bufio"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tallow-arcade/picket/internal/lab/cluster"
)

// conn is a client of one node that never sends anything twice.
type conn struct {
	node, addr string
	access     cluster.Access
	direct     bool
	noWait     bool
	verbatim   bool // replies are kept whole
	now        func() time.Duration
	// between, if set, comes before each reply is read, and may give the connection up.
	between func(replies int) (goOn bool)

	tcp    *net.TCPConn
	socket net.Conn // tcp, or TLS over it
	in     *bufio.Reader
}

// send fills in the ops' times and replies. It returns false if it sent nothing.
func (c *conn) send(ops []op) bool {
	if c.socket == nil && !c.dial() {
		return false
	}
	var request []byte
	for _, o := range ops {
		request = fmt.Appendf(request, "*%d\r\n", len(o.args))
		for _, arg := range o.args {
			request = fmt.Appendf(request, "$%d\r\n%s\r\n", len(arg), arg)
		}
	}
	call := c.now()
	c.socket.SetDeadline(time.Now().Add(15 * time.Second)) // long enough to hear what a paused node says on waking
	_, err := c.socket.Write(request)
	for i := range ops {
		o := &ops[i]
		o.node, o.direct, o.call, o.reply = c.node, c.direct, call, lost
		if err == nil && c.between != nil && !c.between(i) {
			err = net.ErrClosed
		}
		if err == nil {
			var reply value
			if reply, err = readReply(c.in); err == nil && c.verbatim {
				o.reply, o.items = reply.text, reply.items
			} else if err == nil {
				o.reply = canonical(o.args, reply.text)
			} else if errors.Is(err, errMalformed) {
				must(fmt.Errorf("%v: %w", o, err))
			}
		}
		o.done = c.now()
	}
	if err != nil {
		c.close()
	}
	return true
}

func (c *conn) dial() bool {
	socket, err := net.DialTimeout("tcp", c.addr, time.Second)
	if err != nil {
		return false
	}
	if c.tcp = socket.(*net.TCPConn); *secure {
		config := c.access.TLS.Clone()
		config.ServerName, _, _ = net.SplitHostPort(c.addr)
		socket = tls.Client(socket, config)
	}
	c.socket, c.in = socket, bufio.NewReader(socket)
	if *secure && !c.ask("AUTH", c.access.Password) || c.direct && !c.ask("PICKET", "DIRECT") || c.noWait && !c.ask("PICKET", "NOWAIT") {
		c.close()
	}
	return c.socket != nil
}

// ask sets one of the connection's modes.
func (c *conn) ask(args ...string) bool {
	hello := []op{{args: args}}
	return c.send(hello) && hello[0].reply == "+OK"
}

func (c *conn) close() {
	if c.socket != nil {
		c.socket.Close()
		c.socket = nil
	}
}

func (a *audit) connect(p process, direct bool) *conn {
	return &conn{node: p.Name, addr: p.Addr, access: a.Access(), direct: direct, now: a.now}
}

// insist sends ops that are safe to repeat until all have a final reply. They count as sent at the first attempt.
func insist(c *conn, ops []op) {
	began := c.now()
	for !c.send(ops) || slices.ContainsFunc(ops, func(o op) bool { return !o.final() }) {
		if time.Sleep(100 * time.Millisecond); c.now()-began > patience {
			must(fmt.Errorf("a whole cluster does not answer %v", &ops[0]))
		}
	}
	for i := range ops {
		ops[i].call = began
	}
}

var errMalformed = errors.New("malformed reply")

// value is a reply, spelled as "+OK", "-ERR text", ":1", "$text", "_" for nil, "*-1" for a nil array, or "[:1 $text]".
type value struct {
	text  string
	items []value // of an array
}

// word returns a string or number without its mark.
func (v value) word() string { return v.text[1:] }

func (v value) words() (words []string) {
	for _, item := range v.items {
		words = append(words, item.word())
	}
	return words
}

const aborted = "*-1"

func readReply(in *bufio.Reader) (value, error) {
	line, err := in.ReadString('\n')
	if err != nil {
		return value{}, err
	}
	line = strings.TrimSuffix(line, "\r\n")
	if len(line) == 0 {
		return value{}, errMalformed
	}
	n, _ := strconv.Atoi(line[1:])
	switch {
	case line == "$-1":
		return value{text: "_"}, nil
	case line == aborted:
	case line[0] != ':' && n < 0:
		return value{}, fmt.Errorf("%w: %q", errMalformed, line)
	case line[0] == '$':
		text := make([]byte, n+2)
		_, err := io.ReadFull(in, text)
		return value{text: "$" + string(text[:n])}, err
	case line[0] == '*':
		items, texts := make([]value, n), make([]string, n)
		for i := range items {
			if items[i], err = readReply(in); err != nil {
				return value{}, err
			}
			texts[i] = items[i].text
		}
		return value{array(texts), items}, nil
	}
	return value{text: line}, nil
}
