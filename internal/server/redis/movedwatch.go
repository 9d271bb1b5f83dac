package redis

import (
	"net"
	"strings"
	"sync"
	"time"

	"github.com/tallow-arcade/picket/internal/command"
)

const (
	// errStopping is the only reply to a WATCH on which go-redis fetches a new map. It follows a MOVED, but keeps its old one.
	errStopping redisError = "READONLY this node is stopping; fetch the cluster map again"
	// stoppingEvery outlasts that library's first pause, so a retry that comes before its new map does not get it again.
	stoppingEvery = 50 * time.Millisecond
)

// MovedWatch is Moved for a WATCH.
func (s *Session) MovedWatch(request *command.Request, now time.Duration) error {
	if s.node.Draining.Load() && !s.watching() && s.isGoRedis() {
		if host, _, _ := net.SplitHostPort(s.conn.Remote.String()); s.node.warned.isDue(host, now) {
			return errStopping
		}
	}
	return s.Moved(request)
}

func (s *Session) isGoRedis() bool { return strings.HasPrefix(s.library, "go-redis") }

// warnedHosts has the time from which each host may get errStopping again. That ends a connection, so a session cannot keep it.
type warnedHosts struct {
	mu   sync.Mutex
	next map[string]time.Duration
}

func (w *warnedHosts) isDue(host string, now time.Duration) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	if now < w.next[host] {
		return false
	} else if w.next == nil {
		w.next = map[string]time.Duration{}
	}
	w.next[host] = now + stoppingEvery
	return true
}
