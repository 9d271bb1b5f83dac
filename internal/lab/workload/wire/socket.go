package wire

import (
	"context"
	"crypto/tls"
	"errors"
	"github.com/tallow-arcade/picket/internal/sys/trc"
	"net"
	"os"
	"strings"

	"github.com/tallow-arcade/picket/internal/lab/workload"
	"github.com/tallow-arcade/picket/internal/net/near"
	"github.com/tallow-arcade/picket/internal/net/transport"
)

// A socket is one connection. One goroutine may send while another receives.
type socket struct {
	store *Store
	conn  net.Conn
	close func()
	out   encoder
	in    decoder
	held  []heldReply
	c     *counted
	// wouldWait has the reads that were turned away after PICKET NOWAIT, and so have not ended.
	wouldWait []*workload.Op

	outages int32 // of its node, when it was opened
	// onBreak runs before the operations fail, so that their next attempts avoid this socket.
	onBreak func()
}

type counted struct {
	net.Conn
	in, out int64
}

func (c *counted) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.in += int64(n)
	return n, err
}

func (c *counted) Write(p []byte) (int, error) {
	c.out += int64(len(p))
	return c.Conn.Write(p)
}

// heldReply is a write's reply from Redis, which counts only once WAIT has answered.
type heldReply struct {
	reply workload.Reply
	err   string
}

// connect opens a socket that closes when ctx ends.
func (s *Store) connect(ctx context.Context, addr string) (*socket, error) {
	dialing, cancel := context.WithTimeout(ctx, s.options.Timeout)
	defer cancel()
	raw, err := s.options.Network.Dial(transport.AllowingBackpressure(dialing), addr)
	if err != nil {
		return nil, err
	}
	near.ResetOnClose(raw)
	unwatch := context.AfterFunc(ctx, func() { raw.Close() })
	k := &socket{store: s, conn: raw, close: func() { unwatch(); raw.Close() }}
	k.c = &counted{Conn: raw}
	k.conn = k.c
	if s.options.TLS != nil {
		config := s.options.TLS.Clone()
		if config.ServerName == "" {
			config.ServerName, _, _ = net.SplitHostPort(addr)
		}
		secure := tls.Client(raw, config)
		k.conn, err = secure, secure.HandshakeContext(dialing)
	}
	k.in = decoder{conn: k.conn, timeout: s.options.Timeout, bulkOK: s.isRedis()}
	if err == nil && s.options.Password != "" {
		if s.options.User == "" {
			_, err = k.ask("AUTH", s.options.Password)
		} else {
			_, err = k.ask("AUTH", s.options.User, s.options.Password)
		}
	}
	if err == nil && s.options.ReadFrom == Near && !s.isRedis() { // A node knows the Go client by this.
		_, err = k.ask("PICKET", "CLUSTER")
	}
	if err != nil {
		k.close()
		return nil, err
	}
	return k, nil
}

// ask runs one command on a connection of its own.
func (s *Store) ask(ctx context.Context, addr string, words ...string) (tree, error) {
	k, err := s.connect(ctx, addr)
	if err != nil {
		return tree{}, err
	}
	defer k.close()
	return k.ask(words...)
}

func (k *socket) ask(words ...string) (tree, error) {
	k.out.command(words...)
	if err := k.flush(); err != nil {
		return tree{}, err
	}
	return k.in.tree(0)
}

// encode queues a batch of operations, which are all reads or all writes.
func (k *socket) encode(ops []*workload.Op) {
	for _, op := range ops {
		k.out.op(op, k.store.isRedis())
	}
	now := trc.Now()
	for _, op := range ops {
		op.Written, op.Off = now, k.c.out+1
	}
	if k.waits(ops) {
		k.out.wait(k.store.options.RedisReplicas, k.store.options.Timeout*3/4)
	}
}

// waits says whether a WAIT follows the batch. One for each write would stall the connection each time.
func (k *socket) waits(ops []*workload.Op) bool { return k.store.isRedis() && ops[0].Kind.IsWrite() }

func (k *socket) flush() error {
	const largestKept = 4 << 20
	_, err := k.conn.Write(k.out)
	if k.out = k.out[:0]; cap(k.out) > largestKept {
		k.out = nil
	}
	return err
}

// receive ends every operation of a batch. After an error, the socket is useless.
func (k *socket) receive(ops []*workload.Op) error {
	if k.waits(ops) {
		return k.receiveAndWait(ops)
	}
	for i, op := range ops {
		reply, refusal := k.in.reply(op.Kind)
		if k.in.err != nil {
			return k.abort(ops[i:])
		}
		k.end(op, reply, refusal)
	}
	return nil
}

func (k *socket) receiveAndWait(ops []*workload.Op) error {
	k.held = k.held[:0]
	for _, op := range ops {
		reply, refusal := k.in.reply(op.Kind)
		k.held = append(k.held, heldReply{*reply, refusal})
	}
	replicas := k.in.integer()
	if k.in.err != nil {
		return k.abort(ops)
	}
	for i, op := range ops {
		if replicas < int64(k.store.options.RedisReplicas) {
			k.held[i].err = "INDOUBT too few replicas confirmed it"
		}
		k.end(op, &k.held[i].reply, k.held[i].err)
	}
	return nil
}

func (k *socket) end(op *workload.Op, reply *workload.Reply, refusal string) {
	if refusal == "" {
		op.Trace(int32(k.c.LocalAddr().(*net.TCPAddr).Port), int32(k.c.RemoteAddr().(*net.TCPAddr).Port), k.c.in-int64(len(k.in.unread)))
		op.Answer(reply)
		return
	}
	if k.store.router.WouldWait(refusal) {
		k.wouldWait = append(k.wouldWait, op)
		return
	}
	if strings.HasPrefix(refusal, "CLUSTERDOWN") && k.store.isRedis() {
		refusal = "TRYAGAIN " + refusal
	}
	k.store.router.Refresh()
	op.Fail(refusal)
}

// abort fails the operations whose replies will never be read.
func (k *socket) abort(ops []*workload.Op) error {
	err := k.in.err
	k.close()
	k.onBreak()
	switch {
	case errors.Is(err, errGarbled):
		ops[0].Fail(workload.Garbled + " " + err.Error())
		k.in.err = errors.New("an earlier reply made no sense")
		failAll(ops[1:], workload.Dropped+" "+k.in.err.Error())
	case errors.Is(err, os.ErrDeadlineExceeded):
		failAll(ops, workload.Timeout+" no reply for "+k.in.timeout.String())
	default:
		failAll(ops, workload.Dropped+" "+err.Error())
	}
	return err
}

func failAll(ops []*workload.Op, err string) {
	for _, op := range ops {
		op.Fail(err)
	}
}

const errClosed = workload.Timeout + " the run ended first"
