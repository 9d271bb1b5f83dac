// Package resp moves Redis's protocol between sockets and memory: it reads
// requests, frames replies, and spools output for clients that read slowly.
// What a request means, and how a reply is encoded, is package command's business.
package resp

import (
	"bytes"
	"io"
)

const (
	minBuffer  = 1 << 10  // what a quiet connection holds
	busyBuffer = 64 << 10 // the most that is read at once, unless one message needs more
	// shrinkAfter is the number of small reads in a row that halve a buffer.
	shrinkAfter = 64
)

// buffer holds input that is read but not consumed. Its size follows the traffic.
type buffer struct {
	src        io.Reader
	data       []byte
	start      int // data[start:] is unconsumed
	smallReads int
}

func (b *buffer) unread() []byte { return b.data[b.start:] }

// Buffered returns the number of bytes that are read but not consumed.
func (b *buffer) Buffered() int { return len(b.data) - b.start }

// Fill reads from the source once. It invalidates what was returned before.
func (b *buffer) Fill() error {
	if size := b.nextSize(); size != cap(b.data) {
		b.data = append(make([]byte, 0, size), b.unread()...)
	} else if b.start > 0 {
		b.data = b.data[:copy(b.data, b.unread())]
	}
	b.start = 0
	n, err := b.src.Read(b.data[len(b.data):cap(b.data)])
	b.data = b.data[:len(b.data)+n]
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
		return minBuffer
	case b.Buffered() == size, len(b.data) == size && size < busyBuffer:
		b.smallReads = 0
		return 2 * size
	case size > busyBuffer && b.Buffered() < busyBuffer/2:
		return busyBuffer
	case size == minBuffer || len(b.data) > size/4:
		b.smallReads = 0
	default:
		if b.smallReads++; b.smallReads == shrinkAfter {
			b.smallReads = 0
			return size / 2
		}
	}
	return size
}

// maxHeader is the longest line that can hold a type byte and a length.
const maxHeader = len("$-2147483648\r\n")

// header reads a line such as "$12\r\n", whatever its first byte.
// The size is 0 if the line is not whole yet.
func header(in []byte) (n, size int, ok bool) {
	i := 1
	negative := len(in) > 1 && in[1] == '-'
	if negative {
		i++
	}
	first := i
	for ; i < len(in) && i < maxHeader-2 && in[i]-'0' <= 9; i++ {
		n = n*10 + int(in[i]-'0')
	}
	if i+2 > len(in) {
		return 0, 0, i >= len(in) || in[i] == '\r'
	}
	if negative {
		n = -n
	}
	return n, i + 2, i > first && endsLine(in[i:])
}

func endsLine(in []byte) bool { return bytes.HasPrefix(in, []byte("\r\n")) }
