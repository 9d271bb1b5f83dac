package manager

import (
	"cmp"
	"fmt"
	"maps"
	"net"
	"slices"
	"sync"

	"github.com/hashicorp/raft"

	"github.com/tallow-arcade/picket/internal/net/control"
)

// roster says who the managers are and where. Raft knows them by name alone, and
// the names never change: a replacement is the same voter with an empty disk, at
// a new address, which is a case that M3 covers already.
type roster struct {
	self  string
	names []string // sorted
	given map[string]string

	mu    sync.Mutex
	moved map[string]string // by `picket manager replace`; outranks given
	asOf  uint64            // the index of the state that moved is from
}

func newRoster(self string, peers map[string]string) (*roster, error) {
	if n := len(peers); n != 1 && n != 3 && n != 5 {
		return nil, fmt.Errorf("a cluster has one, three or five managers, but --peers lists %d", n)
	}
	if peers[self] == "" {
		return nil, fmt.Errorf("--peers must list this manager too, as %s=HOST:PORT", self)
	}
	taken := map[string]bool{}
	for name, addr := range peers {
		if _, _, err := net.SplitHostPort(addr); err != nil || taken[addr] {
			return nil, fmt.Errorf("--peers must give %s a HOST:PORT of its own, not %q", name, addr)
		}
		taken[addr] = true
	}
	return &roster{self: self, names: slices.Sorted(maps.Keys(peers)), given: peers}, nil
}

func (r *roster) others() []string {
	return slices.DeleteFunc(slices.Clone(r.names), func(name string) bool { return name == r.self })
}

func (r *roster) addr(name string) string {
	r.mu.Lock()
	defer r.mu.Unlock()
	return cmp.Or(r.moved[name], r.given[name])
}

// hasAny reports whether any of these is, or was, a manager's address.
func (r *roster) hasAny(addrs []string) bool {
	return slices.ContainsFunc(r.names, func(name string) bool {
		return slices.ContainsFunc(addrs, func(addr string) bool {
			return control.Particular(addr) && (addr == r.given[name] || addr == r.addr(name))
		})
	})
}

// replaced reports whether the caller's name has been moved away from its address.
// If its own state is the later one, and has it there, it is we who have missed a move.
func (r *roster) replaced(c control.Caller) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.moved[c.Manager] != "" && r.moved[c.Manager] != c.Addr && c.Placed <= r.asOf
}

// placed returns this manager's control.Caller.Placed.
func (r *roster) placed() uint64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.moved[r.self] != r.given[r.self] {
		return 0
	}
	return r.asOf
}

func (r *roster) move(moved map[string]string, asOf uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.moved, r.asOf = moved, asOf
}

func (r *roster) configuration() (c raft.Configuration) {
	for _, name := range r.names {
		c.Servers = append(c.Servers, raft.Server{ID: raft.ServerID(name), Address: raft.ServerAddress(name)})
	}
	return c
}
