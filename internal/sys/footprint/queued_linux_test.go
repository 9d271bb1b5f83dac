package footprint

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestThreadsThatShareACoreAreCountedAsQueued(t *testing.T) {
	var allowed, one unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		t.Fatal(err)
	}
	for core := 0; one.Count() == 0; core++ {
		if allowed.IsSet(core) {
			one.Set(core)
		}
	}
	var threads sync.WaitGroup
	var done atomic.Bool
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(4))
	defer threads.Wait()
	defer done.Store(true)
	for range 3 {
		threads.Go(func() {
			runtime.LockOSThread() // It is never unlocked, so that the pinned thread ends with the test.
			_ = unix.SchedSetaffinity(0, &one)
			for !done.Load() {
			}
		})
	}
	var queued Queued
	for deadline := time.Now().Add(time.Minute); queued.Total() < 50*time.Millisecond; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("they have waited for %v", queued.Total())
		}
	}
}
