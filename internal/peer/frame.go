package peer

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"github.com/tallow-arcade/picket/internal/chain"
)

// A frame is a message's length, its checksum, and the message. TCP's own
// checksum is too weak for what will be written to five disks.
const (
	frameHeader   = 8
	maxFrameBytes = 32 << 20
	readBuffer    = 128 << 10
)

// A frame has room for the largest entry, and all that may go with it. Otherwise this does not compile.
const _ = uint(maxFrameBytes - chain.MaxEffects - 2*chain.MaxMessageBytes)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func (e *encoder) appendFrame(b []byte, m *chain.Message) []byte {
	start := len(b)
	b = e.append(append(b, make([]byte, frameHeader)...), m)
	body := b[start+frameHeader:]
	binary.LittleEndian.PutUint32(b[start:], uint32(len(body)))
	binary.LittleEndian.PutUint32(b[start+4:], crc32.Checksum(body, castagnoli))
	return b
}

// Receiver delivers the messages that one node sends on one connection.
type Receiver struct {
	mesh    *Mesh
	from    string
	decoder decoder
	message chain.Message
	usual   []byte
	buffer  []byte // usual, or a larger one for a single message
	filled  int
}

// NewReceiver is for a connection on which ReadHello has returned from.
func (m *Mesh) NewReceiver(from string) *Receiver {
	usual := make([]byte, readBuffer)
	return &Receiver{mesh: m, from: from, usual: usual, buffer: usual}
}

// CarriesData reports whether the connection has turned out not to be a link for leases.
func (r *Receiver) CarriesData() bool { return r.message.Kind != 0 && !isLease(&r.message) }

// Receive reads the connection once, and delivers the messages that are then whole.
func (r *Receiver) Receive(conn io.Reader) error {
	n, err := conn.Read(r.buffer[r.filled:])
	if err != nil {
		return err
	}
	now, rest, needed := r.mesh.Now(), r.buffer[:r.filled+n], 0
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
		if err := r.decoder.decodeFrame(rest[:end], &r.message); err != nil {
			return err
		}
		r.mesh.Deliver(now, r.from, &r.message)
		rest = rest[end:]
	}
	r.mesh.Flush()
	if needed <= len(r.usual) {
		r.buffer = r.usual
	} else if needed > len(r.buffer) {
		r.buffer = make([]byte, needed)
	}
	r.filled = copy(r.buffer, rest)
	return nil
}

func (d *decoder) decodeFrame(frame []byte, m *chain.Message) error {
	body := frame[frameHeader:]
	if binary.LittleEndian.Uint32(frame[4:]) != crc32.Checksum(body, castagnoli) {
		return errors.New("a message was damaged on its way")
	}
	return d.decode(body, m)
}
