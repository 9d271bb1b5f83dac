package exit

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"
	"unsafe"
)

// This program also plays the watched process and its watcher, which reports to the test's socket.
const socketVariable = "EXIT_TEST_SOCKET"

func TestMain(m *testing.M) {
	switch socket := os.Getenv(socketVariable); {
	case socket == "":
		os.Exit(m.Run())
	case IsWatcher():
		conn, _ := net.Dial("unix", socket)
		proven := Await(func(word []byte) { conn.Write(word) })
		fmt.Fprintln(conn, "proven", proven)
	case os.Getpid() == 1:
		code, _ := RunBelowInit(context.Background())
		os.Exit(code)
	default:
		playWatched()
	}
}

// playWatched obeys each line of its input.
func playWatched() {
	w := NewWatcher("test", func(error) {})
	terminated := make(chan os.Signal, 1)
	signal.Notify(terminated, syscall.SIGTERM)
	go func() { <-terminated; os.Exit(7) }()
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		switch lines.Text() {
		case "panic":
			panic("as told")
		case "exec":
			syscall.Exec("/proc/self/exe", os.Args, os.Environ())
		case "close":
			closeWatchersPipe(w)
		case "dismiss":
			w.Dismiss()
			return
		default:
			w.Tell([]byte(lines.Text()))
		}
	}
}

// closeWatchersPipe is a stray close of this process's end.
func closeWatchersPipe(w *Watcher) {
	w.mu.Lock()
	defer w.mu.Unlock()
	pipe, _ := os.Readlink(fmt.Sprintf("/proc/%d/fd/%d", w.child.Pid, pipeFD))
	for fd := range 64 {
		if file, err := os.Readlink(fmt.Sprint("/proc/self/fd/", fd)); err == nil && file == pipe {
			syscall.Close(fd)
		}
	}
}

type watched struct {
	*testing.T
	*exec.Cmd
	orders   io.Writer
	listener net.Listener
	watcher  *net.UnixConn
	said     *bufio.Scanner
	last     string // of the words that it has passed on
}

