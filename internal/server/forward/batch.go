package forward

import (
	"io"

	"github.com/tallow-arcade/picket/internal/command"
)

// batch is what a link has yet to write. The zero value is empty.
type batch struct {
	encoded []byte
	lasting []lastingWords
}

// lastingWords are a request's words that never change, and so are encoded only as they leave.
type lastingWords struct {
	at    int // their place in batch.encoded
	words [][]byte
}

// add queues a note, and the words of its request if it has one. It copies them unless they are lasting.
func (b *batch) add(note Note, words [][]byte, lasting bool) {
	b.encoded = note.append(b.encoded, len(words))
	if lasting {
		b.lasting = append(b.lasting, lastingWords{len(b.encoded), words})
		return
	}
	for _, word := range words {
		b.encoded = command.AppendBulk(b.encoded, word)
	}
}

// writeTo empties the batch. It returns how many bytes have left, even after an error.
func (b *batch) writeTo(w io.Writer) (written int, err error) {
	write := func(p []byte) {
		if err == nil && len(p) > 0 {
			var n int
			n, err = w.Write(p)
			written += n
		}
	}
	var piece []byte
	from := 0
	for i, request := range b.lasting {
		write(b.encoded[from:request.at])
		from, b.lasting[i] = request.at, lastingWords{}
		for j, word := range request.words {
			if err != nil {
				return written, err
			}
			piece = command.AppendBulk(piece, word)
			if len(piece) >= keptBatch || j == len(request.words)-1 {
				write(piece)
				piece = piece[:0]
			}
		}
	}
	write(b.encoded[from:])
	b.encoded, b.lasting = b.encoded[:0], nil
	if cap(b.encoded) > keptBatch {
		b.encoded = nil
	}
	return written, err
}
