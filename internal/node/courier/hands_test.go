package courier

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
)

// The bubble fails the test if a goroutine is left at its end.
func TestJobsRunSideBySideOnGoroutinesThatAreKept(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var h hands
		h.review(true)
		for _, jobs := range []int{3, 5, 5, 2} {
			var started atomic.Int32
			release := make(chan struct{})
			for range jobs {
				h.do(func() { started.Add(1); <-release })
			}
			synctest.Wait()
			if got := int(started.Load()); got != jobs {
				t.Errorf("%d of %d jobs have started", got, jobs)
			}
			close(release)
			synctest.Wait()
			if h.review(true); len(h.idle) != jobs {
				t.Errorf("%d jobs have left %d goroutines", jobs, len(h.idle))
			}
		}
		h.review(false)
		ran := make(chan struct{})
		h.do(func() { close(ran) })
		<-ran
	})
}
