package disk

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

var largeFile = bytes.Repeat([]byte("a save. "), 3*shrinkBytes/8)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func writeLargeFile(t *testing.T) string {
	path := filepath.Join(t.TempDir(), "large")
	check(t, os.WriteFile(path, largeFile, 0o600))
	return path
}

// heldSize returns the size of a removed file that this process has open, or -1.
func heldSize(path string) int64 {
	descriptors, _ := filepath.Glob("/proc/self/fd/*")
	for _, descriptor := range descriptors {
		if target, _ := os.Readlink(descriptor); target == path+" (deleted)" {
			if info, err := os.Stat(descriptor); err == nil {
				return info.Size()
			}
		}
	}
	return -1
}

func awaitShrunk(disk *ShrinkingFS) {
	for disk.bytes.Load() != 0 {
		time.Sleep(time.Millisecond)
	}
}

func TestARemovedFileLosesItsNameAtOnceAndItsBlocksInPieces(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		roomDownTo int64
		want       []int64
	}{{0, []int64{3 << 20, 2 << 20, 1 << 20, 0}}, {3 << 20, []int64{3 << 20, 2 << 20}}} {
		path := writeLargeFile(t)
		var sizes []int64
		disk := NewShrinkingFS(vfs.Default, 4, func() bool {
			size := heldSize(path)
			if size >= 0 {
				sizes = append(sizes, size)
			}
			return size < 0 || size >= c.roomDownTo
		})
		check(t, disk.Remove(path))
		if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
			t.Errorf("the name is left: %v", err)
		}
		awaitShrunk(disk)
		disk.Close()
		if !slices.Equal(sizes, c.want) || heldSize(path) >= 0 {
			t.Errorf("its sizes were %v, not %v, and are now %d", sizes, c.want, heldSize(path))
		}
	}
}

// linkingFS gives a file a second name at the last moment.
type linkingFS struct{ vfs.FS }

func (disk linkingFS) Remove(path string) error {
	return errors.Join(disk.Link(path, path+" too"), disk.FS.Remove(path))
}

func TestAFileWithAnotherNameDoesNotShrink(t *testing.T) {
	t.Parallel()
	path := writeLargeFile(t)
	disk := NewShrinkingFS(linkingFS{vfs.Default}, 4, func() bool { return true })
	defer disk.Close()
	check(t, disk.Remove(path))
	awaitShrunk(disk)
	if data, err := os.ReadFile(path + " too"); !bytes.Equal(data, largeFile) {
		t.Errorf("%d bytes are left: %v", len(data), err)
	}
}

func TestAFileThatIsBeingReadDoesNotShrink(t *testing.T) {
	t.Parallel()
	path := writeLargeFile(t)
	reader, err := os.Open(path)
	check(t, err)
	defer reader.Close()
	disk := NewShrinkingFS(vfs.Default, 4, func() bool { return true })
	defer disk.Close()
	check(t, disk.Remove(path))
	awaitShrunk(disk)
	if data, err := io.ReadAll(reader); !bytes.Equal(data, largeFile) {
		t.Errorf("%d bytes are left: %v", len(data), err)
	}
}

func TestNoRemovedFileStaysOpenBeyondTheLimitOrAfterClosing(t *testing.T) {
	t.Parallel()
	const most = 2
	disk := NewShrinkingFS(vfs.Default, most, func() bool { return true })
	var paths []string
	removeOne := func() (held int) {
		paths = append(paths, writeLargeFile(t))
		check(t, disk.Remove(paths[len(paths)-1]))
		for _, path := range paths {
			if heldSize(path) >= 0 {
				held++
			}
		}
		return held
	}
	for range most + 3 {
		if held := removeOne(); held > most+1 { // One is shrinking.
			t.Errorf("%d files are open", held)
		}
	}
	disk.Close()
	if held := removeOne(); held > 0 {
		t.Errorf("%d files are open after closing", held)
	}
}
