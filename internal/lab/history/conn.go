package history

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"strconv"
	"strings"
	"time"
)

// patience is how long a Probe waits for a reply. A node owes one within 1.5 s.
const patience = 2500 * time.Millisecond

// conn speaks RESP2 to one node, which forwards nothing. Unlike a stock client
// it never sends anything again, so the record is exactly what the node got.
type conn struct {
	socket net.Conn
	in     *bufio.Reader
	out    *bufio.Writer
	// opening counts the replies still due to the commands that dial queued.
	// They travel with the first request, which thus reaches even a paused node.
	opening int
	process string
}

// errorReply is an error that the node sent.
type errorReply string

// connect makes an ordinary connection, whose node does forward.
func (p *Probe) connect(ctx context.Context, node string) (*conn, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	socket, err := p.config.Network.Dial(ctx, node)
	if err != nil {
		return nil, err
	}
	return &conn{socket: socket, in: bufio.NewReader(socket), out: bufio.NewWriter(socket)}, nil
}

func (p *Probe) dial(ctx context.Context, node string) (*conn, error) {
	c, err := p.connect(ctx, node)
	if err != nil {
		return nil, err
	}
	c.opening = 2
	c.queue([]string{"PICKET", "DIRECT"})
	c.queue([]string{"INFO", "server"})
	return c, nil
}

func (c *conn) queue(command []string) {
	fmt.Fprintf(c.out, "*%d\r\n", len(command))
	for _, word := range command {
		fmt.Fprintf(c.out, "$%d\r\n%s\r\n", len(word), word)
	}
}

// do returns a reply for each command: nil, a string, an errorReply or a slice
// of replies. Numbers come as strings. After an error the conn is of no use.
func (c *conn) do(commands ...[]string) ([]any, error) {
	c.socket.SetDeadline(time.Now().Add(patience))
	for _, command := range commands {
		c.queue(command)
	}
	if err := c.out.Flush(); err != nil {
		return nil, err
	}
	replies, err := c.readMany(c.opening + len(commands))
	if err != nil || c.opening == 0 {
		return replies, err
	}
	info, _ := replies[c.opening-1].(string)
	_, info, found := strings.Cut(info, "run_id:")
	if replies[0] != "OK" || !found {
		return nil, fmt.Errorf("it answered PICKET DIRECT and INFO with %v", replies[:c.opening])
	}
	c.process, _, _ = strings.Cut(info, "\r")
	replies, c.opening = replies[c.opening:], 0
	return replies, nil
}

func (c *conn) readMany(n int) (replies []any, err error) {
	replies = make([]any, n)
	for i := 0; i < n && err == nil; i++ {
		replies[i], err = c.read()
	}
	return replies, err
}

func (c *conn) read() (any, error) {
	line, err := c.in.ReadString('\n')
	if err != nil {
		return nil, err
	}
	kind, text := line[0], strings.TrimSuffix(line[1:], "\r\n")
	switch n, err := strconv.Atoi(text); {
	case kind == '+' || kind == ':':
		return text, nil
	case kind == '-':
		return errorReply(text), nil
	case err != nil || kind != '$' && kind != '*':
		return nil, fmt.Errorf("it sent %q, which is not RESP2", line)
	case n < 0:
		return nil, nil
	case kind == '*':
		return c.readMany(n)
	default:
		bulk := make([]byte, n+len("\r\n"))
		_, err := io.ReadFull(c.in, bulk)
		return string(bulk[:n]), err
	}
}

// fields turns a reply of names and values into a map.
func fields(reply any) map[string]string {
	list, _ := reply.([]any)
	m := make(map[string]string, len(list)/2)
	for ; len(list) >= 2; list = list[2:] {
		name, _ := list[0].(string)
		m[name], _ = list[1].(string)
	}
	return m
}

// borrow returns an idle connection to the node, or a new one.
func (p *Probe) borrow(ctx context.Context, node string) (*conn, error) {
	p.mu.Lock()
	idle := p.idle[node]
	if len(idle) == 0 {
		p.mu.Unlock()
		return p.dial(ctx, node)
	}
	defer p.mu.Unlock()
	p.idle[node] = idle[:len(idle)-1]
	return idle[len(idle)-1], nil
}

// giveBack takes the error of the connection's last use. If one has failed, the
// node may have died, and the idle ones would each put a write in needless doubt.
func (p *Probe) giveBack(node string, c *conn, err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.idle[node] = append(p.idle[node], c)
	if err != nil {
		for _, c := range p.idle[node] {
			c.socket.Close()
		}
		delete(p.idle, node)
	}
}
