package store

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallow-arcade/picket/internal/model/view"
)

func TestReadsShareTheChangesThatAreBeingWrittenBack(t *testing.T) {
	s := roomyStore(t, vfs.NewMem())
	s.commit(1, entry(1, asRows("dk")...))
	must(t, s.flush())
	c := s.Chain(1)
	c.writing.Lock()
	defer c.writing.Unlock()
	const fields, size = 500, 500
	for i := range fields {
		s.commit(1, entry(view.Seq(2+i), put("dk", fmt.Sprint("new", i), noise(i, size))))
	}
	c.freezeChanges()
	s.commit(1, entry(2+fields, put("dk", "new0", noise(0, 1))))

	used := allocated(func() {
		for i := range fields {
			want := noise(i, size)
			if i == 0 {
				want = noise(0, 1)
			}
			r := c.Peek([]byte("dk"))
			if got, _ := r.Get([]byte("dk"), fmt.Append(nil, "new", i)); r.Err() != nil || r.Missed() || !bytes.Equal(got, want) {
				t.Fatalf("field %d has %d bytes", i, len(got))
			}
			r.Close()
		}
	})
	if used > 100*fields*size {
		t.Errorf("%d reads of %d KB of changes took %d MB", fields, fields*size/1000, used>>20)
	}
}
