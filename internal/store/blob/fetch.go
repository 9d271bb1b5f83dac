package blob

import (
	"sync"
	"time"

	"github.com/tallow-arcade/picket/internal/store/disk"
)

// A Read that has to start its own fetch puts its thread to sleep, which costs more than the rest of the read.
// So values that are going to be read are listed, and their first reader starts the fetches of them all.
const (
	// maxWanted is deeper than a device's queue.
	maxWanted = 1024
	// A value that has been listed for wantedFor was read elsewhere, or its client has gone.
	wantedFor = 10 * time.Millisecond
)

type wanted struct {
	mu     sync.Mutex
	since  time.Time
	values []extent
}

type extent struct {
	file         *file
	offset, size int64
}

// want says that a Read of the value will follow soon. It is only a hint, and does no I/O.
func (s *Store) want(ref Ref) {
	f, w, now := s.allFiles()[ref.File()], &s.wanted, time.Now()
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.values) == 0 || now.Sub(w.since) > wantedFor {
		w.values, w.since = w.values[:0], now
	}
	value, count := extent{f, ref.offset(), int64(ref.Size())}, len(w.values)
	if f != nil && count < maxWanted && (count == 0 || w.values[count-1] != value) {
		w.values = append(w.values, value)
	}
}

// FetchWanted starts to fetch the values that TryRead has missed. It may wait for a disk that stalls.
func (s *Store) FetchWanted() {
	w := &s.wanted
	w.mu.Lock()
	values := w.values
	w.values = nil
	w.mu.Unlock()
	if len(values) < 2 { // One alone is most likely the caller's.
		return
	}
	for _, value := range values {
		if value.file.tryUse() {
			disk.StartFetch(value.file.fd, value.offset, value.size)
			value.file.done()
		}
	}
}
