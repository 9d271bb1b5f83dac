package engine

import (
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// readAheadBytes stay in a core's cache, also when a compaction reads a dozen tables.
const readAheadBytes = 64 << 10

var readAheadBuffers = sync.Pool{New: func() any { return new([readAheadBytes]byte) }}

// readAhead is a table that is read from end to end. A system call for each block was an eighth of what a compaction cost.
// Only a read that goes on from another fills the buffer, so a leap to the table's index costs nothing.
type readAhead struct {
	vfs.File

	mu         sync.Mutex
	buffer     *[readAheadBytes]byte
	start, end int64 // of the part that is in the buffer
	next       int64 // where the last read ended
}

func (f *readAhead) ReadAt(p []byte, offset int64) (int, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	goesOn := offset == f.next || f.start <= offset && offset <= f.end
	f.next = offset + int64(len(p))
	if !goesOn || len(p) == 0 || len(p) > readAheadBytes/2 {
		return f.File.ReadAt(p, offset)
	}
	var err error
	if offset < f.start || f.next > f.end {
		err = f.fill(offset)
	}
	n := copy(p, f.buffer[offset-f.start:f.end-f.start])
	if n < len(p) {
		return n, err
	}
	return n, nil // An error further on is for the read that gets there.
}

func (f *readAhead) fill(offset int64) error {
	if f.buffer == nil {
		f.buffer = readAheadBuffers.Get().(*[readAheadBytes]byte)
	}
	n, err := f.File.ReadAt(f.buffer[:], offset)
	f.start, f.end = offset, offset+int64(n)
	return err
}

func (f *readAhead) Close() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.buffer != nil {
		readAheadBuffers.Put(f.buffer)
	}
	f.buffer, f.start, f.end = nil, 0, 0
	return f.File.Close()
}
