package engine

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

var errBadSector = errors.New("bad sector")

// scratchedFile has one byte that cannot be read.
type scratchedFile struct {
	vfs.File
	data  []byte
	bad   int64
	reads int
}

func (f *scratchedFile) ReadAt(p []byte, offset int64) (int, error) {
	f.reads++
	if offset <= f.bad && f.bad < offset+int64(len(p)) {
		return copy(p, f.data[offset:f.bad]), errBadSector
	}
	return bytes.NewReader(f.data).ReadAt(p, offset)
}

func TestReadingAheadShowsWhatTheFileDoes(t *testing.T) {
	random, data := rand.New(rand.NewPCG(1, 2)), make([]byte, 1<<20)
	rand.NewChaCha8([32]byte{}).Read(data)
	plain, under := &scratchedFile{data: data, bad: 500_000}, &scratchedFile{data: data, bad: 500_000}
	ahead, met := &readAhead{File: under}, map[error]int{}
	var offset int64
	for range 5000 {
		size := 1 + random.IntN(8000)
		switch random.IntN(100) {
		case 0:
			offset = random.Int64N(int64(len(data)))
		case 1:
			offset = max(offset-random.Int64N(readAheadBytes), 0)
		case 2:
			size = random.IntN(2 * readAheadBytes)
		}
		got, want := make([]byte, size), make([]byte, size)
		n, err := ahead.ReadAt(got, offset)
		wantN, wantErr := plain.ReadAt(want, offset)
		if err != wantErr || !bytes.Equal(got[:n], want[:wantN]) {
			t.Fatalf("%d bytes at %d gave %d and %v, and not %d and %v", size, offset, n, err, wantN, wantErr)
		}
		met[err]++
		offset = (offset + int64(size)) % int64(len(data))
	}
	if met[io.EOF] == 0 || met[errBadSector] == 0 || under.reads > plain.reads/4 {
		t.Errorf("%d reads took %d of the file, and ended in %v", plain.reads, under.reads, met)
	}
}
