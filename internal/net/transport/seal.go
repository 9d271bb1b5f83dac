package transport

import (
	"crypto/tls"
	"net"
	"sync"
)

// SplitWrites parts the encrypting of a connection's output from its sending. A write to a tls.Conn cannot
// be left half done, but one to its socket can. From now on, all output must go through seal and then to
// the socket, in order. Seal may overwrite its argument, and without TLS returns it as it is.
func SplitWrites(conn net.Conn) (socket net.Conn, seal func([]byte) []byte) {
	if _, secure := conn.(*tls.Conn); !secure {
		return conn, func(plain []byte) []byte { return plain }
	}
	records := new(recorder)
	ReplaceSocket(conn, func(socket net.Conn) net.Conn {
		records.Conn = socket
		return records
	})
	return records.Conn, func(plain []byte) []byte {
		if _, err := conn.Write(plain); err != nil {
			records.Close() // Whoever uses the connection then sees it break.
		}
		return records.take(plain)
	}
}

// recorder is a socket that keeps what is written to it.
type recorder struct {
	net.Conn
	mu      sync.Mutex // TLS writes alerts too, from whichever goroutine reads or closes
	written []byte
}

func (r *recorder) Write(p []byte) (int, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.written = append(r.written, p...)
	return len(p), nil
}

// take returns what has been written, in exchange for a buffer that is no longer needed.
func (r *recorder) take(spare []byte) (written []byte) {
	r.mu.Lock()
	defer r.mu.Unlock()
	written, r.written = r.written, spare[:0]
	return written
}
