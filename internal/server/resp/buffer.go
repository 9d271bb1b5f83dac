package resp

import (
	"io"
	"math"
)

const (
	// MinBuffer is what a quiet connection holds.
	MinBuffer = 1 << 10
	// shrinkAfter is the number of small reads in a row that halve a buffer.
	shrinkAfter = 64
)

// buffer holds input that is read but not consumed. Its size follows the traffic.
type buffer struct {
	src        io.Reader
	data       []byte
	start      int // data[start:] is unconsumed
	smallReads int
	lastRead   int
	filled     bool // that read took all the room that it had
}

func (b *buffer) unread() []byte { return b.data[b.start:] }

// Buffered returns the number of bytes that are read but not consumed.
func (b *buffer) Buffered() int { return len(b.data) - b.start }

// Continues reports whether the next Fill may bring the rest of what the last one began.
func (b *buffer) Continues() bool { return b.filled || b.Buffered() > 0 }

// LastRead returns the number of bytes that the latest Fill has brought.
func (b *buffer) LastRead() int { return b.lastRead }

// Fill reads from the source once. It invalidates what was returned before.
func (b *buffer) Fill() error { return b.fill(b.nextSize(), math.MaxInt32) }

// fill gives the buffer a size, and reads at most so many bytes.
func (b *buffer) fill(size, most int) error {
	if size != cap(b.data) {
		b.data = append(make([]byte, 0, size), b.unread()...)
	} else if b.start > 0 {
		b.data = b.data[:copy(b.data, b.unread())]
	}
	b.start = 0
	room := b.data[len(b.data):min(size, len(b.data)+most)]
	n, err := b.src.Read(room)
	b.data, b.lastRead, b.filled = b.data[:len(b.data)+n], n, n == len(room)
	if n > 0 {
		return nil // An error that came with data comes again.
	}
	return err
}

// nextSize grows the buffer only for bytes that have arrived, never for a length that was announced.
func (b *buffer) nextSize() int {
	size := cap(b.data)
	switch {
	case size == 0:
		return MinBuffer
	case b.Buffered() == size, len(b.data) == size && size < Small:
		b.smallReads = 0
		return 2 * size
	case size > Small && b.Buffered() < Small/2:
		return Small
	case size == MinBuffer || len(b.data) > size/4:
		b.smallReads = 0
	default:
		if b.smallReads++; b.smallReads == shrinkAfter {
			b.smallReads = 0
			return size / 2
		}
	}
	return size
}
