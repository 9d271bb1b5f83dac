package forward

import (
	"bytes"
	"io"
	"testing"
)

// fullAfter takes so many bytes, and fails from then on.
type fullAfter struct {
	bytes.Buffer
	room int
}

func (w *fullAfter) Write(p []byte) (int, error) {
	n, _ := w.Buffer.Write(p[:min(len(p), w.room-w.Len())])
	if n < len(p) {
		return n, io.ErrShortWrite
	}
	return n, nil
}

func TestLastingWordsLeaveAsCopiedOnesDo(t *testing.T) {
	long := bytes.Repeat([]byte("x"), keptBatch-1)
	requests := [][][]byte{{[]byte("a"), long, {}, long}, {[]byte("b")}, {long, []byte("c")}}
	fill := func(b *batch, lasting int) {
		for i, words := range requests {
			b.add(Note{Kind: Request, ID: uint64(i)}, words, lasting>>i&1 == 1)
			if i == 0 {
				b.add(Note{Kind: Ping}, nil, false)
			}
		}
	}
	var copied, reused batch
	fill(&copied, 0)
	want := copied.encoded
	for lasting := range 1 << len(requests) {
		for _, room := range []int{0, 1, keptBatch, len(want) - 1, len(want)} {
			b, socket := &reused, &fullAfter{room: room}
			if room < len(want) { // An error ends a link.
				b = new(batch)
			}
			fill(b, lasting)
			n, err := b.writeTo(socket)
			if n != room || (err == nil) != (room == len(want)) || !bytes.Equal(socket.Bytes(), want[:room]) {
				t.Errorf("with requests %03b lasting and room for %d bytes, %d left: %v", lasting, room, n, err)
			}
		}
	}
}
