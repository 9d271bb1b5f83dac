package wal

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"slices"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallow-arcade/picket/internal/store/disk"
)

const (
	// A process's first segment is small, so that a quiet node takes little disk.
	// They double from there until the log has segmentsPerLog of them.
	firstSegmentBytes = 256 << 10
	segmentsPerLog    = 32
	maxSegmentBytes   = 64 << 20
)

const segmentNameFormat = "%010d-%08x.log"

// segmentID is a segment file's name. A recycled file gets a new one.
type segmentID struct{ number, salt uint32 }

func (id segmentID) String() string { return fmt.Sprintf(segmentNameFormat, id.number, id.salt) }

type segment struct {
	segmentID
	size int
}

func (o Options) segmentPath(id segmentID) string { return o.FS.PathJoin(o.Dir, id.String()) }

// segmentSizeAfter returns the size for the segment that follows one of this size.
func (o Options) segmentSizeAfter(size int) int {
	return roundToPage(min(max(2*size, firstSegmentBytes), int(o.Bytes/segmentsPerLog), maxSegmentBytes))
}

// listSegments returns the log's files, oldest first.
func listSegments(o Options) ([]segment, error) {
	names, err := o.FS.List(o.Dir)
	if err != nil {
		return nil, err
	}
	slices.Sort(names)
	var segments []segment
	for _, name := range names {
		var id segmentID
		if _, err := fmt.Sscanf(name, segmentNameFormat, &id.number, &id.salt); err != nil || id.String() != name {
			continue // not ours
		}
		info, err := o.FS.Stat(o.segmentPath(id))
		if err != nil {
			return nil, err
		}
		segments = append(segments, segment{id, int(info.Size())})
	}
	return segments, nil
}

// openSegment is a segment that takes frames.
type openSegment struct {
	segment
	file vfs.File
	used int
}

// prepareSegment makes a segment out of the last of the retired ones, if it may recycle that, and
// deletes the others. Every block of it has been written before, so that its
// syncs carry no metadata and need not wait for the file system's journal. It calls pause between two pieces of zeros.
func prepareSegment(o Options, number uint32, size int, retired []segment, recycle bool, pause func()) (*openSegment, error) {
	s := &openSegment{segment: segment{segmentID: segmentID{number, rand.Uint32()}}}
	path, dir := o.segmentPath(s.segmentID), o.Dir
	for i, old := range retired {
		var err error
		if i < len(retired)-1 || !recycle {
			err = disk.Remove(o.FS, o.segmentPath(old.segmentID))
		} else if err = o.FS.Rename(o.segmentPath(old.segmentID), path); errors.Is(err, fs.ErrNotExist) {
			err, recycle = nil, false // Something else has removed it, and nothing in it was needed.
		} else {
			s.size = old.size &^ (pageSize - 1)
		}
		// One at a time, since a hole in the row of segments is damage.
		if err := errors.Join(err, disk.SyncDir(o.FS, dir)); err != nil {
			return nil, err
		}
	}
	var err error
	if s.file, err = o.FS.OpenReadWrite(path, vfs.WriteCategoryUnspecified); err != nil {
		return nil, err
	}
	bypassPageCache(s.file)
	if err = s.growTo(size, pause); err == nil && (len(retired) == 0 || !recycle) {
		err = disk.SyncDir(o.FS, dir)
	}
	if err != nil {
		return nil, errors.Join(err, s.file.Close())
	}
	return s, nil
}

func (s *openSegment) growTo(size int, pause func()) error {
	if s.size >= size {
		return nil
	}
	zeros := alignedBuffer(min(size-s.size, disk.SyncBytes))
	for s.size < size {
		step := zeros[:min(size-s.size, len(zeros))]
		if err := writeAndSync(s.file, step, s.size); err != nil {
			return err
		}
		s.size += len(step)
		if s.size < size {
			pause()
		}
	}
	return nil
}

func writeAndSync(f vfs.File, data []byte, offset int) error {
	if _, err := f.WriteAt(data, int64(offset)); err != nil {
		return err
	}
	return f.SyncData()
}

// alignedBuffer returns zeros that start on a page, as direct I/O needs.
func alignedBuffer(size int) []byte {
	b := make([]byte, size+pageSize)
	skip := -int(uintptr(unsafe.Pointer(&b[0]))) & (pageSize - 1)
	return b[skip : skip+size]
}
