package cluster

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"
)

// Role says whether a process is a node or a manager.
type Role string

const (
	Node    Role = "node"
	Manager Role = "manager"
)

// stopGrace is how long a process may take to obey a signal before it is killed.
const stopGrace = 30 * time.Second

// Process is one node or manager, which may be stopped and started many times.
// Its methods are safe for concurrent use.
type Process struct {
	Name string
	Role Role
	Addr string // the first of its ports
	Dir  string // its data folder
	// Region is empty unless the cluster has a Geography.
	Region string
	// Argv is its command line, and Env is added to this process's environment.
	// A change to either takes effect at the next start.
	Argv []string
	Env  []string

	mu  sync.Mutex
	run *run // the latest, or nil before the first start
}

// run is one life of a Process.
type run struct {
	process *os.Process
	done    chan struct{}
	err     error // how it ended; set before done is closed
	ended   bool  // we asked it to end; guarded by Process.mu
	// It is stopped while either is set. They too are guarded by Process.mu.
	paused, frozen bool
}

// Start starts the process on whatever its folder holds. It does not wait for it to listen.
func (p *Process) Start() error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.run.alive() {
		return fmt.Errorf("%s is already running", p.Name)
	}
	log, err := os.OpenFile(p.LogPath(), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()

	cmd := exec.Command(p.Argv[0], p.Argv[1:]...)
	cmd.Env = append(slices.DeleteFunc(os.Environ(), setsAFlag), p.Env...)
	cmd.Stdout, cmd.Stderr = log, log
	// Its own process group keeps a terminal's Ctrl-C from it, so that we choose
	// the order of stopping.
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	dieWithParent(cmd.SysProcAttr)

	r := &run{done: make(chan struct{})}
	started := make(chan error)
	go func() {
		// Pdeathsig fires when the parent *thread* ends, so keep this one.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		err := cmd.Start()
		started <- err
		if err == nil {
			r.err = cmd.Wait()
			close(r.done)
		}
	}()
	if err := <-started; err != nil {
		return fmt.Errorf("starting %s: %w", p.Name, err)
	}
	r.process, p.run = cmd.Process, r
	return nil
}

// setsAFlag picks out the variables that an operator keeps for a real cluster, such as PICKET_CERTS.
func setsAFlag(variable string) bool { return strings.HasPrefix(variable, "PICKET_") }

// Kill ends the process as its machine's death would, and returns once it is gone.
// A node's watcher goes with it, so its chains must wait out its lease.
func (p *Process) Kill() { p.end(syscall.SIGKILL, wholeGroup) }

// Crash is `kill -9` of the process alone. A node's watcher then proves its exit (L13).
func (p *Process) Crash() { p.end(syscall.SIGKILL, (*os.Process).Signal) }

// wholeGroup signals a process and its children. If there is no such group, the process has just ended.
func wholeGroup(leader *os.Process, signal os.Signal) error {
	return syscall.Kill(-leader.Pid, signal.(syscall.Signal))
}

// Stop sends SIGTERM, on which a node first leaves its chains, and waits for
// the process to end. It returns an error unless the exit was clean.
func (p *Process) Stop() error { return p.end(syscall.SIGTERM, (*os.Process).Signal) }

// Interrupt is like Stop with SIGINT, on which a node stops at once.
func (p *Process) Interrupt() error { return p.end(syscall.SIGINT, (*os.Process).Signal) }

// Pause freezes the process with SIGSTOP, and returns once that has reached every thread.
func (p *Process) Pause() {
	p.hold(func(r *run) { r.paused = true })
	for giveUp := time.Now().Add(time.Second); p.mayRun() && time.Now().Before(giveUp); {
		time.Sleep(100 * time.Microsecond)
	}
}

// mayRun leaves out threads that wait for the disk: they stop before they leave the kernel.
func (p *Process) mayRun() bool {
	threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/status", p.PID()))
	return slices.ContainsFunc(threads, func(path string) bool {
		status, _ := os.ReadFile(path)
		return strings.Contains(string(status), "State:\tR") || strings.Contains(string(status), "State:\tS")
	})
}

