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
	size    int
	private bool // see oldFile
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
		segments = append(segments, segment{segmentID: id, size: int(info.Size())})
	}
	return segments, nil
}

// openSegment is a segment that takes frames.
type openSegment struct {
	segment
	file vfs.File
	used int
}

// removeSegments deletes them one at a time, since a hole in the row of segments is damage.
func removeSegments(o Options, segments []segment) error {
	for _, s := range segments {
		if err := errors.Join(disk.Remove(o.FS, o.segmentPath(s.segmentID)), disk.SyncDir(o.FS, o.Dir)); err != nil {
			return err
		}
	}
	return nil
}

// startSegment makes a segment out of an old file, or with none a new one. Its size is how much of it has been written before.
func startSegment(o Options, number uint32, old oldFile) (_ *openSegment, err error) {
	s := &openSegment{segment: segment{segmentID: segmentID{number, rand.Uint32()}, private: true}}
	path := o.segmentPath(s.segmentID)
	if old.path != "" {
		// If something else has removed it, nothing in it was needed.
		if err := o.FS.Rename(old.path, path); err == nil {
			s.size = min(old.size&^(pageSize-1), o.segmentSizeAfter(maxSegmentBytes))
		} else if !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	if s.file, err = o.FS.OpenReadWrite(path, vfs.WriteCategoryUnspecified); err != nil {
		return nil, err
	}
	bypassPageCache(s.file)
	if err := disk.SyncDir(o.FS, o.Dir); err != nil {
		return nil, errors.Join(err, s.file.Close())
	}
	return s, nil
}

// growTo raises the segment's size, and fills the new part with zeros for as long as goOn says so between two pieces.
func (s *openSegment) growTo(size int, goOn func() bool) error {
	written := s.size
	if written >= size {
		return nil
	}
	s.size = size
	zeros := alignedBuffer(min(size-written, disk.SyncBytes))
	for {
		step := zeros[:min(size-written, len(zeros))]
		if err := writeAndSync(s.file, step, written); err != nil {
			return err
		}
		if written += len(step); written == size || !goOn() {
			return nil
		}
	}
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
