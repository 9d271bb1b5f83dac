package control

import (
	"context"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/tallow-arcade/picket/internal/net/transport"
)

// renewalGap is the least time between two renewals, since the right process may also refuse many calls a second.
const renewalGap = time.Second

// renewal paces the dropping of connections that may have reached the wrong process. A name that was stale at the
// dial is looked up again only by the next dial, and a caller that keeps retrying never lets its connection fall idle.
type renewal struct {
	mu   sync.Mutex
	last time.Time
}

// due is called after an answer that the wrong process could have given, and reports whether to hang up.
func (r *renewal) due() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if time.Since(r.last) < renewalGap {
		return false
	}
	r.last = time.Now()
	return true
}

// line is a client's connections to one address.
type line struct {
	http    *http.Transport
	renewal renewal
}

func newLine(network transport.Network) *line {
	dial := func(ctx context.Context, _, addr string) (net.Conn, error) {
		return transport.DialWithin(ctx, dialTimeout, network, addr)
	}
	return &line{http: &http.Transport{DialContext: dial, IdleConnTimeout: 10 * time.Second}}
}

func (c *Client) lineTo(addr string) *line {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.lines[addr] == nil {
		c.lines[addr] = newLine(c.network)
	}
	return c.lines[addr]
}

// Close drops the client's idle connections.
func (c *Client) Close() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, l := range c.lines {
		l.http.CloseIdleConnections()
	}
}
