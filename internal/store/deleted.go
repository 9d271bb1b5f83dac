package store

import (
	"context"
	"time"

	"github.com/tallow-arcade/picket/internal/sys/wait"
)

const (
	// The tables are searched for deleted keys every lookForDeleted, or seldom enough to take a twentieth of the time.
	lookForDeleted = time.Minute
	// worthFlushing is some thousands of deletes. The entries that an idle cluster writes take many minutes to come to that.
	worthFlushing = 256 << 10
)

// freeDeletedWhenDue runs until ctx ends. It gives back the room of deleted keys, which a node with few writes would keep for good.
func (s *Store) freeDeletedWhenDue(ctx context.Context) {
	var flushed int64
	for rest := lookForDeleted; wait.Sleep(ctx, wait.Round(rest)); {
		began := time.Now()
		flushed = s.freeDeleted(ctx, flushed)
		rest = max(lookForDeleted, 20*time.Since(began))
	}
}

// freeDeleted is told how much had been logged at its last flush, and returns the same.
func (s *Store) freeDeleted(ctx context.Context, flushed int64) int64 {
	if s.loading.Load() || !s.roomToFlush() || !s.roomToCompact() {
		return flushed
	}
	s.engine.FreeDeleted(ctx) // First, since Pebble takes a moment to count what a new table has.
	logged := s.space.everLogged.Load()
	if logged-flushed < worthFlushing {
		return flushed
	}
	s.writeBackAll()
	s.engine.FlushAtPace(ctx)
	return logged
}
