package main

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// idlers keeps the processes of the background on the cores that the queue allows them.
type idlers struct {
	watch *watcher

	mu       sync.Mutex
	cores    []int
	sessions []int
}

// add takes the session of a job that has just started.
func (s *idlers) add(session int) error {
	s.mu.Lock()
	s.sessions = append(s.sessions, session)
	s.pin(session)
	s.mu.Unlock()
	return lowerSession(session)
}

func (s *idlers) remove(session int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.sessions = slices.DeleteFunc(s.sessions, func(other int) bool { return other == session })
}

// moveTo returns once no thread of the background can run on any other core.
func (s *idlers) moveTo(cores []int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !slices.Equal(cores, s.cores) {
		s.cores = cores
		s.pin(s.sessions...)
	}
}

// pin confines the sessions' threads. One that is born meanwhile may inherit the old cores, so it looks until it finds none new.
func (s *idlers) pin(sessions ...int) {
	var set unix.CPUSet
	for _, core := range s.cores {
		set.Set(core)
	}
	pinned := map[int]bool{}
	for found := true; found; {
		found = false
		for pid, session := range s.watch.sessions() {
			if !slices.Contains(sessions, session) {
				continue
			}
			threads, _ := s.watch.proc.AllThreads(pid)
			for _, thread := range threads {
				if !pinned[thread.PID] {
					unix.SchedSetaffinity(thread.PID, &set) // It fails for a thread that has ended.
					pinned[thread.PID], found = true, true
				}
			}
		}
	}
}

// lowerSession gives a process's session the lowest priority. Many kernels divide a core among sessions first, and
// a process at idle priority, alone in its session, would then still take half (journal/ci.md).
func lowerSession(pid int) error {
	for {
		file, err := os.OpenFile(fmt.Sprintf("/proc/%d/autogroup", pid), os.O_WRONLY, 0)
		if err == nil {
			_, err = file.WriteString("19")
			file.Close()
		}
		switch {
		case errors.Is(err, syscall.EAGAIN): // Only root may do this more than ten times a second.
			time.Sleep(100 * time.Millisecond)
		case errors.Is(err, fs.ErrNotExist), err != nil && hasEnded(pid):
			return nil // The kernel does not group by session, or there is nothing left to lower.
		default:
			return err
		}
	}
}

// hasEnded reports whether a child has exited, and leaves it to be waited for.
func hasEnded(pid int) bool {
	var info unix.Siginfo
	return unix.Waitid(unix.P_PID, pid, &info, unix.WEXITED|unix.WNOHANG|unix.WNOWAIT, nil) == nil && info.Signo != 0
}
