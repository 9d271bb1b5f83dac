package disk

import (
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A read with RWF_NOWAIT does not wait for its data, but it may wait for the disk in two other ways. It starts to fetch
// what it misses, which needs the file's map of blocks and a place in the device's queue. And it may write the time of access.

var pageBytes = int64(os.Getpagesize())

// systemd's usual filter of system calls lacks cachestat, and kills the caller. Those of containers only return an error.
// So a service with a filter does without the call, unless its unit says that it may be tried.
var mayTryCachestat = os.Getenv("INVOCATION_ID") == "" || !callsAreFiltered() || os.Getenv("PICKET_CACHESTAT") == "allowed"

func callsAreFiltered() bool {
	mode, _ := unix.PrctlRetInt(unix.PR_GET_SECCOMP, 0, 0, 0, 0)
	return mode == unix.SECCOMP_MODE_FILTER
}

// ForgoAccessTimes keeps reads of the file out of the file system's journal. Only the file's owner may ask for that.
func ForgoAccessTimes(fd uintptr) { _, _ = unix.FcntlInt(fd, unix.F_SETFL, unix.O_NOATIME) }

// ReadCached fills dst, which is not empty, if the page cache has all of it. It leaves the disk alone,
// so its calls are made without telling Go's scheduler, which would wake its monitor thread.
func ReadCached(fd uintptr, dst []byte, offset int64) bool {
	if !mayTryCachestat {
		return ReadOrFetch(fd, dst, offset)
	}
	part, found := unix.CachestatRange{Off: uint64(offset), Len: uint64(len(dst))}, unix.Cachestat_t{}
	if _, _, err := unix.RawSyscall6(unix.SYS_CACHESTAT, fd, uintptr(unsafe.Pointer(&part)), uintptr(unsafe.Pointer(&found)), 0, 0, 0); err != 0 {
		return ReadOrFetch(fd, dst, offset) // Linux before 6.5 cannot tell. A stall then holds up this thread, but no other.
	}
	if pages := (offset+int64(len(dst))-1)/pageBytes - offset/pageBytes + 1; int64(found.Cache) < pages {
		return false
	}
	into := unix.Iovec{Base: &dst[0]}
	into.SetLen(len(dst))
	n, _, _ := unix.RawSyscall6(unix.SYS_PREADV2, fd, uintptr(unsafe.Pointer(&into)), 1, uintptr(offset), uintptr(offset>>32), unix.RWF_NOWAIT)
	return int(n) == len(dst)
}

// ReadOrFetch is ReadCached, but has the kernel start to fetch what it lacks.
func ReadOrFetch(fd uintptr, dst []byte, offset int64) bool {
	into := unix.Iovec{Base: &dst[0]}
	into.SetLen(len(dst))
	n, _, _ := unix.Syscall6(unix.SYS_PREADV2, fd, uintptr(unsafe.Pointer(&into)), 1, uintptr(offset), uintptr(offset>>32), unix.RWF_NOWAIT)
	return int(n) == len(dst)
}

// StartFetch has the kernel fetch a part of a file, and waits only for a place in the device's queue.
func StartFetch(fd uintptr, offset, size int64) {
	_ = unix.Fadvise(int(fd), offset, size, unix.FADV_WILLNEED)
}

// IsInMemory reports whether the file is on a file system that has no disk.
func IsInMemory(fd uintptr) bool {
	var fs unix.Statfs_t
	return unix.Fstatfs(int(fd), &fs) == nil && fs.Type == unix.TMPFS_MAGIC
}
