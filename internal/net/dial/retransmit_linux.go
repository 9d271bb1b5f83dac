package dial

import (
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// RetransmitAfter shortens one socket's least timeout from 200 ms, and reports whether the kernel allows that, as Linux does
// from 6.15. It adds the round trip to the timeout, and holds the socket's own acknowledgements back for no longer.
func RetransmitAfter(conn net.Conn, least time.Duration) (allowed bool) {
	const (
		tcpRTOMinUS = 45
		// The kernel refuses less than two of its ticks, which are 1 to 10 ms.
		twoLongTicks = 20 * time.Millisecond
	)
	socket, is := conn.(*net.TCPConn)
	if !is {
		return false
	}
	raw, err := socket.SyscallConn()
	if err != nil {
		return false
	}
	raw.Control(func(fd uintptr) {
		set := func(d time.Duration) bool {
			return unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, tcpRTOMinUS, int(d.Microseconds())) == nil
		}
		allowed = set(least) || least < twoLongTicks && set(twoLongTicks)
	})
	return allowed
}
