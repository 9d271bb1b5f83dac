package server

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
)

func TestTurnsAreNeitherLostNorMade(t *testing.T) {
	turns := newTurns()
	defer turns.close()
	var holders atomic.Int32
	var clients sync.WaitGroup
	// With every turn taken at first, the clients must wait, and be woken through the pipe.
	for range cap(turns.free) {
		turns.take()
	}
	for range 4 * cap(turns.free) {
		clients.Go(func() {
			for range 100 {
				turns.take()
				if n := int(holders.Add(1)); n > cap(turns.free) {
					t.Errorf("%d hold one of %d turns", n, cap(turns.free))
				}
				holders.Add(-1)
				turns.give()
			}
		})
	}
	for turns.waiting.Load() == 0 {
		runtime.Gosched()
	}
	for range cap(turns.free) {
		turns.give()
	}
	clients.Wait()
	for range cap(turns.free) {
		turns.take()
	}
}
