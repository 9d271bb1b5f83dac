package blob

import (
	"bytes"
	"errors"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallow-arcade/picket/internal/store/disk"
)

// countingFS counts the files that are open.
type countingFS struct {
	vfs.FS
	open atomic.Int32
}

type countedFile struct {
	vfs.File
	open *atomic.Int32
}

func (fs *countingFS) count(f vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	fs.open.Add(1)
	return countedFile{f, &fs.open}, nil
}

func (fs *countingFS) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	return fs.count(fs.FS.Open(name, opts...))
}

func (fs *countingFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, opts ...vfs.OpenOption) (vfs.File, error) {
	return fs.count(fs.FS.OpenReadWrite(name, category, opts...))
}

func (f countedFile) Close() error {
	f.open.Add(-1)
	return f.File.Close()
}

func TestOnlyAFewFilesStayOpen(t *testing.T) {
	const files, maxOpen, readers = 50, 4, 3
	fs := &countingFS{FS: vfs.NewMem()}
	must := func(err error) {
		if err != nil {
			panic(err)
		}
	}
	opts := Options{Dir: "blobs", FS: fs, MaxOpen: maxOpen, Check: must}
	valueOf := func(i int) []byte { return bytes.Repeat([]byte{byte(i)}, 2000) }
	expectOpen := func(when string, most int32) {
		t.Helper()
		if open := fs.open.Load(); open > most {
			t.Fatalf("%d files are open %s, and not %d", open, when, most)
		}
	}

	s, err := Open(opts)
	must(err)
	var refs []Ref
	for i := range files {
		refs = append(refs, s.Put(valueOf(i)))
		s.Finish()
		s.Sync()
	}
	expectOpen("after the writes", maxOpen+1)
	must(s.Close())
	expectOpen("after Close", 0)

	s, err = Open(opts)
	must(errors.Join(err, s.Missing()))
	expectOpen("after Open", maxOpen)
	var reading sync.WaitGroup
	for reader := range readers {
		reading.Go(func() {
			got := make([]byte, 2000)
			for turn := range 20 * files {
				i := turn * (reader + 1) % files
				s.TryRead(got, refs[(i+1)%files])
				s.TryRead(got, refs[(i+2)%files])
				if err := s.Read(got, refs[i]); err != nil || !bytes.Equal(got, valueOf(i)) {
					t.Errorf("value %d is wrong: %v", i, err)
				}
			}
		})
	}
	reading.Wait()
	expectOpen("after the reads", maxOpen+readers)

	must(fs.Remove(s.Path(refs[0].File())))
	must(s.handles.keepOnly(0))
	if err := s.Read(make([]byte, 2000), refs[0]); !errors.Is(err, disk.ErrDamaged) {
		t.Errorf("a file that went while it was closed gave %v", err)
	}
	must(s.Read(make([]byte, 2000), refs[1]))
	s.Retire(map[FileID]bool{refs[0].File(): true, refs[1].File(): true, refs[2].File(): true})
	s.RemoveRetired()
	expectOpen("after their removal", 0)
	must(s.Close())
}
