package blob

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// readCached fills dst, which is not empty, if the page cache has all of it. The call does not wait
// for the data, so it is made without telling Go's scheduler, which would wake its monitor thread.
func readCached(fd uintptr, dst []byte, offset int64) bool {
	into := unix.Iovec{Base: &dst[0]}
	into.SetLen(len(dst))
	n, _, _ := unix.RawSyscall6(unix.SYS_PREADV2, fd, uintptr(unsafe.Pointer(&into)), 1, uintptr(offset), uintptr(offset>>32), unix.RWF_NOWAIT)
	return int(n) == len(dst)
}
