package transport

import (
	"net"

	"golang.org/x/sys/unix"
)

// newSocket keeps Go's own connection, since macOS does not support raw system calls.
// That is no TryWriter and no SegmentCounter, and their users manage without.
func newSocket(conn net.Conn, _ bool) (net.Conn, error) { return conn, nil }

func limitRetransmission(fd int) error {
	return unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_RXT_CONNDROPTIME, int(unacknowledgedTimeout.Seconds()))
}
