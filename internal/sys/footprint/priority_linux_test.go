package footprint

import (
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
)

func TestALowPriorityEndsWithItsWork(t *testing.T) {
	nice := func() int {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		priority, _ := unix.Getpriority(unix.PRIO_PROCESS, unix.Gettid())
		return 20 - priority
	}
	usual := nice()
	for range 100 {
		RunAtLowPriority(func() {
			if got := nice(); got < lowPriority {
				t.Errorf("the work ran at nice %d", got)
			}
		})
		if got := nice(); got != usual {
			t.Fatalf("its caller went on at nice %d", got)
		}
	}
}
