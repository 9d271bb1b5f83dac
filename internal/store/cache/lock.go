package cache

import (
	"sync"
	"sync/atomic"

	"github.com/tallow-arcade/picket/internal/sys/wait"
)

// briefLock is a sync.RWMutex that spins before it sleeps, which that never does. A shard is held for under a microsecond
// as a rule. A goroutine that slept for it would be handed the lock in its sleep, and so hold up the others until it woke.
//
// Once one does sleep, nobody spins. It needs a core to go on, and with more goroutines than cores they would keep it from one.
type briefLock struct {
	sync.RWMutex
	sleepers atomic.Int32
}

func (l *briefLock) Lock() {
	if !l.TryLock() {
		l.await(l.TryLock, l.RWMutex.Lock)
	}
}

func (l *briefLock) RLock() {
	if !l.TryRLock() {
		l.await(l.TryRLock, l.RWMutex.RLock)
	}
}

func (l *briefLock) await(try func() bool, sleep func()) {
	if l.sleepers.Load() > 0 || !wait.Spin(try) {
		l.sleepers.Add(1)
		sleep()
		l.sleepers.Add(-1)
	}
}
