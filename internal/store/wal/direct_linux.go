package wal

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// bypassPageCache asks for direct I/O, for a file that is written in whole pages
// and seldom read. Where it is refused the file works as before.
func bypassPageCache(f vfs.File) {
	if fd := f.Fd(); fd != vfs.InvalidFd {
		unix.FcntlInt(fd, unix.F_SETFL, unix.O_DIRECT)
	}
}

// usePageCache undoes bypassPageCache. It drops what is cached of the file's last use, since
// that may be in pieces of megabytes, which each small frame would make dirty as a whole.
func usePageCache(f vfs.File) {
	if fd := f.Fd(); fd != vfs.InvalidFd {
		unix.FcntlInt(fd, unix.F_SETFL, 0)
		unix.Fadvise(int(fd), 0, 0, unix.FADV_DONTNEED)
	}
}
