package store

import (
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/tallow-arcade/picket/internal/model/format"
	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/store/blob"
	"github.com/tallow-arcade/picket/internal/store/disk"
	"github.com/tallow-arcade/picket/internal/store/wal"
	"github.com/tallow-arcade/picket/internal/sys/footprint"
)

// A large value is in the log before it is applied. Where that pays, it stays there: its segment is a blob file too, and
// the files that sweeps have emptied become segments again. The value is then written once, and no file is deleted for it.
// wal/share.go has the rule that makes this safe. This file decides when it pays, and nothing but bytes depends on that.
const (
	// The rest of a shared segment is garbage from the start, so at least this part of the log must be large values.
	leastValueShare = 2.0 / 3
	// Data that only grows keeps that garbage for good, and a disk that fills would have to copy all the values to be rid of it.
	leastGrowingShare = 15.0 / 16
	// Segments are small, and each new file copies the list of all.
	mostSharedFiles = 4096
	// A log that has begun no segment for so long has no use for free files.
	quietLog = 10 * time.Second
)

// sharing is the store as wal.Sharing.
type sharing struct {
	*Store
	applied atomic.Int64 // the bytes of large values, since the last spare
	// counted says that a segment has been adopted, which shows that the file system counts names.
	// Until then no file is reused, since the log might not see that the feed has a link to it.
	counted atomic.Bool

	mu             sync.Mutex
	values, logged int64 // lately: each spare takes a quarter off what came before
	lastSpare      time.Time
	// freed is what sweeps have emptied, and the log has not yet shared. Beyond that the data
	// is growing, and a shared segment would cost its zeros in place of the values' second copy.
	freed int64
}

// Share implements wal.Sharing.
func (s *sharing) Share(spare wal.Spare) bool {
	// Entries of the present segment and of the one before are yet to be applied. Any later straggler is copied.
	s.blobs.FinishSegmentsBefore(max(spare.Number, 2) - 2)
	if !s.chooses(spare) || !s.blobs.Adopt(spare.Path, spare.Number, int64(spare.Size)) {
		return false
	}
	s.counted.Store(true)
	return true
}

func (s *sharing) chooses(spare wal.Spare) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.values, s.logged = s.values/4*3+s.applied.Swap(0), s.logged/4*3+spare.Logged
	s.lastSpare = time.Now()
	// A flood's segments cost no zeros, so they need no freed files.
	flood := spare.Flood && float64(s.values) > leastGrowingShare*float64(s.logged)
	if !s.pays() || s.freed <= 0 && !flood || s.blobs.Count() >= min(footprint.OpenFiles().Blobs, mostSharedFiles) {
		return false
	}
	s.freed = max(s.freed-int64(spare.Size), 0)
	return true
}

// pays needs mu. On a disk that is short of room, a sweep would at once copy the values out again.
func (s *sharing) pays() bool {
	space := s.Space()
	return s.Format() >= format.Eleven && float64(s.values) > leastValueShare*float64(s.logged) && time.Since(s.lastSpare) < quietLog &&
		space.Free > 2*space.Reserve && allowedGarbage(s.blobs.Size(), space) >= maxGarbage
}

// reuse is blob.Options.Reuse. A sweep frees its files all at once, so they must last until the next has ended.
func (s *sharing) reuse(path string, size int64) bool {
	s.mu.Lock()
	pays, most := s.pays(), s.growthPerSweep()*3/2
	if pays {
		s.freed = min(s.freed+int64(float64(size)/leastValueShare), 2*most) // As segments, the same values take more room.
	}
	s.mu.Unlock()
	return pays && s.counted.Load() && s.log.Offer(path, size, most)
}

// dropUnneeded gives back the room of the free files, unless the log is going to use them.
func (s *sharing) dropUnneeded() {
	s.mu.Lock()
	pays := s.pays()
	s.mu.Unlock()
	if !pays {
		s.log.DropFree()
	}
}

// Settle implements wal.Sharing. The readers of a blob file have ended before it loses its name.
func (s *sharing) Settle() error {
	if s.Format() < format.Eleven {
		return nil
	}
	if err := disk.SyncDir(s.opts.FS, s.opts.path(dataDir, blobDir)); err != nil {
		return err
	}
	return s.feed.Settle()
}

// keepValue is putValue for an op of an entry that is being applied.
func (c *Chain) keepValue(e kv.Entry, op kv.Op) blob.Ref {
	c.store.sharing.applied.Add(int64(len(op.Value)))
	segment, offset, found := c.log.Locate(e)
	if !found {
		return c.putValue(op)
	}
	c.noteRef(op.Key)
	within := uintptr(unsafe.Pointer(&op.Value[0])) - uintptr(unsafe.Pointer(&e.Effects[0]))
	ref := c.store.blobs.Refer(segment, offset+int64(within), op.Value)
	if ref == nil {
		return c.putValue(op)
	}
	c.valueBytes.Add(int64(len(op.Value)))
	return ref
}
