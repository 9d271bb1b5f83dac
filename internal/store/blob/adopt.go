package blob

import (
	"errors"
	"maps"
	"math"

	"github.com/tallow-arcade/picket/internal/store/disk"
)

// A segment of the log has its large values whole, and synced. With a second name in this folder it is a blob file like
// any other, whose other bytes are garbage from the start. It takes new references for a while, and is then finished.

// Adopt gives the log's segment with this number a name here, and reports whether the file system allows that. The file
// will have about so many bytes. Nothing may write over what the log has synced there, for as long as the file has this name.
func (s *Store) Adopt(path string, segment uint32, size int64) bool {
	s.mu.Lock()
	f := &file{id: s.nextID, size: size, adopted: true, exists: true}
	s.nextID++
	s.mu.Unlock()

	o, name := s.opts, s.Path(f.id)
	if o.FS.Link(path, name) != nil {
		return false
	}
	// The count of names is all that keeps the log from recycling the file.
	names, err := disk.Names(o.FS, path)
	if err != nil || names < 2 {
		o.Check(errors.Join(disk.Remove(o.FS, name), disk.SyncDir(o.FS, o.Dir)))
		return false
	}
	o.Check(s.openHandle(f))
	f.written.Store(math.MaxInt64)

	s.mu.Lock()
	defer s.mu.Unlock()
	s.changeFiles(func(files map[FileID]*file) { files[f.id] = f })
	s.segments[segment], s.bytes, s.unlisted = f, s.bytes+size, true
	return true
}

// Refer is Put for a value that the log has synced at this offset of a segment. It returns nil unless that is adopted, and not finished.
func (s *Store) Refer(segment uint32, offset int64, value []byte) Ref {
	if !s.takesReferences(segment) {
		return nil
	}
	checksum, size := checksumOf(value, true), int64(len(value))
	s.mu.Lock()
	defer s.mu.Unlock()
	f := s.segments[segment]
	if f == nil {
		return nil
	}
	grown := max(offset+size-f.size, 0)
	f.size, s.bytes, s.put = f.size+grown, s.bytes+grown, s.put+size
	return newRef(f.id, offset, value, checksum)
}

func (s *Store) takesReferences(segment uint32) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.segments[segment] != nil
}

// FinishSegmentsBefore lets sweeps have the adopted segments with lower numbers.
func (s *Store) FinishSegmentsBefore(segment uint32) {
	s.mu.Lock()
	defer s.mu.Unlock()
	maps.DeleteFunc(s.segments, func(number uint32, _ *file) bool { return number < segment })
}

// Count returns how many files there are.
func (s *Store) Count() int { return len(s.allFiles()) }
