package blob

import "golang.org/x/sys/unix"

// readCached fills dst if the page cache has all of it.
func readCached(fd uintptr, dst []byte, offset int64) bool {
	n, _ := unix.Preadv2(int(fd), [][]byte{dst}, offset, unix.RWF_NOWAIT)
	return n == len(dst)
}
