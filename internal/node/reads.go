package node

import (
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// readWatch notices a read that does not return, since a disk may hang in reads and still take writes.
// Reads are counted in two turns, and a turn begins only once the one before the present has ended.
type readWatch struct {
	underWay [2]atomic.Int32
	turn     atomic.Int32
	waited   atomic.Int32 // samples, so that a pause of the process is no evidence
}

// sample is called once a second.
func (w *readWatch) sample() {
	if earlier := 1 - w.turn.Load(); w.underWay[earlier].Load() > 0 {
		w.waited.Add(1)
	} else {
		w.waited.Store(0)
		w.turn.Store(earlier)
	}
}

// stall is how long the oldest read has waited, at the least.
func (w *readWatch) stall() time.Duration { return time.Duration(w.waited.Load()) * time.Second }

func (w *readWatch) begin() *atomic.Int32 {
	count := &w.underWay[w.turn.Load()]
	count.Add(1)
	return count
}

// watchedFS shows a readWatch the reads of its files.
type watchedFS struct {
	vfs.FS
	watch *readWatch
}

func (fs watchedFS) Unwrap() vfs.FS { return fs.FS }

func (fs watchedFS) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	return fs.watched(fs.FS.Open(name, opts...))
}

func (fs watchedFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, opts ...vfs.OpenOption) (vfs.File, error) {
	return fs.watched(fs.FS.OpenReadWrite(name, category, opts...))
}

func (fs watchedFS) watched(f vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return watchedFile{f, fs.watch}, nil
}

type watchedFile struct {
	vfs.File
	watch *readWatch
}

func (f watchedFile) ReadAt(p []byte, offset int64) (int, error) {
	defer f.watch.begin().Add(-1)
	return f.File.ReadAt(p, offset)
}
