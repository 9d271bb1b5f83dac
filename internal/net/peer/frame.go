package peer

import (
	"encoding/binary"
	"hash/crc32"

	"github.com/tallow-arcade/picket/internal/protocol/chain"
	"github.com/tallow-arcade/picket/internal/sys/prefetch"
)

// A frame is a body's length, its checksum, and the body: one message as codec.go writes it, or several as
// packed.go does. TCP's own checksum is too weak for what will be written to five disks.
const (
	frameHeader   = 8
	maxFrameBytes = 32 << 20
	// A frame takes no more messages once it has fullFrameBytes, since none is delivered before all have arrived.
	fullFrameBytes  = 16 << 10
	usualEntryBytes = 320
)

// A frame has room for the largest entry, and all that may go with it. Otherwise this does not compile.
const _ = uint(maxFrameBytes - chain.MaxEffects - 2*chain.MaxMessageBytes - fullFrameBytes)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func (e *encoder) appendFrame(b []byte, m *chain.Message) []byte {
	start := len(b)
	b = e.append(append(b, make([]byte, frameHeader)...), m)
	fillHeader(b[start:])
	return b
}

func fillHeader(frame []byte) {
	body := frame[frameHeader:]
	binary.LittleEndian.PutUint32(frame, uint32(len(body)))
	binary.LittleEndian.PutUint32(frame[4:], crc32.Checksum(body, castagnoli))
}

// frames is the messages that wait to be sent on a link.
type frames struct {
	bytes []byte
	// open is the length of the last frame, if that can take more messages. Its header is not filled in yet.
	open    int
	encoder encoder
}

// add appends a message.
func (f *frames) add(m *chain.Message) {
	if m.NewView != nil {
		f.closeFrame()
		f.bytes = f.encoder.appendFrame(f.bytes, m)
		return
	}
	start := f.openFrame()
	f.bytes = appendPacked(f.bytes, m)
	f.added(start)
}

func (f *frames) addSignal(s *chain.Signal) {
	start := f.openFrame()
	f.bytes = appendSignal(f.bytes, s)
	f.added(start)
}

// openFrame returns the start of a frame that can take more.
func (f *frames) openFrame() (start int) {
	start = len(f.bytes) - f.open
	if f.open == 0 {
		f.bytes = append(append(f.bytes, make([]byte, frameHeader)...), packedTag)
	}
	return start
}

func (f *frames) added(start int) {
	f.open = len(f.bytes) - start
	// Unlocking waits for all stores, so the next message's place is asked for now.
	prefetch.Slice(f.bytes[len(f.bytes):min(len(f.bytes)+usualEntryBytes, cap(f.bytes))])
	if f.open >= fullFrameBytes {
		f.closeFrame()
	}
}

func (f *frames) closeFrame() {
	if f.open > 0 {
		fillHeader(f.bytes[len(f.bytes)-f.open:])
		f.open = 0
	}
}

// take returns all the frames, and goes on in the spare memory.
func (f *frames) take(spare []byte) []byte {
	f.closeFrame()
	taken := f.bytes
	f.bytes = spare[:0]
	return taken
}
