package pipeline

import (
	"runtime"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// mostAtOnce gives some readers 200 jobs, and returns how many were under way at once at most.
// A job takes so long, of the fake clock, and says meanwhile that it waits for the disk if it is to.
func mostAtOnce(t *testing.T, each time.Duration, waitsForDisk bool) (most int) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2 * coresPerReader))
	synctest.Test(t, func(t *testing.T) {
		var rs *readers
		var underWay, waiting, done atomic.Int32
		began := time.Now()
		rs = newReaders(readerOptions{
			now:      func() time.Duration { return time.Since(began) },
			waiting:  func() int { return int(waiting.Load()) },
			givesWay: true,
			done:     func(*call) {},
			work: func(*call) {
				underWay.Add(1)
				if waitsForDisk {
					waiting.Add(1)
					defer waiting.Add(-1)
					rs.noteWait()
				}
				time.Sleep(each)
				underWay.Add(-1)
				done.Add(1)
			}})
		defer rs.close()
		for i := range 200 {
			rs.add(new(call), i%3 == 0, 0)
		}
		for done.Load() < 200 {
			synctest.Wait()
			most = max(most, int(underWay.Load()))
			time.Sleep(each)
		}
	})
	return most
}

func TestReadersComputeOnAShareOfTheCoresAndWaitSideBySide(t *testing.T) {
	for _, c := range []struct {
		each         time.Duration
		waitsForDisk bool
		want         int
	}{{50 * time.Microsecond, false, 2}, {50 * time.Microsecond, true, diskReaders}, {time.Second, false, diskReaders}} {
		if got := mostAtOnce(t, c.each, c.waitsForDisk); got != c.want {
			t.Errorf("%+v: %d jobs were under way at once", c, got)
		}
	}
}

func TestAJobThatStallsHoldsUpNoFinishedOne(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(coresPerReader))
	synctest.Test(t, func(t *testing.T) {
		var done atomic.Int32
		began, queued, stalling := time.Now(), make(chan struct{}), new(call)
		rs := newReaders(readerOptions{
			now:     func() time.Duration { return time.Since(began) },
			waiting: func() int { return 0 },
			work: func(c *call) {
				if <-queued; c == stalling {
					time.Sleep(time.Minute)
				}
			},
			done: func(*call) { done.Add(1) },
		})
		defer rs.close()
		for _, c := range []*call{{}, {}, {}, stalling} {
			rs.add(c, false, 0)
		}
		close(queued)
		time.Sleep(overdueAfter + time.Microsecond)
		if done.Load() != 3 {
			t.Errorf("%d jobs have been reported", done.Load())
		}
	})
}
