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
	var flushedAt int64 // what had been logged by then
	for rest := lookForDeleted; wait.Sleep(ctx, wait.Round(rest)); {
		began, logged := time.Now(), s.space.everLogged.Load()
		if !s.loading.Load() && s.roomToFlush() && s.roomToCompact() {
			// This comes first, since Pebble takes a moment to count what a new table has.
			s.engine.FreeDeleted(ctx)
			if logged-flushedAt >= worthFlushing {
				s.writeBackAll()
				s.engine.FlushAtPace(ctx)
				flushedAt = logged
			}
		}
		rest = max(lookForDeleted, 20*time.Since(began))
	}
}
