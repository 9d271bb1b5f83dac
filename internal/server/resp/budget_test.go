package resp

import (
	"bytes"
	"io"
	"log/slog"
	"net"
	"slices"
	"testing"
	"testing/synctest"
)

func TestThousandsOfConnectionsTakeTurnsAtUnfinishedRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const connections, size = 4200, Small - 1024
		request, budget := AppendRequest(nil, [][]byte{[]byte("ECHO"), make([]byte, size)}), NewBudget(slog.Default())
		socket, _ := net.Pipe()
		join := func(input []byte) *RequestReader {
			r := NewRequestReader(bytes.NewReader(input), 1<<20)
			r.Join(budget, socket, func() {})
			t.Cleanup(r.Close)
			return r
		}
		// next reads until a request is whole, or the reader has to wait.
		next := func(r *RequestReader) (whole bool) {
			for {
				if words, _ := r.Next(); words != nil {
					return true
				} else if err := r.Fill(); err == io.EOF || err == ErrNoRoom {
					return false
				}
			}
		}
		var readers []*RequestReader
		for range connections {
			readers = append(readers, join(request[:size]))
		}
		held := 0
		for _, r := range readers {
			next(r)
			held += cap(r.data)
		}
		if held > 128<<20 {
			t.Errorf("they hold %d MiB", held>>20)
		}
		if !next(join(AppendRequest(nil, [][]byte{[]byte("ECHO"), make([]byte, 15<<10)}))) {
			t.Error("a small request has to wait")
		}
		for _, r := range readers {
			r.src = io.MultiReader(r.src, bytes.NewReader(request[size:]))
		}
		for range connections {
			readers = slices.DeleteFunc(readers, func(r *RequestReader) bool { return next(r) && !next(r) })
		}
		if len(readers) > 0 {
			t.Errorf("%d never get their turn", len(readers))
		}

		upload := AppendRequest(nil, [][]byte{[]byte("ECHO"), make([]byte, 1<<19)})
		for range connections {
			next(join(upload[:2*Small]))
		}
		if !next(join(request)) {
			t.Error("a request of middling size waits behind large ones")
		}

		hash := AppendRequest(nil, slices.Repeat([][]byte{make([]byte, 1000)}, 1000))
		for range connections {
			next(join(hash[:2*Small]))
		}
		if !next(join(request)) {
			t.Error("a request of middling size waits behind large ones of many words")
		}

		// The first 16 KiB of each of these two would pass for the other's kind.
		short := slices.Repeat([][]byte{make([]byte, 30)}, 1000)
		save := AppendRequest(nil, append(slices.Clone(short), make([]byte, 1<<19)))
		for range connections {
			next(join(save[:2*Small]))
		}
		if !next(join(request)) || !next(join(AppendRequest(nil, append([][]byte{make([]byte, 10<<10), make([]byte, 10<<10)}, short...)))) {
			t.Error("a request of middling size waits behind large ones that begin with short words")
		}
	})
}
