package prefetch

import (
	"bytes"
	"testing"

	"golang.org/x/sys/unix"
)

// Callers ask without a lock for memory that may have gone, so asking must neither fault nor change anything.
func TestAskingTouchesNothing(t *testing.T) {
	forbidden, err := unix.Mmap(-1, 0, 1<<16, unix.PROT_NONE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err != nil {
		t.Fatal(err)
	}
	defer unix.Munmap(forbidden)
	Bytes(forbidden)
	Bytes(nil)
	Line((*int)(nil))

	text := []byte("unchanged")
	Bytes(text)
	Value(&text[1])
	if !bytes.Equal(text, []byte("unchanged")) {
		t.Fatalf("it became %q", text)
	}
}
