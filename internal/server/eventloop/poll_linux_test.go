package eventloop

import (
	"net"
	"os"
	"testing"

	"golang.org/x/sys/unix"
)

func TestAnUrgentSocketIsFoundBehindACrowd(t *testing.T) {
	l := &Loop{} // It has no leader, so only the test polls.
	var last *Task
	for i := range mostEvents + 10 {
		pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
		if err != nil {
			t.Fatal(err)
		}
		unix.Write(pair[1], []byte{1})
		unix.Close(pair[1])
		file := os.NewFile(uintptr(pair[0]), "socket")
		conn, err := net.FileConn(file)
		file.Close()
		if err != nil {
			t.Fatal(err)
		}
		last = l.NewTask()
		last.urgent = i == mostEvents+9
		defer last.Attach(conn).Close()
	}
	defer l.poller.close()
	var found events
	l.poller.poll(&found, false)
	if len(found.tasks) == 0 || found.tasks[0] != last {
		t.Errorf("the urgent task is not the first of the %d that were found", len(found.tasks))
	}
}
