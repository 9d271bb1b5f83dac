package operator

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	"github.com/tallow-arcade/picket/internal/net/peer"
	"github.com/tallow-arcade/picket/internal/sys/wait"
)

// Call sends a request and its rows, and waits for the reply.
func Call(conn net.Conn, r Request, rows []byte) (Reply, error) {
	r.Size = uint32(len(rows))
	conn.SetWriteDeadline(time.Now().Add(NodeSilence))
	if err := peer.WriteJSON(conn, r); err != nil {
		return Reply{}, err
	}
	if _, err := conn.Write(rows); err != nil {
		return Reply{}, err
	}
	for {
		var answer Reply
		switch err := peer.ReadJSON(conn, &answer); {
		case err != nil:
			return answer, err
		case answer.Refusal != nil:
			return answer, answer.Refusal
		case !answer.Working:
			return answer, nil
		}
	}
}

// Stream returns what follows a reply.
func Stream(conn net.Conn) io.Reader { return impatient{conn, NodeSilence} }

// impatient gives up on a connection that falls silent.
type impatient struct {
	conn    net.Conn
	silence time.Duration
}

func (i impatient) Read(b []byte) (int, error) {
	i.conn.SetReadDeadline(time.Now().Add(i.silence))
	return i.conn.Read(b)
}

func (i impatient) Write(b []byte) (int, error) {
	i.conn.SetWriteDeadline(time.Now().Add(i.silence))
	return i.conn.Write(b)
}

// A chain is tried for about half a minute, which outlasts any failover.
const (
	maxAttempts = 40
	FirstPause  = 10 * time.Millisecond
	MaxPause    = time.Second
)

// ErrGaveUp marks a chain that could not be reached, as opposed to a failure on the command's own side.
var ErrGaveUp = errors.New("gave up")

// ErrNoMembers is for a chain that may yet get some.
var ErrNoMembers = errors.New("it has no members")

// ErrGone is for a retired chain with no members.
var ErrGone = &Refusal{Why: "it has been merged into another chain, and its feed has run out", Final: true}

// Persist calls try until it succeeds or fails for good, and between before each further attempt.
func Persist(ctx context.Context, try func(attempt int) error, between func()) error {
	for attempt, pause := 0, FirstPause; ; attempt, pause = attempt+1, min(2*pause, MaxPause) {
		err := try(attempt)
		if err == nil || IsFinal(err) || errors.Is(err, ErrGaveUp) {
			return err
		}
		if attempt == maxAttempts {
			return fmt.Errorf("%w; %w after %d attempts; see `picket status`", err, ErrGaveUp, maxAttempts)
		}
		if !wait.Sleep(ctx, pause) {
			return ctx.Err()
		}
		between()
	}
}
