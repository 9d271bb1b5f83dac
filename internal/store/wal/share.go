package wal

import (
	"errors"
	"io/fs"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/store/disk"
)

// A segment may be shared: the store gives it a second name, and reads values from it long after the log has retired it.
// In return the store offers the log the files that it has emptied. One rule keeps this safe, across crashes and copies of the
// folder too: a file is written over only while the log has its only name. The file system counts those, so nothing else must.

// Sharing is the store's side of that.
type Sharing interface {
	// Share is offered each spare before its first frame, and reports whether it has given that a second name.
	Share(Spare) bool
	// Settle makes it final that other names are gone: nothing still reads through one, and no crash brings one back.
	Settle() error
}

// Spare describes the next segment.
type Spare struct {
	Path   string
	Number uint32
	Size   int
	// Logged is how many bytes the log has taken since the last spare, and Flood says that they came very fast.
	Logged int64
	Flood  bool
}

// Locate returns where the log has synced an entry's effects.
func (c *Chain) Locate(e kv.Entry) (segment uint32, offset int64, found bool) {
	places := c.index.placeOf(e.Seq)
	if len(places) == 0 || int(places[0].size) != recordHeaderLen+len(e.Effects) {
		return 0, 0, false
	}
	return places[0].segment.number, int64(places[0].offset) + recordHeaderLen, true
}

// oldFile is one that may become a segment. Its first size bytes have been written before.
type oldFile struct {
	path    string
	size    int
	private bool // this process has made it a segment, and has not shared it
}

func (o Options) fileOf(s segment) oldFile {
	return oldFile{o.segmentPath(s.segmentID), s.size, s.private}
}

// mayWriteOver also says no if something else has removed the file.
func (o Options) mayWriteOver(f oldFile) (bool, error) {
	names, err := disk.Names(o.FS, f.path)
	switch {
	case errors.Is(err, fs.ErrNotExist) || names > 1:
		return false, nil
	case err == nil && !f.private && o.Sharing != nil:
		err = o.Sharing.Settle()
	}
	return err == nil, err
}

// freeSuffix marks the files that have been offered. No start needs them.
const freeSuffix = ".free"

// freeFiles wait in the log's folder to become segments.
type freeFiles struct {
	bytes    atomic.Int64
	dropping sync.Mutex
	mu       sync.Mutex
	files    []oldFile // oldest first, since the feed is the likeliest to have let go of those
}

// Offer moves a file that the store has emptied into the log's folder, and reports whether it has.
// It does so only if the file has about the size of a segment, and the log then has at most so many free bytes.
func (l *Log) Offer(path string, size, most int64) bool {
	o, free := l.opts, &l.writer.free
	free.mu.Lock()
	defer free.mu.Unlock()
	to, usual := o.FS.PathJoin(o.Dir, o.FS.PathBase(path)+freeSuffix), int64(o.segmentSizeAfter(maxSegmentBytes))
	if l.writer.cut.Load() || size < usual/2 || size > 2*usual || free.bytes.Load()+size > most || o.FS.Rename(path, to) != nil {
		return false
	}
	free.files = append(free.files, oldFile{path: to, size: int(size)})
	free.bytes.Add(size)
	return true
}

func (free *freeFiles) take() (f oldFile, found bool) {
	free.mu.Lock()
	defer free.mu.Unlock()
	if len(free.files) == 0 {
		return f, false
	}
	f, free.files = free.files[0], free.files[1:]
	free.bytes.Add(-int64(f.size))
	return f, true
}

// takeFree returns the oldest free file that may be written over, or none. The others wait for their other names to go.
func (w *writer) takeFree() (oldFile, error) {
	o, free := w.log.opts, &w.free
	free.mu.Lock()
	defer free.mu.Unlock()
	for i, f := range free.files {
		_, missing := o.FS.Stat(f.path) // One that something else has removed must not keep its place. startSegment makes it anew.
		if ok, err := o.mayWriteOver(f); ok || err != nil || errors.Is(missing, fs.ErrNotExist) {
			free.files = slices.Delete(free.files, i, i+1)
			free.bytes.Add(-int64(f.size))
			return f, err
		}
	}
	return oldFile{}, nil
}

// DropFree removes the files that have been offered. They are all gone when it returns, even if calls overlap.
func (l *Log) DropFree() {
	o, free := l.opts, &l.writer.free
	free.dropping.Lock()
	defer free.dropping.Unlock()
	for f, found := free.take(); found; f, found = free.take() {
		o.Check(errors.Join(disk.Remove(o.FS, f.path), disk.SyncDir(o.FS, o.Dir)))
	}
}

// removeFree removes the free files of an earlier process.
func removeFree(o Options) error {
	names, err := o.FS.List(o.Dir)
	for _, name := range names {
		if strings.HasSuffix(name, freeSuffix) {
			err = errors.Join(err, disk.Remove(o.FS, o.FS.PathJoin(o.Dir, name)))
		}
	}
	return err
}
