package blob

import (
	"errors"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallow-arcade/picket/internal/store/disk"
)

// handle is a file's descriptor for reading. There may be more files than the process can have open, so it comes and goes.
type handle struct {
	// use is held to read by whoever uses the descriptor, and to write by whoever opens or closes it.
	use    sync.RWMutex
	reader vfs.File // nil while it is closed
	fd     uintptr  // of reader; asking for it each time would wait for memory twice more
	used   atomic.Bool
}

// tryUse reports whether the handle is open. If so, done must follow. It never waits.
func (h *handle) tryUse() bool {
	return h.use.TryRLock() && h.keepIfOpen()
}

// keepIfOpen needs use, to read, and lets go of that if the handle is closed.
func (h *handle) keepIfOpen() bool {
	if h.reader == nil {
		h.done()
		return false
	}
	if !h.used.Load() {
		h.used.Store(true)
	}
	return true
}

func (h *handle) done() { h.use.RUnlock() }

// close needs use, to write.
func (h *handle) close() (err error) {
	if h.reader != nil {
		err, h.reader = h.reader.Close(), nil
	}
	return err
}

// handles are those that are open, with the next to be closed in front.
type handles struct {
	mu   sync.Mutex
	open []*handle
}

// use opens the file unless it is open. If that succeeds, done must follow.
func (s *Store) use(f *file) error {
	for f.use.RLock(); !f.keepIfOpen(); f.use.RLock() {
		if err := s.openHandle(f); errors.Is(err, fs.ErrNotExist) {
			return disk.Damaged("%v is missing", f.id)
		} else if err != nil {
			return err
		}
	}
	return nil
}

func (s *Store) openHandle(f *file) error {
	f.use.Lock()
	defer f.use.Unlock()
	if f.reader != nil {
		return nil
	}
	if err := s.handles.keepOnly(s.opts.MaxOpen - 1); err != nil {
		return err
	}
	reader, err := s.opts.FS.Open(s.Path(f.id), vfs.RandomReadsOption)
	if err != nil {
		return err
	}
	f.reader, f.fd = reader, reader.Fd()
	disk.ForgoAccessTimes(f.fd)
	s.handles.mu.Lock()
	defer s.handles.mu.Unlock()
	s.handles.open = append(s.handles.open, &f.handle)
	return nil
}

// keepOnly closes handles that have not been used lately, until so many are left, or the rest are all in use.
func (hs *handles) keepOnly(most int) (err error) {
	hs.mu.Lock()
	defer hs.mu.Unlock()
	for looks := 2 * len(hs.open); looks > 0 && len(hs.open) > most; looks-- {
		h := hs.open[0]
		if hs.open = hs.open[1:]; h.used.Swap(false) || !h.use.TryLock() {
			hs.open = append(hs.open, h)
			continue
		}
		err = errors.Join(err, h.close())
		h.use.Unlock()
	}
	return err
}

// close waits for the handle's users.
func (hs *handles) close(h *handle) error {
	h.use.Lock()
	defer h.use.Unlock()
	hs.mu.Lock()
	defer hs.mu.Unlock()
	if i := slices.Index(hs.open, h); i >= 0 {
		hs.open = slices.Delete(hs.open, i, i+1)
	}
	return h.close()
}
