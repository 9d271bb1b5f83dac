// Package blob keeps large values, such as saved games, in files of their own. The rest of the
// store holds a short reference in each one's place. So a key with a large value is a small key
// like any other, compactions never copy the value, and reading it takes exactly one read of the disk.
//
// A file is values end to end, or else a segment of the log (adopt.go). It needs no index: a reference has the place and
// the checksum. Files are only appended to, and are removed whole. The store's sweep decides which.
package blob

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"maps"
	"math"
	"math/rand/v2"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sys/unix"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/store/disk"
	"github.com/tallow-arcade/picket/internal/store/engine"
)

// MaxInline is the longest value that stays with its key: 1 KiB of a user's, and what a command stores with it.
const MaxInline = 1<<10 + 8

// FileID numbers the files, in the order in which they were started.
type FileID uint32

// Ref is a marker (2 bytes), a value's file, offset, size and checksum (4 each), and its first byte. It is part of the disk format.
type Ref []byte

// hashedBit in the size says that the checksum is from xxHash, and not a CRC-32C.
const hashedBit = 1 << 31

const refMarker, refBytes = "\xff\xb1", 19

// IsRef reports whether a stored value is a Ref.
func IsRef(stored []byte) bool { return len(stored) == refBytes && string(stored[:2]) == refMarker }

// MayHaveRef reports whether any part of these bytes could be a Ref.
func MayHaveRef(stored []byte) bool { return bytes.Contains(stored, []byte(refMarker)) }

// Wanted reports whether an op's value must be stored as a Ref: if it is large, or would be taken for one.
// A request ID keeps even a large reply with it, so that a sweep need not look through the IDs.
func Wanted(op kv.Op) bool {
	return len(op.Value) > MaxInline && engine.HasRecord(op.Key) || IsRef(op.Value)
}

var be, castagnoli = binary.BigEndian, crc32.MakeTable(crc32.Castagnoli)

func newRef(id FileID, offset int64, value []byte, checksum uint32) Ref {
	ref := append(make(Ref, 0, refBytes), refMarker...)
	ref = be.AppendUint32(be.AppendUint32(ref, uint32(id)), uint32(offset))
	return append(be.AppendUint32(be.AppendUint32(ref, uint32(len(value))|hashedBit), checksum), value[0])
}

// File returns where the value is.
func (r Ref) File() FileID { return FileID(be.Uint32(r[2:])) }

// Size returns the value's length.
func (r Ref) Size() int { return int(be.Uint32(r[10:]) &^ hashedBit) }

// Identifies reports whether Matches tells this value from the field's other versions too. A CRC
// does not: a saved game that ends in its own has the same one in every version.
func (r Ref) Identifies() bool { return be.Uint32(r[10:])&hashedBit != 0 }

func checksumOf(value []byte, hashed bool) uint32 {
	if hashed {
		return uint32(xxhash.Sum64(value))
	}
	return crc32.Checksum(value, castagnoli)
}

// lostFile is one that never exists.
const lostFile FileID = math.MaxUint32

// Lost returns what another store keeps for this value, if no replica can read it. To read that is
// damage like any other, and a good copy that turns up mends it. The offset only tells such Refs apart.
func (r Ref) Lost() Ref {
	lost := Ref(bytes.Clone(r))
	be.PutUint32(lost[2:], uint32(lostFile))
	be.PutUint32(lost[6:], rand.Uint32())
	return lost
}

// FirstByte spares a read of the value to a caller that wants only its type.
func (r Ref) FirstByte() byte { return r[18] }

// Matches reports whether a value has the size and checksum of this one.
func (r Ref) Matches(value []byte) bool {
	return len(value) == r.Size() && checksumOf(value, r.Identifies()) == r.checksum()
}

func (r Ref) offset() int64    { return int64(be.Uint32(r[6:])) }
func (r Ref) checksum() uint32 { return be.Uint32(r[14:]) }

func (id FileID) String() string { return fmt.Sprintf("%08d.blob", uint32(id)) }

type file struct {
	id      FileID
	adopted bool // from the log, by this process
	// written is how much can be read through handle. The values after that are in unwritten, by offset.
	written atomic.Int64
	handle
	exists bool // on the disk. Once the file is in allFiles, the store's writing guards this.

	// The store's mu guards these.
	size      int64
	unwritten map[int64][]byte
	retired   bool
	pins      int // of PinPresent
}

// allFiles returns a map that never changes. It has the retired files too, until they are removed.
func (s *Store) allFiles() map[FileID]*file { return *s.files.Load() }

// changeFiles makes a new map. The caller holds mu.
func (s *Store) changeFiles(change func(map[FileID]*file)) {
	files := maps.Clone(s.allFiles())
	change(files)
	s.files.Store(&files)
}

// Read copies a value into dst, which has its Size. The file must be pinned, unless the caller is the one that retires files.
func (s *Store) Read(dst []byte, ref Ref) error {
	f := s.allFiles()[ref.File()]
	if f == nil {
		return disk.Damaged("%v is missing", ref.File())
	}
	if s.readUnwritten(dst, f, ref) {
		return nil
	} else if f.written.Load() == 0 { // It may not exist yet.
		return disk.Damaged("%v has no value at offset %d", ref.File(), ref.offset())
	}
	if err := s.use(f); err != nil {
		return err
	}
	defer f.done()
	return ref.Read(dst, f.reader)
}

// Read copies the value from its file into dst, which has its Size.
func (r Ref) Read(dst []byte, file io.ReaderAt) error {
	if n, err := file.ReadAt(dst, r.offset()); errors.Is(err, unix.EIO) { // as a disk answers for a bad sector
		return disk.Damaged("%v cannot be read at offset %d: %v", r.File(), r.offset(), err)
	} else if err != nil && !errors.Is(err, io.EOF) {
		return err
	} else if n < len(dst) { // What dst had before might pass the checksum.
		return disk.Damaged("%v ends before its value at offset %d does", r.File(), r.offset())
	}
	if !r.Matches(dst) {
		return disk.Damaged("%v has a bad value at offset %d", r.File(), r.offset())
	}
	return nil
}

// TryRead is Read, unless that would fail, or need the disk. It is for those who must go on while the disk stalls.
func (s *Store) TryRead(dst []byte, ref Ref) bool {
	read := s.tryRead(dst, ref, disk.ReadCached)
	if !read {
		s.want(ref)
	}
	return read
}

// ReadOrFetch is TryRead, but has the kernel start to fetch a value that it lacks. That may wait for a disk that stalls.
func (s *Store) ReadOrFetch(dst []byte, ref Ref) bool { return s.tryRead(dst, ref, disk.ReadOrFetch) }

func (s *Store) tryRead(dst []byte, ref Ref, read func(fd uintptr, dst []byte, offset int64) bool) bool {
	f := s.allFiles()[ref.File()]
	if f == nil {
		return false
	} else if s.readUnwritten(dst, f, ref) {
		return true
	}
	if !f.tryUse() {
		return false
	}
	defer f.done()
	return read(f.fd, dst, ref.offset()) && ref.Matches(dst)
}

func (s *Store) readUnwritten(dst []byte, f *file, ref Ref) bool {
	if ref.offset() < f.written.Load() {
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	value, found := f.unwritten[ref.offset()]
	if found = found && ref.Matches(value); found {
		copy(dst, value)
	}
	return found
}
