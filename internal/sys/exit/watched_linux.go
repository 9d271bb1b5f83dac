package exit

import (
	"errors"
	"fmt"
	"os"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const restartAfter = time.Second

// Watcher is the watched process's side. There may be one in a process, which must start no other child.
type Watcher struct {
	label  string
	failed func(error)
	begin  sync.Once
	news   chan struct{} // word has changed

	mu        sync.Mutex
	word      []byte
	child     *os.Process // nil while none runs
	reaped    chan struct{}
	dismissed bool
}

// NewWatcher starts nothing before the first Tell. The label shows in the list of processes.
// Failed hears why there is no watcher for now.
func NewWatcher(label string, failed func(error)) *Watcher {
	return &Watcher{label: label, failed: failed, news: make(chan struct{}, 1)}
}

// Tell gives the watcher a line of text, in place of the last. It never blocks.
func (w *Watcher) Tell(word []byte) {
	w.mu.Lock()
	w.word = append(word[:len(word):len(word)], '\n')
	w.mu.Unlock()
	w.begin.Do(func() { go w.keep() })
	select {
	case w.news <- struct{}{}:
	default:
	}
}

// Dismiss ends the watcher, which then proves nothing.
func (w *Watcher) Dismiss() {
	w.mu.Lock()
	w.dismissed = true
	child, reaped := w.child, w.reaped
	w.mu.Unlock()
	if child != nil {
		child.Kill()
		<-reaped
	}
}

// keep has a watcher run for as long as this process does.
func (w *Watcher) keep() {
	bell, err := newBell()
	if err != nil {
		w.failed(err)
		return
	}
	defer bell.Close()
	for warned := false; ; warned = true {
		err := w.run(bell)
		if errors.Is(err, errDismissed) {
			return
		}
		if !warned {
			w.failed(err)
		}
		time.Sleep(restartAfter)
	}
}

var errDismissed = errors.New("dismissed")

// run returns once a watcher has ended.
func (w *Watcher) run(bell *os.File) error {
	theirs, ours, err := os.Pipe()
	if err != nil {
		return err
	}
	defer ours.Close() // Not before the watcher has ended: to it, the end of the pipe is part of the proof.
	child, err := w.start(theirs, bell)
	theirs.Close()
	if err != nil {
		return err
	}
	reaped := w.reaped
	go func() {
		for {
			w.mu.Lock()
			word := w.word
			w.mu.Unlock()
			ours.Write(word) // It fails only if the watcher has ended.
			select {
			case <-w.news:
			case <-reaped:
				return
			}
		}
	}()
	status := awaitChild(child.Pid)
	w.mu.Lock()
	defer w.mu.Unlock()
	child.Release()
	w.child = nil
	close(reaped)
	if w.dismissed {
		return errDismissed
	}
	return fmt.Errorf("the watcher ended with code %d", codeOf(status))
}

func (w *Watcher) start(pipe, bell *os.File) (_ *os.Process, err error) {
	null, err := os.OpenFile(os.DevNull, os.O_RDWR, 0)
	if err != nil {
		return nil, err
	}
	defer null.Close()
	// By handing its folder over, this process is named without a PID, which another may be given later.
	self, err := os.Open("/proc/self")
	if err != nil {
		return nil, err
	}
	defer self.Close()
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.dismissed {
		return nil, errDismissed
	}
	w.reaped = make(chan struct{})
	// The link leads to this very program, even if an upgrade has replaced its file.
	w.child, err = os.StartProcess("/proc/self/exe", []string{watcherName, w.label}, &os.ProcAttr{
		Dir:   "/",
		Env:   append([]string{"GOMAXPROCS=2"}, os.Environ()...),
		Files: []*os.File{0: null, 1: null, 2: null, pipeFD: pipe, bellFD: bell, procFD: self},
	})
	return w.child, err
}

// awaitChild reaps other children too, such as the watcher that this process had before it started itself again.
func awaitChild(pid int) (status syscall.WaitStatus) {
	for {
		ended, err := syscall.Wait4(-1, &status, 0, nil)
		if ended == pid || err != nil && err != unix.EINTR {
			return status
		}
	}
}

// codeOf gives a signal the code that a shell would.
func codeOf(status syscall.WaitStatus) int {
	if status.Signaled() {
		return 128 + int(status.Signal())
	}
	return status.ExitStatus()
}
