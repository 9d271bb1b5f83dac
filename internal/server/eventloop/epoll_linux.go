package eventloop

import (
	"cmp"
	"context"
	"errors"
	"github.com/tallow-arcade/picket/internal/sys/trc"
	"io"
	"math"
	"net"
	"os"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/tallow-arcade/picket/internal/sys/prefetch"
	"github.com/tallow-arcade/picket/internal/sys/wait"
)

// poller watches the sockets with an epoll instance of its own.
//
// Its system calls are all short, and are made without telling Go's scheduler. Otherwise
// it would wake its monitor thread for each, and another to take over after 20 µs.
type poller struct {
	sockets int
	bell    int // is among the sockets, and ends a wait
	urgent  int // another instance, with those of the sockets whose input ends a sleep, and is found first
	// patient is a third, with sockets that the first does not have. The first watches it, except between beats.
	patient int
	// gate is a fourth, which Go's poller watches, and which watches the first during park alone.
	// If Go watched the sockets itself, every packet would wake a thread, even while the leader was at work.
	gate     int
	gateFile *os.File
	gateConn syscall.RawConn

	polling sync.RWMutex // guards the rest, and keeps the instances from being closed, and their numbers reused, during a poll
	closed  bool

	// An event names its socket by a serial number, since the descriptor may be another's by the time that it is looked at.
	conns      map[uint64]*socket
	lastSerial uint64
}

// These serial numbers are no socket's.
const (
	noSerial = iota
	patientSerial
)

// events is what one poll has found.
type events struct {
	tasks []*Task // that have input
	found []unix.EpollEvent
	room  [3 * mostEvents]unix.EpollEvent
}

// mostEvents are taken from an instance at a time.
const mostEvents = 256

func (e *events) full() bool { return len(e.found) >= mostEvents }

// add takes up to so many events from another instance.
func (e *events) add(epoll, most int) {
	n := len(e.found)
	e.found = e.room[:n+len(epollNow(epoll, e.room[n:n+most]))]
}

func serialOf(event unix.EpollEvent) uint64 { return uint64(uint32(event.Fd)) | uint64(event.Pad)<<32 }

func newPoller() (*poller, error) {
	p, errs := &poller{conns: map[uint64]*socket{}, lastSerial: patientSerial}, [7]error{}
	p.patient, errs[6] = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	p.sockets, errs[0] = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	p.bell, errs[1] = unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	p.gate, errs[2] = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	errs[3] = errors.Join(unix.SetNonblock(p.gate, true), control(p.gate, unix.EPOLL_CTL_ADD, p.sockets, 0),
		control(p.sockets, unix.EPOLL_CTL_ADD, p.bell, unix.EPOLLIN), controlAs(patientSerial, p.sockets, unix.EPOLL_CTL_ADD, p.patient, unix.EPOLLIN))
	p.urgent, errs[5] = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	p.gateFile = os.NewFile(uintptr(p.gate), "epoll")
	p.gateConn, errs[4] = p.gateFile.SyscallConn()
	err := errors.Join(append(errs[:], p.gateFile.SetReadDeadline(time.Time{}))...) // That fails unless Go polls it.
	if err != nil {
		p.close()
		return nil, err
	}
	return p, nil
}

func (p *poller) close() {
	p.polling.Lock()
	defer p.polling.Unlock()
	p.closed = true
	p.gateFile.Close()
	unix.Close(p.patient)
	unix.Close(p.sockets)
	unix.Close(p.bell)
	unix.Close(p.urgent)
}

func control(epoll, op, fd int, events uint32) error {
	return controlAs(noSerial, epoll, op, fd, events)
}

func controlAs(serial uint64, epoll, op, fd int, events uint32) error {
	return unix.EpollCtl(epoll, op, fd, &unix.EpollEvent{Events: events, Fd: int32(serial), Pad: int32(serial >> 32)})
}

// heedPatient says whether input on the patient sockets ends a wait, and shows in every poll.
func (p *poller) heedPatient(heed bool) {
	var events uint32
	if heed {
		events = unix.EPOLLIN
	}
	controlAs(patientSerial, p.sockets, unix.EPOLL_CTL_MOD, p.patient, events)
}

// epollNow returns the events that there are, without waiting for any.
func epollNow(epoll int, events []unix.EpollEvent) []unix.EpollEvent {
	n, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(epoll), uintptr(unsafe.Pointer(&events[0])), uintptr(len(events)), 0, 0, 0)
	if errno != 0 {
		return nil
	}
	return events[:n]
}

// keepCoreFor bounds a wait in the kernel, so that all the threads of an idle process go to sleep.
const keepCoreFor = 5 * time.Millisecond

// await returns when a socket has an event, the bell rings, or the time that is left has passed.
func (p *poller) await(keepCore bool, left time.Duration) {
	switch {
	case keepCore && left < never:
		block(p.sockets, left)
	case left < never:
		p.gateFile.SetReadDeadline(time.Now().Add(left))
		p.park()
		p.gateFile.SetReadDeadline(time.Time{})
	case !keepCore:
		p.park()
	case !block(p.sockets, keepCoreFor):
		p.park()
		runtime.Gosched() // This thread was the one that watched Go's timers and sockets. That wakes another to do so.
	}
}

