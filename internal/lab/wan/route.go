package wan

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net"
	"time"

	"github.com/tallow-arcade/picket/internal/sys/wait"
)

const (
	// One direction of a connection has at most so many reads of so many bytes on their way.
	packetsInFlight = 1024
	packetBytes     = 32 << 10
	// leastResend is what Linux adds to the round trip before it sends a packet again.
	leastResend = 200 * time.Millisecond
	// healsWithin is how soon after a cut its connections go on.
	healsWithin = 50 * time.Millisecond
)

// route is the way between two regions, or inside one.
type route struct {
	*Network
	from, to string
}

func (r route) trip() time.Duration {
	trip, _ := r.geography.Trips.Between(r.from, r.to)
	return trip
}

// delay draws how long one packet takes. A loss costs a whole time-out, which is TCP's worst
// case for latency. It does not slow the sender down afterwards, as TCP would.
func (r route) delay() time.Duration {
	delay := (r.trip() + rand.N(r.geography.Jitter+1)) / 2
	for resend := r.trip() + leastResend; rand.Float64() < r.geography.Loss && resend < time.Minute; resend *= 2 {
		delay += resend
	}
	return delay
}

// packet is bytes on their way. The last one of a stream may have none.
type packet struct {
	data []byte
	due  time.Time
}

// carry runs one direction of a connection until its source ends, and then closes its destination.
func (r route) carry(to, from net.Conn) {
	defer to.Close()
	if r.from == r.to {
		io.Copy(to, from)
		return
	}
	packets := make(chan packet, packetsInFlight)
	go func() {
		defer close(packets)
		buffer := make([]byte, packetBytes)
		for n, err := 0, error(nil); err == nil; {
			n, err = from.Read(buffer)
			packets <- packet{bytes.Clone(buffer[:n]), time.Now().Add(r.delay())}
		}
	}()
	for p := range packets {
		time.Sleep(time.Until(p.due))
		for r.isCut(r.from, r.to) && wait.Sleep(r.ctx, healsWithin) {
		}
		to.Write(p.data) // After a failure the rest is dropped. The other direction reports the end.
	}
}