func start(t *testing.T, wrapper ...string) *watched {
	socket := "@" + filepath.Join("exit-test", strconv.Itoa(os.Getpid()), t.Name())
	listener, err := net.Listen("unix", socket)
	must(t, err)
	argv := append(wrapper, os.Args[0])
	w := &watched{T: t, Cmd: exec.Command(argv[0], argv[1:]...), listener: listener}
	w.Env = append(os.Environ(), socketVariable+"="+socket, "GORACE=atexit_sleep_ms=0")
	w.Stdout = io.Discard // Wait then waits for all who hold that pipe.
	w.orders, err = w.StdinPipe()
	must(t, err)
	must(t, w.Start())
	t.Cleanup(func() { w.Process.Kill(); w.Wait(); listener.Close() })
	w.order("first")
	w.meetWatcher("first")
	return w
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func (w *watched) order(line string) { fmt.Fprintln(w.orders, line) }

func (w *watched) meetWatcher(word string) {
	w.Helper()
	conn, err := w.listener.Accept()
	must(w.T, err)
	w.Cleanup(func() { conn.Close() })
	conn.SetDeadline(time.Now().Add(time.Minute))
	w.watcher, w.said = conn.(*net.UnixConn), bufio.NewScanner(conn)
	w.last = ""
	w.expect(word)
}

// expect passes over repeats of the last word. An empty line stands for the watcher's end.
func (w *watched) expect(line string) {
	w.Helper()
	for w.said.Scan() && w.said.Text() == w.last {
	}
	if w.said.Text() != line || w.said.Err() != nil {
		w.Fatalf("the watcher said %q (%v), and not %q", w.said.Text(), w.said.Err(), line)
	}
	if !strings.HasPrefix(line, "proven") {
		w.last = line
	}
}

func (w *watched) watchersPID() (pid int) {
	raw, err := w.watcher.SyscallConn()
	must(w.T, err)
	raw.Control(func(fd uintptr) {
		peer, err := syscall.GetsockoptUcred(int(fd), syscall.SOL_SOCKET, syscall.SO_PEERCRED)
		must(w.T, err)
		pid = int(peer.Pid)
	})
	return pid
}

func TestEveryKindOfExitIsProvenAndEndsTheWatcher(t *testing.T) {
	for name, end := range map[string]func(*watched){
		"kill":  func(w *watched) { w.Process.Kill() },
		"panic": func(w *watched) { w.order("panic") },
		"exit":  func(w *watched) { w.Process.Signal(syscall.SIGTERM) },
		"exec":  func(w *watched) { w.order("exec") },
	} {
		t.Run(name, func(t *testing.T) {
			w := start(t)
			end(w)
			w.expect("proven true")
			w.expect("")
		})
	}
}

func TestAProcessThatRunsOrIsStoppedHasNotExited(t *testing.T) {
	w := start(t)
	proc, err := os.Open(fmt.Sprint("/proc/", w.Process.Pid))
	must(t, err)
	defer proc.Close()
	for _, s := range []syscall.Signal{syscall.SIGSTOP, syscall.SIGCONT} {
		must(t, w.Process.Signal(s))
		if allExiting(int(proc.Fd())) {
			t.Errorf("it counts as exiting after %v", s)
		}
	}
	w.order("second")
	w.expect("second")
	w.Process.Kill()
	w.expect("proven true")
	for giveUp := time.Now().Add(time.Minute); !allExiting(int(proc.Fd())); time.Sleep(time.Millisecond) {
		if time.Now().After(giveUp) {
			t.Fatal("its threads do not show its exit")
		}
	}
}

func TestAClosedPipeAloneIsNoProof(t *testing.T) {
	w := start(t)
	w.order("close")
	w.expect("proven false")
}

// The bell's thread may be the first to end, while another is still sending a reply.
func TestTheBellAloneIsNoProof(t *testing.T) {
	w := start(t)
	file, err := os.OpenFile(fmt.Sprintf("/proc/%d/fd/%d", w.watchersPID(), bellFD), os.O_RDWR, 0)
	must(t, err)
	defer file.Close()
	b, err := openBell(int(file.Fd()))
	must(t, err)
	b.word.Or(futexOwnerDied)
	const futexWake = 1
	syscall.Syscall(syscall.SYS_FUTEX, uintptr(unsafe.Pointer(b.word)), futexWake, 1)
	for i := range 20 {
		time.Sleep(5 * time.Millisecond) // for a wrong proof to come
		w.order(strconv.Itoa(i))
		w.expect(strconv.Itoa(i))
	}
	w.Process.Kill()
	w.expect("proven true")
}

// A large process's files close only once its memory has been freed.
func TestTheProofDoesNotWaitForThePipeToClose(t *testing.T) {
	w := start(t)
	pipe, err := os.OpenFile(fmt.Sprintf("/proc/%d/fd/%d", w.watchersPID(), pipeFD), os.O_WRONLY, 0)
	must(t, err)
	defer pipe.Close()
	w.Process.Kill()
	w.expect("proven true")
}

func TestADismissedWatcherProvesNothing(t *testing.T) {
	w := start(t)
	w.order("dismiss")
	w.expect("")
}

// systemd sends SIGTERM to what is left of a unit, and a terminal the others to a whole job.
func TestAWatcherOutlastsSignalsAndIsReplacedIfKilled(t *testing.T) {
	w := start(t)
	for _, s := range []syscall.Signal{syscall.SIGTERM, syscall.SIGINT, syscall.SIGHUP} {
		must(t, syscall.Kill(w.watchersPID(), s))
	}
	w.order("second")
	w.expect("second")
	must(t, syscall.Kill(w.watchersPID(), syscall.SIGKILL))
	w.meetWatcher("second")
	w.Process.Kill()
	w.expect("proven true")
}

func TestAContainersFirstProcessWaitsForTheProof(t *testing.T) {
	container := strings.Fields("unshare --user --map-root-user --pid --fork --kill-child")
	if out, err := exec.Command(container[0], append(container[1:], "true")...).CombinedOutput(); err != nil {
		t.Skipf("this needs user namespaces: %v: %s", err, out)
	}
	w := start(t, container...)
	w.order("panic")
	w.expect("proven true")
	if w.Wait(); w.ProcessState.ExitCode() != 2 {
		t.Errorf("the container ended with %v, and not as a panic does", w.ProcessState)
	}
}
