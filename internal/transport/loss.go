package transport

import (
	"crypto/tls"
	"net"

	"golang.org/x/sys/unix"
)

// Segments counts the packets of data that a connection has sent, and how many of those were lost.
type Segments struct{ Sent, Lost uint32 }

// SegmentCounter is a connection that knows its Segments, as those of TCP do.
type SegmentCounter interface {
	Segments() (counts Segments, ok bool)
}

// SegmentsOf returns a connection's counts so far. They wrap around, so only differences mean anything.
func SegmentsOf(conn net.Conn) (counts Segments, ok bool) {
	if secure, is := conn.(*tls.Conn); is {
		conn = secure.NetConn()
	}
	if counter, is := conn.(SegmentCounter); is {
		return counter.Segments()
	}
	return counts, false
}

// Segments asks the kernel. A retransmission that the other side reports as a duplicate was
// no loss: TCP sends those whenever an acknowledgement is late, as on any busy machine.
func (s *socket) Segments() (counts Segments, ok bool) {
	s.raw.Control(func(fd uintptr) {
		if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			counts, ok = Segments{Sent: info.Data_segs_out, Lost: info.Total_retrans - info.Dsack_dups}, true
		}
	})
	return counts, ok
}
