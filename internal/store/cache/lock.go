package cache

import (
	"sync"

	"github.com/tallow-arcade/picket/internal/wait"
)

// briefLock is a sync.RWMutex that spins before it sleeps, which that never does. A shard is held for under a microsecond
// as a rule. A goroutine that slept for it would be handed the lock in its sleep, and so hold up the others until it woke.
type briefLock struct{ sync.RWMutex }

func (l *briefLock) Lock() {
	if !l.TryLock() && !wait.Spin(l.TryLock) {
		l.RWMutex.Lock()
	}
}

func (l *briefLock) RLock() {
	if !l.TryRLock() && !wait.Spin(l.TryRLock) {
		l.RWMutex.RLock()
	}
}
