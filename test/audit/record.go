package main

import (
	"bufio"
	"crypto/sha256"
	"fmt"
	"io"
	"net"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"
)

// lost stands for a reply that never came.
const lost = "-LOST"

// op is one command as its client saw it.
type op struct {
	account    string // the hash tag of its keys
	node       string
	direct     bool // the node was not to forward it
	pipeline   int  // the same for commands that were sent together
	call, done time.Duration
	args       []string
	reply      string
}

func (o *op) is(prefix string) bool { return strings.HasPrefix(o.reply, "-"+prefix) }
func (o *op) turnedAway() bool      { return o.is("TRYAGAIN") || o.is("MOVED") }
func (o *op) final() bool           { return !o.turnedAway() && !o.is("INDOUBT") && o.reply != lost }

func (o *op) String() string {
	return fmt.Sprintf("%.120s at %s from %v to %v: %.120s", strings.Join(o.args, " "), o.node, o.call, o.done, o.reply)
}

// recorder keeps every op, with each pipeline's in the order of sending.
type recorder struct {
	began time.Time

	mu        sync.Mutex
	ops       []op
	pipelines int
}

func (r *recorder) now() time.Duration { return time.Since(r.began) }

func (r *recorder) add(ops []op) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.pipelines++
	for _, o := range ops {
		o.pipeline = r.pipelines
		r.ops = append(r.ops, o)
	}
}

// conn is a client of one node that never sends anything twice.
type conn struct {
	node, addr string
	direct     bool
	now        func() time.Duration

	socket net.Conn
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
		if err == nil {
			var reply string
			if reply, err = readReply(c.in); err == nil {
				o.reply = canonical(o.args, reply)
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
	c.socket, c.in = socket, bufio.NewReader(socket)
	if c.direct {
		hello := []op{{args: []string{"PICKET", "DIRECT"}}}
		if c.send(hello); hello[0].reply != "+OK" {
			c.close()
		}
	}
	return c.socket != nil
}

func (c *conn) close() {
	if c.socket != nil {
		c.socket.Close()
		c.socket = nil
	}
}

// readReply spells a reply as "+OK", "-ERR text", ":1", "$text", "_" for nil, or "[:1 $text]".
func readReply(in *bufio.Reader) (string, error) {
	line, err := in.ReadString('\n')
	if err != nil {
		return "", err
	}
	line = strings.TrimSuffix(line, "\r\n")
	n, _ := strconv.Atoi(line[1:])
	switch {
	case line == "$-1":
		return "_", nil
	case line[0] == '$':
		text := make([]byte, n+2)
		_, err := io.ReadFull(in, text)
		return "$" + string(text[:n]), err
	case line[0] == '*':
		items := make([]string, n)
		for i := range items {
			if items[i], err = readReply(in); err != nil {
				return "", err
			}
		}
		return array(items), nil
	}
	return line, nil
}

func array(items []string) string { return "[" + strings.Join(items, " ") + "]" }

// canonical removes from a reply what may vary, and shrinks a long one to a hash.
func canonical(args []string, reply string) string {
	switch {
	case reply == "$": // an empty log; see traffic.read
		return "_"
	case reply[0] == '-', readsLog(args):
		return reply
	case args[0] == "HGETALL", args[0] == "SMEMBERS":
		items, width := strings.Fields(strings.Trim(reply, "[]")), map[string]int{"HGETALL": 2, "SMEMBERS": 1}[args[0]]
		var members []string
		for member := range slices.Chunk(items, width) {
			members = append(members, strings.Join(member, " "))
		}
		slices.Sort(members)
		reply = array(members)
	}
	if len(reply) > 200 {
		return fmt.Sprintf("#%d:%.12x", len(reply), sha256.Sum256([]byte(reply)))
	}
	return reply
}
