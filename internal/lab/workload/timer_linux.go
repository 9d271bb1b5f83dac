package workload

import (
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// fineTimer is a timerfd. The runtime polls it like a socket, so a sleeping lane holds no thread.
type fineTimer struct {
	fd   int
	file *os.File
}

func newFineTimer() fineTimer {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return fineTimer{fd: -1} // sleep falls back, and the reported lag shows it
	}
	return fineTimer{fd, os.NewFile(uintptr(fd), "timerfd")}
}

func (t fineTimer) sleep(d time.Duration) {
	if unix.TimerfdSettime(t.fd, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(d))}, nil) != nil {
		time.Sleep(d)
		return
	}
	var expiries [8]byte
	t.file.Read(expiries[:])
}

func (t fineTimer) close() { t.file.Close() }
