package wait

import (
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// FineTimer is for sleeps that must end on time. Go's own timers are up to a millisecond late on Linux.
// It is a timerfd, which the runtime polls like a socket, so a sleeper holds no thread.
type FineTimer struct {
	fd   int
	file *os.File
}

// NewFineTimer returns a timer that must be closed. If no file can be opened, it is only as fine as Go's.
func NewFineTimer() FineTimer {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return FineTimer{fd: -1}
	}
	return FineTimer{fd, os.NewFile(uintptr(fd), "timerfd")}
}

// Sleep takes a time greater than zero.
func (t FineTimer) Sleep(d time.Duration) {
	if unix.TimerfdSettime(t.fd, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(d))}, nil) != nil {
		time.Sleep(d)
		return
	}
	var expiries [8]byte
	t.file.Read(expiries[:])
}

func (t FineTimer) Close() { t.file.Close() }
