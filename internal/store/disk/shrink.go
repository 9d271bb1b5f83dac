package disk

import (
	"context"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallow-arcade/picket/internal/sys/wait"
)

// A file system that discards tells the device of all of a removed file's blocks at once, and every sync then waits for that.
// So a large file loses its name at once, as ever, but is kept open, and gives its blocks back a piece at a time.
// Only a file that nothing can reach is cut: it has no name, no power cut brings one back, and nothing else has it open.
// A crash closes it like any other. journal/thirty-minutes.md has the measurements.
const (
	shrinkBytes = 1 << 20
	// Files shrink at leastShrinkRate bytes a second, or fast enough to be gone in about shrinkWithin.
	leastShrinkRate = 32 << 20
	shrinkWithin    = 4 * time.Second
	// shrinkDelay lets a call finish that has found the file by its name, and has yet to open it.
	shrinkDelay = time.Second
)

// ShrinkingFS is a file system whose Remove is gentle with the disk. Where the files are not real ones, it changes nothing.
type ShrinkingFS struct {
	vfs.FS
	hasRoom func() bool
	removed chan removedFile
	bytes   atomic.Int64 // that those still have

	stop   func()
	mu     sync.Mutex // guards the rest, and is held while a file is added
	closed bool
	newest chan struct{} // the gone of the last file added
}

type removedFile struct {
	*os.File
	size int64
	at   time.Time
	gone chan struct{} // closed once it is
}

// NewShrinkingFS lets so many files wait, and only while hasRoom says that the disk does not need their room.
func NewShrinkingFS(disk vfs.FS, mostFiles int, hasRoom func() bool) *ShrinkingFS {
	fs := &ShrinkingFS{FS: disk, hasRoom: hasRoom, removed: make(chan removedFile, mostFiles)}
	ctx, cancel := context.WithCancel(context.Background())
	var shrinker sync.WaitGroup
	shrinker.Go(func() {
		for f := range fs.removed {
			fs.shrink(ctx, f)
		}
	})
	fs.stop = func() { cancel(); close(fs.removed); shrinker.Wait() }
	return fs
}

// Close gives back all room that is left to give.
func (fs *ShrinkingFS) Close() {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	if !fs.closed {
		fs.closed = true
		fs.stop()
	}
}

// Await returns once none of the files that have been removed so far is kept open, or when ctx ends.
func (fs *ShrinkingFS) Await(ctx context.Context) {
	fs.mu.Lock()
	newest := fs.newest
	fs.mu.Unlock()
	if newest != nil {
		select {
		case <-newest:
		case <-ctx.Done():
		}
	}
}

// Remove implements vfs.FS.
func (fs *ShrinkingFS) Remove(path string) error {
	info, err := os.Lstat(path)
	if err != nil || !info.Mode().IsRegular() || info.Size() <= shrinkBytes || namesOf(info) != 1 || !fs.hasRoom() {
		return fs.FS.Remove(path)
	}
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return fs.FS.Remove(path)
	}
	if err = fs.FS.Remove(path); err != nil || !fs.add(removedFile{file, info.Size(), time.Now(), make(chan struct{})}) {
		file.Close()
	}
	return err
}

func (fs *ShrinkingFS) add(f removedFile) bool {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	if fs.closed {
		return false
	}
	select {
	case fs.removed <- f:
		fs.bytes.Add(f.size)
		fs.newest = f.gone
		return true
	default:
		return false
	}
}

// shrink leaves the rest to Close, if anything fails or the room is needed.
func (fs *ShrinkingFS) shrink(ctx context.Context, f removedFile) {
	defer func() {
		f.Close()
		fs.bytes.Add(-f.size)
		close(f.gone)
	}()
	pause := func(d time.Duration) bool { return fs.hasRoom() && wait.Sleep(ctx, d) && ctx.Err() == nil }
	if !pause(shrinkDelay-time.Since(f.at)) || !f.unreachable() {
		return
	}
	for f.size > 0 {
		began, piece := time.Now(), min(f.size, shrinkBytes)
		if f.Truncate(f.size-piece) != nil {
			return
		}
		f.size -= piece
		rate := max(leastShrinkRate, float64(fs.bytes.Add(-piece))/shrinkWithin.Seconds())
		if !pause(time.Duration(float64(piece)/rate*float64(time.Second)) - time.Since(began)) {
			return
		}
	}
}

func (f removedFile) unreachable() bool {
	info, err := f.Stat()
	return err == nil && namesOf(info) == 0 && SyncDir(vfs.Default, filepath.Dir(f.Name())) == nil && isOpenOnce(f.File)
}

func namesOf(info os.FileInfo) int { return int(info.Sys().(*syscall.Stat_t).Nlink) }
