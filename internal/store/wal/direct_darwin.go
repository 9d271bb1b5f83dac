package wal

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// bypassPageCache is macOS's nearest to direct I/O, for a file that is written in whole pages
// and seldom read. Where it is refused the file works as before.
func bypassPageCache(f vfs.File) {
	if fd := f.Fd(); fd != vfs.InvalidFd {
		unix.FcntlInt(fd, unix.F_NOCACHE, 1)
	}
}

// usePageCache undoes bypassPageCache.
func usePageCache(f vfs.File) {
	if fd := f.Fd(); fd != vfs.InvalidFd {
		unix.FcntlInt(fd, unix.F_NOCACHE, 0)
	}
}
