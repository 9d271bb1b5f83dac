package monitor

import (
	"crypto/tls"
	"net"
	"net/http"
	"sync"
	"time"
)

// connLimit bounds a port's connections. At the limit it closes the one that has gone longest
// without starting or finishing a request. If it refused the newest instead, as
// netutil.LimitListener does, silent connections could keep the health checks out.
type connLimit struct {
	most int

	mu    sync.Mutex
	since map[net.Conn]time.Time
}

// track is an http.Server's ConnState.
func (l *connLimit) track(conn net.Conn, state http.ConnState) {
	if secure, ok := conn.(*tls.Conn); ok {
		conn = secure.NetConn() // Closing the TLS connection could wait for the caller.
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if _, open := l.since[conn]; state == http.StateClosed || state == http.StateHijacked {
		delete(l.since, conn)
	} else if open || state == http.StateNew {
		l.since[conn] = time.Now()
	}
	if len(l.since) <= l.most {
		return
	}
	oldest := conn
	for other, since := range l.since {
		if since.Before(l.since[oldest]) {
			oldest = other
		}
	}
	delete(l.since, oldest)
	oldest.Close()
}
