package origin

import (
	"bytes"
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// stampOf needs the time of birth because a file system gives a deleted file's number to the next one.
func stampOf(anchor *os.File) (Stamp, error) {
	const wanted = unix.STATX_INO | unix.STATX_BTIME | unix.STATX_CTIME | unix.STATX_MNT_ID | unix.STATX_MNT_ID_UNIQUE
	var s unix.Statx_t
	if err := unix.Statx(int(anchor.Fd()), "", unix.AT_EMPTY_PATH, wanted, &s); err != nil {
		return Stamp{}, os.NewSyscallError("statx", err)
	}
	boot, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil {
		return Stamp{}, err
	}
	return Stamp{
		File:  fmt.Sprintf("%d %d.%09d", s.Ino, s.Btime.Sec, s.Btime.Nsec),
		Mount: fmt.Sprintf("%s %d %d.%09d", bytes.TrimSpace(boot), s.Mnt_id, s.Ctime.Sec, s.Ctime.Nsec),
	}, nil
}
