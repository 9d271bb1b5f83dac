package dial

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"sync"
	"time"
)

const (
	// lookupLimit lets the system's resolver time out on two silent name servers, at 5 s each, and hear the third.
	lookupLimit = 20 * time.Second
	// patience is how long a lookup may take before the last good answer stands in. It is well below any limit on a dial.
	patience = 100 * time.Millisecond
)

// System has the names of the system's resolver. The whole process shares it.
var System = NewNames(net.DefaultResolver.LookupHost)

// Names looks hosts up, and remembers the last good answer for each. It is safe for concurrent use.
type Names struct {
	resolve func(ctx context.Context, host string) (ips []string, err error)

	mu     sync.Mutex
	hosts  map[string]*record
	logger *slog.Logger
}

// record is what is known of one host.
type record struct {
	ips      []string // the last good answer, or nil
	pending  *lookup  // or nil
	troubled bool     // the last lookup failed or was slow
}

// lookup is shared by all who ask while it runs.
type lookup struct {
	began time.Time
	done  chan struct{}
	err   error // set before done is closed
}

// NewNames returns the names of a resolver, which must answer with at least one address or an error.
func NewNames(resolve func(ctx context.Context, host string) (ips []string, err error)) *Names {
	return &Names{resolve: resolve, hosts: map[string]*record{}, logger: slog.New(slog.DiscardHandler)}
}

// LogTo has slow and failed lookups logged, once for each host until one goes well.
func (n *Names) LogTo(logger *slog.Logger) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.logger = logger
}

func isName(host string) bool {
	_, err := netip.ParseAddr(host)
	return err != nil && host != ""
}

// Await returns once some address is known for a HOST:PORT. A caller that dials only once calls it before its time limit begins.
func (n *Names) Await(ctx context.Context, addr string) error {
	host, _, _ := net.SplitHostPort(addr)
	if !isName(host) || n.last(host) != nil {
		return nil
	}
	_, err := n.Lookup(ctx, host)
	return err
}

// Lookup returns a host's addresses, which must not be changed. They are fresh unless the resolver is slow or failing.
// If ctx ends first the lookup goes on, and its answer serves the next call.
func (n *Names) Lookup(ctx context.Context, host string) ([]string, error) {
	if !isName(host) {
		return []string{host}, nil
	}
	l := n.begin(host)
	var overdue <-chan time.Time
	if n.last(host) != nil {
		overdue = time.After(time.Until(l.began.Add(patience)))
	}
	for {
		var err error
		select {
		case <-overdue:
		case <-l.done:
			err = l.err
		case <-ctx.Done():
			return nil, fmt.Errorf("looking up %s: %w", host, ctx.Err())
		}
		if ips := n.last(host); ips != nil {
			return ips, nil
		} else if err != nil {
			return nil, err
		}
		l, overdue = n.begin(host), nil // The name has been withdrawn meanwhile.
	}
}

func (n *Names) last(host string) []string {
	n.mu.Lock()
	defer n.mu.Unlock()
	if r := n.hosts[host]; r != nil {
		return r.ips
	}
	return nil
}

// begin starts a lookup, unless one is under way.
func (n *Names) begin(host string) *lookup {
	n.mu.Lock()
	defer n.mu.Unlock()
	r := n.hosts[host]
	if r == nil {
		r = new(record)
		n.hosts[host] = r
	}
	if r.pending == nil {
		r.pending = &lookup{began: time.Now(), done: make(chan struct{})}
		go n.run(host, r, r.pending)
	}
	return r.pending
}

func (n *Names) run(host string, r *record, l *lookup) {
	ctx, cancel := context.WithTimeout(context.Background(), lookupLimit)
	defer cancel()
	ips, err := n.resolve(ctx, host)
	took := time.Since(l.began)

	n.mu.Lock()
	// The address of a name that no longer exists may be anybody's by now.
	if dns, ok := errors.AsType[*net.DNSError](err); err == nil || ok && dns.IsNotFound {
		r.ips = ips
	}
	wasTroubled, troubled := r.troubled, err != nil || took > time.Second
	r.pending, r.troubled, l.err = nil, troubled, err
	using, logger := r.ips, n.logger
	n.mu.Unlock()
	close(l.done)

	if troubled && !wasTroubled {
		logger.Warn("looking up a name is slow or fails", "name", host, "took", took.Round(time.Millisecond), "error", err, "using", using)
	}
}
