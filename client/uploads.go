package client

import (
	"crypto/tls"
	"net"
	"slices"
	"sync"
	"syscall"
	"time"
)

const (
	// A node cannot answer what it has not yet been sent, so a large request adds the time that slowestUplink, in bytes a second, takes for it.
	largeRequest, slowestUplink = 32 << 10, 64 << 10
	longestUpload               = time.Minute
)

// uploads are a link's large requests that have no reply yet.
type uploads struct {
	mu     sync.Mutex
	sizes  []int64
	socket syscall.RawConn // set by the dial
}

func (u *uploads) begin(size int64) (end func()) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.sizes = append(u.sizes, size)
	return func() {
		u.mu.Lock()
		defer u.mu.Unlock()
		i := slices.Index(u.sizes, size)
		u.sizes = slices.Delete(u.sizes, i, i+1)
	}
}

func (u *uploads) watch(conn net.Conn) {
	if secure, ok := conn.(*tls.Conn); ok {
		conn = secure.NetConn()
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	if socket, ok := conn.(syscall.Conn); ok {
		u.socket, _ = socket.SyscallConn()
	}
}

// mayTake returns how long the next reply may wait for its request to arrive. Each is answered before the next is needed,
// so only one counts. One whose packets have been lost for the whole timeout is not arriving.
func (u *uploads) mayTake(timeout time.Duration) time.Duration {
	u.mu.Lock()
	defer u.mu.Unlock()
	if len(u.sizes) == 0 || u.socket != nil && unacknowledgedFor(u.socket) >= timeout {
		return 0
	}
	return min(time.Duration(slices.Max(u.sizes))*time.Second/slowestUplink, longestUpload)
}
