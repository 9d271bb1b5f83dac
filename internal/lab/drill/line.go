package drill

import (
	"errors"
	"fmt"
	"net"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/history"
	"github.com/tallow-arcade/picket/internal/server/resp"
)

// line is a bare connection to a node. It never retries, and it costs so little
// for each request that a few of them can saturate a node on the same machine.
type line struct {
	net.Conn
	replies *resp.ReplyReader
}

// linePatience catches a hang. A node owes a reply within 1.5 s of reading the request.
const linePatience = 30 * time.Second

func dialLine(node *cluster.Process) (*line, error) {
	conn, err := net.DialTimeout("tcp", node.Addr, linePatience)
	if err != nil {
		return nil, err
	}
	return &line{conn, resp.NewReplyReader(conn)}, nil
}

// direct returns a line on which the node answers from its own replicas or not at all.
func (r *run) direct(node *cluster.Process) *line {
	l, err := dialLine(node)
	r.must(err)
	r.onClose(func() { l.Close() })
	_, err = l.ask(encode("PICKET", "DIRECT"))
	r.must(err)
	return l
}

func encode(words ...string) []byte {
	request := command.AppendArray(nil, len(words))
	for _, word := range words {
		request = command.AppendBulk(request, word)
	}
	return request
}

func (l *line) send(requests []byte) error {
	l.SetDeadline(time.Now().Add(linePatience))
	_, err := l.Write(requests)
	return err
}

// receive returns the next reply, which is valid until the next call.
func (l *line) receive() ([]byte, error) { return l.replies.Await() }

func (l *line) ask(request []byte) (string, error) {
	if err := l.send(request); err != nil {
		return "", err
	}
	reply, err := l.receive()
	return string(reply), err
}

// insist repeats a request until its reply is final.
func (l *line) insist(request []byte) (string, error) {
	for deadline := time.Now().Add(patience); ; time.Sleep(retryPause) {
		reply, err := l.ask(request)
		if err != nil || !retryable(reply) {
			return reply, err
		} else if time.Now().After(deadline) {
			return "", errors.New(reply)
		}
	}
}

const retryPause = 10 * time.Millisecond

func retryable[Reply string | []byte](reply Reply) bool {
	return reply[0] == '-' && (strings.HasPrefix(string(reply), "-UNAVAILABLE") ||
		strings.HasPrefix(string(reply), "-INDOUBT") || strings.HasPrefix(string(reply), "-MOVED"))
}

// lastNumber returns the number that ends a reply: an integer, a string of digits, or an array that ends in one.
func lastNumber[Reply string | []byte](reply Reply) (n int64, ok bool) {
	for i, unit := len(reply)-len("\r\n")-1, int64(1); i >= 0 && reply[0] != '-'; i, unit = i-1, 10*unit {
		if digit := reply[i]; digit >= '0' && digit <= '9' {
			n += unit * int64(digit-'0')
		} else {
			return n, unit > 1 && (digit == ':' || digit == '\n')
		}
	}
	return 0, false
}

// numberAfter asks for INFO or PICKET VIEW, and picks out one field.
func (l *line) numberAfter(field string, request ...string) (int64, error) {
	reply, err := l.ask(encode(request...))
	if err != nil {
		return 0, err
	}
	_, rest, found := strings.Cut(reply, field)
	if !found {
		return 0, fmt.Errorf("%v has no %s: %q", request, field, reply)
	}
	digits, _, _ := strings.Cut(strings.TrimLeft(rest, ":\r\n"), "\r")
	return strconv.ParseInt(digits, 10, 64)
}

// askMany sends a node many requests that are safe to repeat, and holds each
// to a reply that starts as expected. exchange is called from several goroutines.
func (r *run) askMany(node *cluster.Process, count int, claim *history.Finding, exchange func(i int) (request []byte, expected string)) {
	const lines, batch = 4, 32
	var next atomic.Int64
	var mu sync.Mutex
	asking, failed := errgroup.WithContext(r.ctx)
	for range lines {
		l := r.direct(node)
		asking.Go(func() error {
			for failed.Err() == nil {
				end := int(next.Add(batch))
				var requests [][]byte
				var expected []string
				for i := end - batch; i < min(end, count); i++ {
					request, reply := exchange(i)
					requests, expected = append(requests, request), append(expected, reply)
				}
				replies, err := l.insistOnAll(requests)
				if len(replies) == 0 {
					return err
				}
				mu.Lock()
				for i, reply := range replies {
					claim.Case(strings.HasPrefix(reply, expected[i]), "%s answers %.100q with %.60q", node.Name, requests[i], reply)
				}
				mu.Unlock()
			}
			return failed.Err()
		})
	}
	r.must(asking.Wait())
}

func (l *line) insistOnAll(requests [][]byte) (replies []string, err error) {
	if err := l.send(slices.Concat(requests...)); err != nil {
		return nil, err
	}
	for range requests {
		reply, err := l.receive()
		if err != nil {
			return nil, err
		}
		replies = append(replies, string(reply))
	}
	for i := range replies {
		if retryable(replies[i]) {
			if replies[i], err = l.insist(requests[i]); err != nil {
				return nil, err
			}
		}
	}
	return replies, nil
}
