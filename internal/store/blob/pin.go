package blob

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tallow-arcade/picket/internal/store/disk"
)

// A file ends in two steps. Retire says that the store's present state no longer refers to it.
// RemoveRetired deletes it once no reader of an earlier state is left. There are two kinds of those:
//
//   - A read is short, and there are very many. It takes a Pin, which only counts it in the present era.
//   - A snapshot may take hours. It calls PinPresent, which holds the files that exist then, and no later one.

// era is the time between two calls of Retire.
type era struct {
	// readers is spread over cache lines, since every read of the node changes it.
	readers [16]struct {
		atomic.Int64
		_ [56]byte
	}
	retired []*file // at its end
}

func (e *era) hasReaders() bool {
	for i := range e.readers {
		if e.readers[i].Load() > 0 {
			return true
		}
	}
	return false
}

// Pin lets its holder follow any Ref that is in use while it is held. No file is removed meanwhile, so release it soon.
type Pin struct{ readers *atomic.Int64 }

// Pin takes a Pin. Callers that run at the same time should mostly differ in stripe.
func (s *Store) Pin(stripe int) Pin {
	for {
		e := s.era.Load()
		pin := Pin{&e.readers[stripe%len(e.readers)].Int64}
		if pin.readers.Add(1); s.era.Load() == e {
			return pin
		}
		pin.Release() // That era may have been found empty already.
	}
}

// Release must be called once.
func (p Pin) Release() { p.readers.Add(-1) }

// BeingRead reports whether anyone has a Pin.
func (s *Store) BeingRead() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.era.Load().hasReaders() || slices.ContainsFunc(s.endedEras, (*era).hasReaders)
}

// PinnedBytes returns the size of the retired files that a Pin keeps.
func (s *Store) PinnedBytes() (bytes int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if first := slices.IndexFunc(s.endedEras, (*era).hasReaders); first >= 0 {
		for _, e := range s.endedEras[first:] {
			for _, f := range e.retired {
				bytes += f.size
			}
		}
	}
	return bytes
}

// PinPresent lets its caller follow the Refs that are in use now, until it calls release.
func (s *Store) PinPresent() (release func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	var pinned []*file
	for _, f := range s.allFiles() {
		if !f.retired {
			f.pins, pinned = f.pins+1, append(pinned, f)
		}
	}
	return sync.OnceFunc(func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		for _, f := range pinned {
			f.pins--
		}
	})
}

// Pinned reports whether a reader would keep a file that is retired now, for longer than a moment.
func (s *Store) Pinned() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, f := range s.allFiles() {
		if f.pins > 0 || f.retired {
			return true
		}
	}
	return false
}

// Retire gives up finished files. Nothing may refer to them, in memory or after a crash, but what is pinned.
func (s *Store) Retire(ids map[FileID]bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	ended := s.era.Swap(new(era))
	for id := range ids {
		f := s.allFiles()[id]
		f.retired, s.bytes, ended.retired = true, s.bytes-f.size, append(ended.retired, f)
	}
	s.endedEras = append(s.endedEras, ended)
}

// RemoveRetired deletes the retired files that nothing pins. Calls must not overlap.
func (s *Store) RemoveRetired() {
	files := s.takeUnpinned()
	if len(files) == 0 {
		return
	}
	s.writing.Lock()
	s.flush() // One may be finished and not yet written.
	if slices.Contains(files, s.open) {
		s.opts.Check(s.endWriting())
	}
	s.opts.Check(s.writeList())
	s.writing.Unlock()
	for _, f := range files {
		s.opts.Check(s.handles.close(&f.handle))
		if s.opts.Reuse == nil || !s.opts.Reuse(s.Path(f.id), f.size) {
			s.opts.Check(disk.Remove(s.opts.FS, s.Path(f.id)))
		}
	}
}

func (s *Store) takeUnpinned() (files []*file) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for len(s.endedEras) > 0 && !s.endedEras[0].hasReaders() {
		s.unread, s.endedEras = append(s.unread, s.endedEras[0].retired...), s.endedEras[1:]
	}
	s.unread = slices.DeleteFunc(s.unread, func(f *file) bool {
		if f.pins == 0 {
			files = append(files, f)
			s.changeFiles(func(all map[FileID]*file) { delete(all, f.id) })
		}
		return f.pins == 0
	})
	return files
}
