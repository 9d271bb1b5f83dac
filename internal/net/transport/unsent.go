package transport

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// LimitUnsent has a socket take no more while so many bytes wait to be sent. Those in flight do not count, so a long
// way stays as quick as it was. It does nothing to a connection that has no such option.
func LimitUnsent(socket net.Conn, bytes int) {
	conn, ok := socket.(syscall.Conn)
	if !ok {
		return
	}
	if raw, err := conn.SyscallConn(); err == nil {
		raw.Control(func(fd uintptr) { unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, bytes) })
	}
}
