package client

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// unacknowledgedFor returns how long the other machine has acknowledged nothing, if packets are waiting for that.
// None are while it merely has no room for more.
func unacknowledgedFor(socket syscall.RawConn) (silence time.Duration) {
	socket.Control(func(fd uintptr) {
		if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil && info.Retransmits > 0 {
			silence = time.Duration(info.Last_ack_recv) * time.Millisecond
		}
	})
	return silence
}