// sleep does not use Go's timers, which round up to a millisecond.
func (p *poller) sleep(d time.Duration) { block(p.urgent, d) }

// block waits in the kernel until a descriptor is readable, and returns false if the time ran out first.
// To Go it seems to be computing. The signal with which Go preempts it ends the wait, so it holds up no collection.
func block(fd int, d time.Duration) bool {
	watched, timeout := unix.PollFd{Fd: int32(fd), Events: unix.POLLIN}, unix.NsecToTimespec(int64(d))
	n, _, _ := unix.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&watched)), 1, uintptr(unsafe.Pointer(&timeout)), 0, 0, 0)
	return n != 0
}

// These operations of futex are for the threads of one process.
const futexWait, futexWake = 128, 129

// doze waits as block does, unless the count has changed. It may also return for no reason.
func doze(count *atomic.Uint32, before uint32, d time.Duration) {
	timeout := unix.NsecToTimespec(int64(d))
	unix.RawSyscall6(unix.SYS_FUTEX, uintptr(unsafe.Pointer(count)), futexWait, uintptr(before), uintptr(unsafe.Pointer(&timeout)), 0, 0)
}

// rouse follows a change of the count, and ends every doze on it.
func rouse(count *atomic.Uint32) {
	unix.RawSyscall(unix.SYS_FUTEX, uintptr(unsafe.Pointer(count)), futexWake, math.MaxInt32)
}

// park waits for an event in Go's poller, and passes through that even if there is one already.
func (p *poller) park() {
	parked := false
	p.gateConn.Read(func(uintptr) (done bool) {
		if done, parked = parked, true; !done {
			// An event that is still on the gate's ready list from last time would not be announced again.
			epollNow(p.gate, make([]unix.EpollEvent, 1))
			control(p.gate, unix.EPOLL_CTL_MOD, p.sockets, unix.EPOLLIN)
		}
		return done
	})
	control(p.gate, unix.EPOLL_CTL_MOD, p.sockets, 0)
}

// The bell goes on ringing until it is silenced, so that a helper's poll cannot take it from the leader.
func (p *poller) ring()    { p.useBell(unix.SYS_WRITE) }
func (p *poller) silence() { p.useBell(unix.SYS_READ) }

func (p *poller) useBell(call uintptr) {
	count := uint64(1)
	unix.RawSyscall(call, uintptr(p.bell), uintptr(unsafe.Pointer(&count)), unsafe.Sizeof(count))
}

// poll finds the sockets that have had input since the last poll. It needs no lock of the loop's.
func (p *poller) poll(e *events, patientToo bool) {
	p.polling.RLock()
	defer p.polling.RUnlock()
	if p.closed {
		e.found = nil
		return
	}
	e.found = epollNow(p.sockets, e.room[:mostEvents])
	crowded := e.full()
	if patientToo || slices.ContainsFunc(e.found, func(event unix.EpollEvent) bool { return serialOf(event) == patientSerial }) {
		e.add(p.patient, 2*mostEvents-len(e.found))
	}
	if crowded { // The urgent may be behind thousands.
		e.add(p.urgent, mostEvents)
	}
	// The urgent come first, since what they bring may let the others answer more.
	for _, urgent := range [...]bool{true, false} {
		for _, event := range e.found {
			if serial := serialOf(event); (serial&urgentBit != 0) == urgent {
				if s := p.conns[serial]; s != nil && s.take(event.Events) {
					prefetch.Value(s.task)
					e.tasks = append(e.tasks, s.task)
				}
			}
		}
	}
}

// urgentBit is set in the serial number of an urgent socket.
const urgentBit = 1 << 62

// take acts on a socket's events, and reports whether its task has to run.
func (s *socket) take(events uint32) bool {
	const ended = unix.EPOLLRDHUP | unix.EPOLLHUP | unix.EPOLLERR
	if events&(unix.EPOLLHUP|unix.EPOLLERR) != 0 {
		s.task.broken.Store(true)
	}
	if events&ended != 0 {
		s.task.inputEnded.Store(true)
	}
	if events&(unix.EPOLLOUT|ended) != 0 {
		s.writable.Wake()
	}
	if events&(unix.EPOLLPRI|ended) != 0 {
		s.alwaysRead.Store(true)
	}
	if events&(unix.EPOLLIN|ended) == 0 {
		return false
	}
	s.readable.Store(true)
	return true
}

// socket is a TCP connection that has been taken out of Go's poller and put in ours.
type socket struct {
	net.Conn // closed, and kept for its addresses
	task     *Task
	poller   *poller
	serial   uint64
	in, out  int64

	// Events are edge-triggered. A read that does not fill its buffer has taken all the input,
	// so no second one is needed to find that out. There are two exceptions, which bring no further edge:
	// the end of the input, and input behind an urgent byte. A socket that has had either is always read.
	readable, alwaysRead atomic.Bool
	writable             wait.Signal

	mu sync.Mutex // keeps the descriptor from being closed, and its number reused, during a call
	fd int        // -1 once it is closed
}

