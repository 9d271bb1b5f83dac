package blob

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// To start a fetch can wait for a disk that stalls, and TryRead's callers hold a thread that Go cannot replace.
func TestTryReadLeavesTheDiskAlone(t *testing.T) {
	s, err := Open(Options{Dir: filepath.Join(t.TempDir(), "blobs"), FS: vfs.Default, MinFileBytes: 1 << 20, MaxOpen: 1, Check: func(err error) {
		if err != nil {
			panic(err)
		}
	}})
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	value, got := bytes.Repeat([]byte("save"), 3000), make([]byte, 12000)
	ref, other := s.Put(value), s.Put(value)
	s.Sync()
	fd := s.allFiles()[ref.File()].fd
	cached := func() uint64 {
		var found unix.Cachestat_t
		if unix.Cachestat(uint(fd), &unix.CachestatRange{}, &found, 0) != nil {
			return 0
		}
		return found.Cache
	}
	if flags, _ := unix.FcntlInt(fd, unix.F_GETFL, 0); flags&unix.O_NOATIME == 0 {
		t.Error("a read may write the time of access")
	}

	knows := cached() > 0
	if err := unix.Fadvise(int(fd), 0, 0, unix.FADV_DONTNEED); err != nil {
		t.Fatal(os.NewSyscallError("fadvise", err))
	}
	before := cached() // A file system in memory keeps its pages.
	if s.TryRead(got, ref); cached() > before {
		t.Errorf("TryRead has fetched %d pages", cached()-before)
	}
	// The first Read starts the fetches of all that were missed. A machine that stalls may let the list grow stale.
	for range 100 {
		s.TryRead(got, ref)
		s.TryRead(got, other)
		if s.FetchWanted(); cached() > before {
			break
		}
	}
	if knows && cached() == 0 {
		t.Error("FetchWanted has fetched nothing")
	}
	if err := s.Read(got, ref); err != nil {
		t.Fatal(err)
	}
	// Not every file system can read without waiting.
	can := s.ReadOrFetch(got, ref)
	if clear(got); can && !(s.TryRead(got, ref) && bytes.Equal(got, value)) {
		t.Error("TryRead has missed a value that is in the page cache")
	}
}
