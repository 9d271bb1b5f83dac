//go:build !linux

package origin

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// stampOf has no time of birth here. Only Linux is for production.
func stampOf(anchor *os.File) (string, error) {
	var s unix.Stat_t
	if err := unix.Fstat(int(anchor.Fd()), &s); err != nil {
		return "", os.NewSyscallError("fstat", err)
	}
	return fmt.Sprint(s.Ino), nil
}
