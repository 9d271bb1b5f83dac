package footprint

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// lowPriority is a nice value. It gets about a tenth of a core that another thread wants all of, and so never starves.
const lowPriority = 10

// RunAtLowPriority runs work on a thread to which the kernel gives little more than the CPU that others leave over.
func RunAtLowPriority(work func()) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		// Only root can raise a priority again. So the thread stays locked, and Go ends it with the goroutine.
		runtime.LockOSThread()
		_ = unix.Setpriority(unix.PRIO_PROCESS, unix.Gettid(), lowPriority) // If it is refused, the work is merely less polite.
		work()
	}()
	<-done
}

// GiveWay lets the goroutines that are ready run first, and then the threads that want this core.
func GiveWay() {
	runtime.Gosched()
	unix.RawSyscall(unix.SYS_SCHED_YIELD, 0, 0, 0) // To tell Go's scheduler would wake its monitor thread.
}
