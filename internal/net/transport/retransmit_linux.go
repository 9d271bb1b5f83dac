package transport

import (
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// tcpRTOMinUS is TCP_RTO_MIN_US. It also keeps the socket's own acknowledgements from being held back for longer.
const tcpRTOMinUS = 45

// retransmitSoon shortens the least timeout of one socket. The kernel adds the round trip and its variation.
func retransmitSoon(conn net.Conn) {
	s := conn.(*socket)
	s.raw.Control(func(fd uintptr) {
		// It refuses less than two of its ticks, which are 1 to 10 ms.
		for _, least := range [...]time.Duration{5 * time.Millisecond, 20 * time.Millisecond} {
			s.soon = s.soon || unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, tcpRTOMinUS, int(least.Microseconds())) == nil
		}
	})
}

func (s *socket) RetransmitsSoon() bool { return s.soon }

func (s *socket) AwaitsAck() (awaits bool) {
	s.raw.Control(func(fd uintptr) {
		info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
		awaits = err == nil && info.Unacked > 0
	})
	return awaits
}
