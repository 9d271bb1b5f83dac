package exit

import (
	"bufio"
	"bytes"
	"io"
	"os"
	"os/signal"
	"slices"
	"strconv"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// The files that a watcher inherits.
const (
	pipeFD = 3 + iota
	bellFD
	procFD
)

// Await runs in the watcher. It passes on each word of the watched process, and returns when that can run no more of
// its program. If it reports false, nothing is proven. The watcher is ended Outlasts later, whatever it does.
//
// The proof has two parts. The bell says that the process has begun to end. Then either every thread is past its last
// instruction, or the pipe has closed, which the kernel does only after the last thread has let go of the files.
func Await(told func(word []byte)) (proven bool) {
	// A terminal and systemd send these to all of a node's processes.
	signal.Ignore(syscall.SIGINT, syscall.SIGTERM, syscall.SIGHUP, syscall.SIGQUIT)
	b, err := openBell(bellFD)
	if err != nil {
		return false
	}
	ended := make(chan bool, 2)
	go func() {
		for pipe := bufio.NewReader(os.NewFile(pipeFD, "pipe")); ; {
			word, err := pipe.ReadBytes('\n')
			if err != nil {
				ended <- err == io.EOF && b.hasRung()
				return
			}
			told(word)
		}
	}()
	go func() {
		if b.await() {
			// A thread that waits for a dead disk may never end.
			for pause := 200 * time.Microsecond; !allExiting(procFD); pause = min(pause+pause/4, time.Second) {
				time.Sleep(pause)
			}
			ended <- true
		}
	}()
	proven = <-ended
	time.AfterFunc(Outlasts, func() { os.Exit(1) })
	return proven
}

// allExiting reports whether every thread of a process has left user space for good, given its folder in /proc.
//
// A listing may miss threads while others end. So it counts: those that are exiting both before and
// after the kernel has said how many there are must be all of them. An exiting thread starts no other.
func allExiting(proc int) bool {
	const flagsField, threadsField, pfExiting = 9, 20, 0x4
	mayRun := func(thread string) bool { return statField(proc, "task/"+thread+"/stat", flagsField)&pfExiting == 0 }
	tasks, err := openIn(proc, "task")
	if err != nil {
		return false
	}
	defer tasks.Close()
	threads, _ := tasks.Readdirnames(0)
	exiting := slices.DeleteFunc(threads, mayRun)
	count := statField(proc, "stat", threadsField)
	return count > 0 && uint64(len(slices.DeleteFunc(exiting, mayRun))) >= count
}

// statField returns a field by its number in proc_pid_stat(5), or 0.
func statField(proc int, path string, number int) uint64 {
	file, err := openIn(proc, path)
	if err != nil {
		return 0
	}
	defer file.Close()
	stat, _ := io.ReadAll(file)
	const firstAfterName = 3 // The name may have spaces and brackets.
	fields := bytes.Fields(stat[bytes.LastIndexByte(stat, ')')+1:])
	if len(fields) <= number-firstAfterName {
		return 0
	}
	value, _ := strconv.ParseUint(string(fields[number-firstAfterName]), 10, 64)
	return value
}

func openIn(dir int, path string) (*os.File, error) {
	fd, err := unix.Openat(dir, path, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	return os.NewFile(uintptr(fd), path), nil
}
