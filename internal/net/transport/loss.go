package transport

import "net"

// Segments counts the packets of data that a connection has sent, and how many of those were lost.
type Segments struct{ Sent, Lost uint32 }

// SegmentCounter is a connection that knows its Segments, as those of TCP do.
type SegmentCounter interface {
	Segments() (counts Segments, ok bool)
}

// SegmentsOf returns a socket's counts so far. They wrap around, so only differences mean anything.
func SegmentsOf(conn net.Conn) (counts Segments, ok bool) {
	if counter, is := conn.(SegmentCounter); is {
		return counter.Segments()
	}
	return counts, false
}

// Retransmitter is a connection that knows how its lost packets are sent again, as those of TCP do.
type Retransmitter interface {
	// RetransmitsSoon reports whether that takes a few milliseconds, even for a packet with none behind it.
	RetransmitsSoon() bool
	// AwaitsAck reports whether some packet has not been acknowledged.
	AwaitsAck() bool
}