// Resume wakes a paused process.
func (p *Process) Resume() { p.hold(func(r *run) { r.paused = false }) }

// Freeze is a pause on behalf of a second party. Only Thaw ends it, and Thaw does not end a Pause.
func (p *Process) Freeze() { p.hold(func(r *run) { r.frozen = true }) }

// Thaw ends a Freeze.
func (p *Process) Thaw() { p.hold(func(r *run) { r.frozen = false }) }

// Restart kills the process if it runs, and starts it again.
func (p *Process) Restart() error {
	p.Kill()
	return p.Start()
}

// Wipe kills the process if it runs, and destroys its data.
func (p *Process) Wipe() error {
	p.Kill()
	return os.RemoveAll(p.Dir)
}

// SaveDisk kills the process if it runs, and copies its data. The function
// that it returns kills it again and puts the copy back, once: an old disk.
func (p *Process) SaveDisk() (restore func() error, err error) {
	p.Kill()
	saved, err := os.MkdirTemp(filepath.Dir(p.Dir), p.Name+"-saved-")
	if err != nil {
		return nil, err
	}
	restore = func() error {
		if err := p.Wipe(); err != nil {
			return err
		}
		return os.Rename(saved, p.Dir)
	}
	return restore, os.CopyFS(saved, os.DirFS(p.Dir))
}

// Running reports whether the process exists, paused or not.
func (p *Process) Running() bool { return p.latest().alive() }

// PID returns the ID of the latest run, or 0 before the first.
func (p *Process) PID() int {
	if r := p.latest(); r != nil {
		return r.process.Pid
	}
	return 0
}

// Crashed returns an error, with the end of the log, if the latest run ended
// without our asking.
func (p *Process) Crashed() error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.run == nil || p.run.ended || p.run.alive() {
		return nil
	}
	how := "exit status 0"
	if p.run.err != nil {
		how = p.run.err.Error()
	}
	return fmt.Errorf("%s ended (%s); the end of %s:\n%s", p.Name, how, p.LogPath(), p.LogTail(10))
}

// LogPath names the file that collects the output of every run. It is outside Dir.
func (p *Process) LogPath() string { return p.Dir + ".log" }

// LogTail returns the log's last lines.
func (p *Process) LogTail(lines int) string {
	log, err := os.ReadFile(p.LogPath())
	if err != nil {
		return err.Error()
	}
	all := strings.Split(strings.TrimSpace(string(log)), "\n")
	return strings.Join(all[max(0, len(all)-lines):], "\n")
}

func (p *Process) end(signal syscall.Signal, send func(*os.Process, os.Signal) error) error {
	p.mu.Lock()
	r := p.run
	if r != nil {
		r.ended, r.paused, r.frozen = true, false, false
	}
	p.mu.Unlock()
	if !r.alive() {
		return nil
	}

	send(r.process, signal)
	r.process.Signal(syscall.SIGCONT) // A paused process would never see the signal.
	select {
	case <-r.done:
	case <-time.After(stopGrace):
		wholeGroup(r.process, syscall.SIGKILL)
		<-r.done
		return fmt.Errorf("%s was killed because it did not stop within %v; see %s", p.Name, stopGrace, p.LogPath())
	}
	if r.err != nil {
		return fmt.Errorf("%s did not stop cleanly: %w; see %s", p.Name, r.err, p.LogPath())
	}
	return nil
}

// hold changes the reasons for which the process is stopped, and stops or wakes it accordingly.
func (p *Process) hold(change func(*run)) {
	p.mu.Lock()
	defer p.mu.Unlock()
	r := p.run
	if !r.alive() {
		return
	}
	change(r)
	signal := syscall.SIGCONT
	if r.paused || r.frozen {
		signal = syscall.SIGSTOP
	}
	r.process.Signal(signal) // It fails only if the process has just ended.
}

func (p *Process) latest() *run {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.run
}

func (r *run) alive() bool {
	if r == nil {
		return false
	}
	select {
	case <-r.done:
		return false
	default:
		return true
	}
}
