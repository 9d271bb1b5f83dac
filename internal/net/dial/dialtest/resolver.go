// Package dialtest has a resolver for tests, which asks no name server.
package dialtest

import (
	"context"
	"net"
	"sync"
	"time"

	"github.com/tallow-arcade/picket/internal/sys/wait"
)

// Resolver knows no name until Set. It is safe for concurrent use.
type Resolver struct {
	mu    sync.Mutex
	ips   map[string][]string
	delay time.Duration
	err   error
}

// Set gives a host these addresses, or with none withdraws it.
func (r *Resolver) Set(host string, ips ...string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.ips == nil {
		r.ips = map[string][]string{}
	}
	r.ips[host] = ips
}

// Trouble has each later lookup take so long, and then fail unless err is nil.
func (r *Resolver) Trouble(delay time.Duration, err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.delay, r.err = delay, err
}

// Lookup is for dial.NewNames.
func (r *Resolver) Lookup(ctx context.Context, host string) ([]string, error) {
	r.mu.Lock()
	delay, err := r.delay, r.err
	r.mu.Unlock()
	if !wait.Sleep(ctx, delay) {
		return nil, ctx.Err()
	}
	if err != nil {
		return nil, err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.ips[host]) == 0 {
		return nil, &net.DNSError{Err: "no such host", Name: host, IsNotFound: true}
	}
	return r.ips[host], nil
}
