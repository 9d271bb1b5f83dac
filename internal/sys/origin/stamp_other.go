//go:build !linux

package origin

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// stampOf sees no reboot here. Only Linux is for production.
func stampOf(anchor *os.File) (Stamp, error) {
	var s unix.Stat_t
	if err := unix.Fstat(int(anchor.Fd()), &s); err != nil {
		return Stamp{}, os.NewSyscallError("fstat", err)
	}
	return Stamp{File: fmt.Sprint(s.Ino), Mount: fmt.Sprint(s.Ctim.Nano())}, nil
}
