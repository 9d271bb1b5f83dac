package node

import (
	"bufio"
	"context"
	"errors"
	"net"
	"time"

	"github.com/tallow-arcade/picket/internal/net/transport"
	"github.com/tallow-arcade/picket/internal/protocol/move"
)

const (
	// longestMovePause is how long the asking end of a link may be silent.
	longestMovePause = 5 * time.Minute
	// standingWithin is how long a member may take to say how a move stands. Reads wait meanwhile, and another member may know.
	standingWithin = 300 * time.Millisecond
)

// moveReply is a move.Reply on the wire.
type moveReply struct {
	Error  string
	Queued bool // Another reply follows.
	Reply  move.Reply
}

// moveLink is a move.Link.
type moveLink struct {
	node   *node
	conn   net.Conn
	hangUp context.CancelFunc
}

func (h moveHost) Dial(node string) (move.Link, error) {
	ctx, cancel := context.WithCancel(h.ctx)
	return h.dialMove(ctx, cancel, node)
}

// dialMove returns a link that ends with ctx.
func (n *node) dialMove(ctx context.Context, cancel context.CancelFunc, node string) (move.Link, error) {
	conn, err := n.cluster.Load().mesh.Dial(ctx, node, transport.Move)
	if err != nil {
		cancel()
		return nil, err
	}
	context.AfterFunc(ctx, func() { conn.Close() })
	return moveLink{n, conn, cancel}, nil
}

func (l moveLink) Close() { l.hangUp() }

func (l moveLink) Ask(request move.Request) (move.Reply, error) {
	if request.Ask == move.AskStanding {
		defer time.AfterFunc(l.node.Map().Timing().Exchange(standingWithin), l.hangUp).Stop()
	}
	var answer moveReply
	err := sendChecked(l.conn, request)
	for queued := true; err == nil && queued; queued = answer.Queued {
		answer = moveReply{}
		err = receiveChecked(l.conn, &answer)
	}
	if err == nil && answer.Error != "" {
		err = errors.New(answer.Error)
	}
	return answer.Reply, err
}

func (h moveHost) Canvass(nodes []string, request move.Request, suits func(move.Reply) bool) (move.Link, move.Reply) {
	type answer struct {
		link  move.Link // nil unless the reply suits
		reply move.Reply
		keep  func() bool
	}
	canvassing, end := context.WithTimeout(h.ctx, h.Map().Timing().Dial(standingWithin))
	defer end()
	answers := make(chan answer, len(nodes))
	for _, node := range nodes {
		h.background(func() {
			ctx, cancel := context.WithCancel(h.ctx)
			a := answer{keep: context.AfterFunc(canvassing, cancel)}
			link, err := h.dialMove(ctx, cancel, node)
			if err == nil {
				a.reply, err = link.Ask(request)
			}
			if err == nil && suits(a.reply) {
				a.link = link
			}
			answers <- a
		})
	}
	for range nodes {
		select {
		case a := <-answers:
			if a.link != nil {
				a.keep()
				return a.link, a.reply
			}
		case <-canvassing.Done():
		}
	}
	return nil, move.Reply{}
}

func (n *node) serveMove(c *cluster, conn net.Conn) error {
	var responder *move.Responder
	requests := bufio.NewReader(conn)
	for {
		var request move.Request
		// A target may wait long for its turn at the pacer, and hangs up when it likes.
		conn.SetReadDeadline(time.Now().Add(longestMovePause))
		if _, err := requests.Peek(1); err != nil {
			return nil
		} else if err := receiveChecked(peeked{conn, requests}, &request); err != nil {
			return err
		}
		if responder == nil {
			r := c.replica(request.Chain)
			if r == nil {
				return nil
			}
			responder = r.moves().Respond(request.Move)
			defer responder.End()
		}
		reply, err := answerAudibly(conn, responder, request)
		if err != nil {
			return sendChecked(conn, moveReply{Error: err.Error()})
		}
		if err := sendChecked(conn, moveReply{Reply: reply}); err != nil {
			return err
		}
	}
}

// answerAudibly keeps the other end from giving up on rows that wait for their turn at the pacer, or on a freeze that waits for a slow disk.
func answerAudibly(conn net.Conn, responder *move.Responder, request move.Request) (reply move.Reply, err error) {
	if request.Ask != move.AskRows && request.Ask != move.AskFreeze {
		return responder.Answer(request)
	}
	answered := make(chan struct{})
	go func() {
		defer close(answered)
		reply, err = responder.Answer(request)
	}()
	for {
		select {
		case <-answered:
			return reply, err
		case <-time.After(supplySilence / 3):
			sendChecked(conn, moveReply{Queued: true}) // If this fails, so will the reply.
		}
	}
}

// peeked is a connection whose input goes through a buffer.
type peeked struct {
	net.Conn
	input *bufio.Reader
}

func (p peeked) Read(b []byte) (int, error) { return p.input.Read(b) }
