package peer

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"github.com/tallow-arcade/picket/internal/protocol/chain"
)

// A connection's buffer starts small, since most carry little, and doubles whenever a read fills it.
const (
	firstReadBuffer = 4 << 10
	readBuffer      = 128 << 10
)

// GroupSize is how many messages are delivered together: about as many misses as a processor can await at once.
const GroupSize = 16

// Receiver delivers the messages that one node sends on one connection.
type Receiver struct {
	mesh        *Mesh
	from        string
	carriesData bool
	usual       []byte
	buffer      []byte // usual, or a larger one for a single frame
	filled      int
	arrived     chain.Time      // read after the last bytes in the buffer came
	group       []chain.Message // decoded, and not yet delivered
	signals     signals
	decoder     decoder
}

// NewReceiver is for a connection on which ReadHello has returned from.
func (m *Mesh) NewReceiver(from string) *Receiver {
	usual := make([]byte, firstReadBuffer)
	return &Receiver{mesh: m, from: from, usual: usual, buffer: usual, group: make([]chain.Message, 0, GroupSize)}
}

// CarriesData reports whether the connection has turned out not to be a link for leases.
func (r *Receiver) CarriesData() bool { return r.carriesData }

// Receive reads the connection once, and delivers the messages that are then whole.
func (r *Receiver) Receive(conn io.Reader) error {
	n, err := conn.Read(r.buffer[r.filled:])
	if err != nil {
		return err
	}
	r.arrived = r.mesh.Now()
	r.mesh.traffic.received.Add(int64(n))
	rest, needed := r.buffer[:r.filled+n], 0
	for len(rest) >= frameHeader {
		size := binary.LittleEndian.Uint32(rest)
		if size > maxFrameBytes {
			return fmt.Errorf("a message of %d bytes is too large", size)
		}
		end := frameHeader + int(size)
		if len(rest) < end {
			needed = end
			break
		}
		if err := r.decodeFrame(rest[:end]); err != nil {
			return err
		}
		rest = rest[end:]
	}
	r.deliverGroup()
	r.mesh.Flush()
	if r.filled+n == len(r.buffer) && len(r.usual) < readBuffer {
		r.usual = make([]byte, 2*len(r.usual))
	}
	if needed <= len(r.usual) {
		r.buffer = r.usual
	} else if needed > len(r.buffer) {
		r.buffer = make([]byte, needed)
	}
	r.filled = copy(r.buffer, rest)
	return nil
}

func (r *Receiver) decodeFrame(frame []byte) (err error) {
	body := frame[frameHeader:]
	if binary.LittleEndian.Uint32(frame[4:]) != crc32.Checksum(body, castagnoli) {
		return errors.New("a message was damaged on its way")
	}
	if len(body) == 0 || body[0] != packedTag {
		return r.decoder.decode(body, r.nextMessage())
	}
	for rest := body[1:]; len(rest) > 0 && err == nil; {
		if !isSignal(rest) {
			rest, err = unpack(rest, r.nextMessage())
			continue
		}
		// New entries must not overtake the message that fills a gap before them, or a busy chain's member might never get level.
		if len(r.group) > 0 || len(r.signals.list) == GroupSize {
			r.deliverGroup()
		}
		rest, err = r.signals.unpack(rest)
	}
	return err
}

// nextMessage adds one to the group, for the caller to fill in.
func (r *Receiver) nextMessage() *chain.Message {
	if len(r.group) == cap(r.group) {
		r.deliverGroup()
	}
	r.group = r.group[:len(r.group)+1]
	return &r.group[len(r.group)-1]
}

func (r *Receiver) deliverSignals() {
	if len(r.signals.list) > 0 {
		r.carriesData = true
		r.mesh.DeliverSignals(r.arrived, r.from, r.signals.list)
		r.signals.reset()
	}
}

func (r *Receiver) deliverGroup() {
	r.deliverSignals()
	if len(r.group) > 0 && r.mesh.Expect != nil {
		r.mesh.Expect(r.group)
	}
	for i := range r.group {
		r.carriesData = !isLease(&r.group[i])
		r.mesh.Deliver(r.arrived, r.from, &r.group[i])
	}
	for i := range r.group {
		clear(r.group[i].Entries) // so that an idle link keeps no large value alive
	}
	r.group = r.group[:0]
}
