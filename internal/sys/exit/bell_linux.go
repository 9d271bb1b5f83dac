package exit

import (
	"os"
	"runtime"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A bell is a word of shared memory that the kernel changes as a process begins to end: a robust futex, held by a thread
// that never ends by itself. A pipe, a pidfd and a parent's wait all tell only after the process's memory has been freed.
type bell struct{ word *atomic.Uint32 }

// These are from linux/futex.h.
const (
	futexWait      = 0
	futexOwnerDied = 1 << 30
	futexWaiters   = 1 << 31
)

// robustList is struct robust_list_head, with no entry but the one that is pending.
type robustList struct{ next, offset, pending uintptr }

// held is a global since the kernel keeps its address.
var held robustList

// newBell returns the file of a bell that rings when this process ends, or replaces its program.
func newBell() (*os.File, error) {
	fd, err := unix.MemfdCreate(watcherName, unix.MFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("memfd_create", err)
	}
	file := os.NewFile(uintptr(fd), watcherName)
	var b bell
	if err = file.Truncate(int64(os.Getpagesize())); err == nil {
		b, err = openBell(fd)
	}
	if err == nil {
		holding := make(chan error)
		go b.hold(holding)
		err = <-holding
	}
	if err != nil {
		file.Close()
		return nil, err
	}
	return file, nil
}

func openBell(fd int) (bell, error) {
	page, err := unix.Mmap(fd, 0, os.Getpagesize(), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return bell{}, os.NewSyscallError("mmap", err)
	}
	return bell{(*atomic.Uint32)(unsafe.Pointer(&page[0]))}, nil
}

// hold keeps its thread for good, unless it fails.
func (b bell) hold(holding chan<- error) {
	runtime.LockOSThread()
	b.word.Store(uint32(unix.Gettid()) | futexWaiters)
	held = robustList{next: uintptr(unsafe.Pointer(&held)), pending: uintptr(unsafe.Pointer(b.word))}
	if _, _, errno := unix.RawSyscall(unix.SYS_SET_ROBUST_LIST, uintptr(unsafe.Pointer(&held)), unsafe.Sizeof(held), 0); errno != 0 {
		runtime.UnlockOSThread()
		holding <- os.NewSyscallError("set_robust_list", errno)
		return
	}
	holding <- nil
	select {}
}

func (b bell) hasRung() bool { return b.word.Load()&futexOwnerDied != 0 }

// await reports false if this kernel cannot wait for the bell.
func (b bell) await() bool {
	for word := b.word.Load(); word&futexOwnerDied == 0; word = b.word.Load() {
		_, _, errno := unix.Syscall6(unix.SYS_FUTEX, uintptr(unsafe.Pointer(b.word)), futexWait, uintptr(word), 0, 0, 0)
		if errno != 0 && errno != unix.EAGAIN && errno != unix.EINTR {
			return false
		}
	}
	return true
}
