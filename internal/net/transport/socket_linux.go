package transport

import (
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// socket is a TCP connection that reads and writes without telling Go's scheduler.
//
// Go treats every system call as one that might block. If it lasts 20 µs, as
// sending a batch does, the scheduler wakes another thread to take over, and the
// two then have to sort out which goes back to sleep. But Go's sockets never
// block, so all of that is waste. Waiting for the socket still goes through Go.
type socket struct {
	*net.TCPConn
	raw     syscall.RawConn
	in, out transfer
	soon    bool // see Retransmitter
}

// transfer is one direction. Its closures are made once, so that a call allocates nothing.
type transfer struct {
	mu     sync.Mutex
	call   uintptr
	buffer []byte
	done   int
	errno  syscall.Errno
	// Both make one system call. Only untilReady has Go wait, if the socket was not ready.
	once, untilReady func(fd uintptr) bool
}

func newSocket(conn net.Conn, retransmitsSoon bool) (_ net.Conn, err error) {
	s := &socket{TCPConn: conn.(*net.TCPConn), soon: retransmitsSoon}
	s.raw, err = s.SyscallConn()
	s.in.prepare(syscall.SYS_READ)
	s.out.prepare(syscall.SYS_WRITE)
	return s, err
}

func (t *transfer) prepare(call uintptr) {
	t.call = call
	t.once = func(fd uintptr) bool { t.attempt(fd); return true }
	t.untilReady = t.attempt
}

func (t *transfer) attempt(fd uintptr) (ready bool) {
	for {
		n, _, errno := syscall.RawSyscall(t.call, fd, uintptr(unsafe.Pointer(&t.buffer[0])), uintptr(len(t.buffer)))
		switch errno {
		case syscall.EINTR:
			continue
		case syscall.EAGAIN:
			return false
		case 0:
			t.done = int(n)
		}
		t.errno = errno
		return true
	}
}

// maxTransfer keeps a call short, since nothing can preempt it.
const maxTransfer = 256 << 10

// run moves some of b. The caller holds mu.
func (t *transfer) run(b []byte, through func(func(uintptr) bool) error, attempt func(uintptr) bool) (int, error) {
	t.buffer, t.done, t.errno = b[:min(len(b), maxTransfer)], 0, 0
	err := through(attempt)
	if t.buffer = nil; err == nil && t.errno != 0 {
		err = &net.OpError{Op: "use", Net: "tcp", Err: os.NewSyscallError("socket", t.errno)}
	}
	return t.done, err
}

func (s *socket) Read(b []byte) (int, error) {
	if len(b) == 0 {
		return 0, nil
	}
	s.in.mu.Lock()
	defer s.in.mu.Unlock()
	n, err := s.in.run(b, s.raw.Read, s.in.untilReady)
	if n == 0 && err == nil {
		err = io.EOF
	}
	return n, err
}

func (s *socket) Write(b []byte) (int, error) { return s.write(b, s.out.untilReady) }

func (s *socket) TryWrite(b []byte) (int, error) { return s.write(b, s.out.once) }

func (s *socket) write(b []byte, attempt func(uintptr) bool) (written int, err error) {
	s.out.mu.Lock()
	defer s.out.mu.Unlock()
	for n := 1; written < len(b) && n > 0 && err == nil; written += n {
		n, err = s.out.run(b[written:], s.raw.Write, attempt)
	}
	return written, err
}

// Segments asks the kernel. A retransmission that the other side reports as a duplicate was
// no loss: TCP sends those whenever an acknowledgement is late, as on any busy machine.
func (s *socket) Segments() (counts Segments, ok bool) {
	s.raw.Control(func(fd uintptr) {
		if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			counts, ok = Segments{Sent: info.Data_segs_out, Lost: info.Total_retrans - info.Dsack_dups}, true
		}
	})
	return counts, ok
}

func (s *socket) RetransmitsSoon() bool { return s.soon }

func (s *socket) AwaitsAck() (awaits bool) {
	s.raw.Control(func(fd uintptr) {
		info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
		awaits = err == nil && info.Unacked > 0
	})
	return awaits
}

func limitRetransmission(fd int) error {
	return unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(unacknowledgedTimeout.Milliseconds()))
}