// attachToPoller returns nil, and leaves the connection as it is, if that cannot be polled.
func (t *Task) attachToPoller(conn net.Conn) net.Conn {
	plain, ok := conn.(syscall.Conn)
	if !ok {
		return nil
	}
	s := &socket{Conn: conn, task: t, writable: wait.NewSignal(), fd: -1}
	if raw, err := plain.SyscallConn(); err == nil {
		raw.Control(func(fd uintptr) { s.fd, _ = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0) })
	}
	if s.fd < 0 {
		return nil
	}
	if t.loop.add(s) != nil {
		unix.Close(s.fd)
		return nil
	}
	conn.Close()
	t.socket = s
	return s
}

func (l *Loop) add(s *socket) (err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.poller == nil {
		l.interrupt()
		if l.poller, err = newPoller(); err != nil {
			return err
		}
	}
	p := l.poller
	p.polling.Lock()
	defer p.polling.Unlock()
	p.lastSerial++
	s.poller, s.serial = p, p.lastSerial
	if s.task.urgent {
		s.serial |= urgentBit
		controlAs(s.serial, p.urgent, unix.EPOLL_CTL_ADD, s.fd, unix.EPOLLIN) // Should that fail, its input only waits a little.
	}
	if err = s.join(p.sockets); err == nil {
		p.conns[s.serial] = s
	}
	return err
}

// join has an instance watch the socket. That reports at once any input that is waiting.
func (s *socket) join(epoll int) error {
	return controlAs(s.serial, epoll, unix.EPOLL_CTL_ADD, s.fd, unix.EPOLLIN|unix.EPOLLPRI|unix.EPOLLOUT|unix.EPOLLRDHUP|unix.EPOLLET)
}

// setPatient moves the socket to the other instance. If that fails, it stays where it was.
func (s *socket) setPatient(patient bool) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	from, to := s.poller.sockets, s.poller.patient
	if !patient {
		from, to = to, from
	}
	if err := s.join(to); err != nil {
		return err
	}
	return control(from, unix.EPOLL_CTL_DEL, s.fd, 0)
}

// maxTransfer keeps a system call short, since nothing can preempt it.
const maxTransfer = 256 << 10

// transfer makes one call of recvfrom or sendto, with a buffer of 1 to maxTransfer bytes.
func (s *socket) transfer(call uintptr, p []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.fd < 0 {
		return 0, net.ErrClosed
	}
	t0 := trc.Now()
	n, _, errno := unix.RawSyscall6(call, uintptr(s.fd), uintptr(unsafe.Pointer(&p[0])), uintptr(len(p)), unix.MSG_NOSIGNAL, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	if port := int32(s.RemoteAddr().(*net.TCPAddr).Port); s.task.urgent {
	} else if call == unix.SYS_RECVFROM {
		s.in += int64(n)
		trc.Add(trc.Rec{K: trc.Read, Port: port, T0: t0, A: s.in, B: int64(s.LocalAddr().(*net.TCPAddr).Port)})
	} else {
		s.out += int64(n)
		trc.Add(trc.Rec{K: trc.Write, Port: port, T0: t0, T1: trc.Now(), A: s.out, B: int64(s.LocalAddr().(*net.TCPAddr).Port)})
	}
	return int(n), nil
}

func (s *socket) Read(p []byte) (int, error) {
	if len(p) == 0 {
		return 0, nil
	}
	if !s.readable.Swap(false) && !s.alwaysRead.Load() {
		return 0, ErrWouldBlock
	}
	p = p[:min(len(p), maxTransfer)]
	n, err := s.transfer(unix.SYS_RECVFROM, p)
	if n == len(p) {
		s.readable.Store(true)
	} else if n == 0 {
		err = cmp.Or(err, io.EOF)
	}
	return n, err
}

// TryWrite implements transport.TryWriter.
func (s *socket) TryWrite(p []byte) (written int, err error) {
	for n := 0; written < len(p) && err == nil; written += n {
		n, err = s.transfer(unix.SYS_SENDTO, p[written:min(len(p), written+maxTransfer)])
	}
	if err == ErrWouldBlock {
		err = nil
	}
	return written, err
}

// Write does not only wait to be told of room, since the kernel tells of none until a third
// of its buffer is free. A client that reads slowly would seem to have stopped.
func (s *socket) Write(p []byte) (written int, err error) {
	for {
		n, err := s.TryWrite(p[written:])
		if written += n; written == len(p) || err != nil {
			return written, err
		}
		s.writable.Wait(context.Background(), 100*time.Millisecond)
	}
}

func (s *socket) CloseWrite() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	return unix.Shutdown(s.fd, unix.SHUT_WR)
}

func (s *socket) Close() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.fd < 0 {
		return net.ErrClosed
	}
	s.poller.polling.Lock()
	delete(s.poller.conns, s.serial)
	s.poller.polling.Unlock()
	err := unix.Close(s.fd)
	s.fd = -1
	s.alwaysRead.Store(true)
	s.writable.Wake()
	s.task.broken.Store(true)
	s.task.Wake()
	return err
}
