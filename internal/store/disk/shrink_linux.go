package disk

import (
	"os"

	"golang.org/x/sys/unix"
)

// isOpenOnce reports whether no process has the file open or mapped, but through f. Only then does Linux grant a lease to write.
func isOpenOnce(f *os.File) bool {
	if _, err := unix.FcntlInt(f.Fd(), unix.F_SETLEASE, unix.F_WRLCK); err != nil {
		return false
	}
	_, err := unix.FcntlInt(f.Fd(), unix.F_SETLEASE, unix.F_UNLCK)
	return err == nil
}
