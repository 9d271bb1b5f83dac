package origin

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// stampOf needs the time of birth because a file system gives a deleted file's number to the next one.
func stampOf(anchor *os.File) (string, error) {
	var s unix.Statx_t
	if err := unix.Statx(int(anchor.Fd()), "", unix.AT_EMPTY_PATH, unix.STATX_INO|unix.STATX_BTIME, &s); err != nil {
		return "", os.NewSyscallError("statx", err)
	}
	return fmt.Sprintf("%d %d.%09d", s.Ino, s.Btime.Sec, s.Btime.Nsec), nil
}
