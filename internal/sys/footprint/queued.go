package footprint

import (
	"fmt"
	"os"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

// Queued adds up how long the process's threads have been ready to run, and have had no core.
// It leaves out those of RunAtLowPriority, which are meant to wait. It stays at zero where the kernel keeps no such count.
type Queued struct {
	threads map[int]time.Duration // as of the last Total
	total   time.Duration
}

// Total reads a file for each thread.
func (q *Queued) Total() time.Duration {
	const tasks = "/proc/self/task/"
	entries, err := os.ReadDir(tasks)
	if err != nil {
		return q.total
	}
	threads := make(map[int]time.Duration, len(entries))
	ordinary, _ := unix.Getpriority(unix.PRIO_PROCESS, 0)
	for _, entry := range entries {
		id, _ := strconv.Atoi(entry.Name())
		if priority, err := unix.Getpriority(unix.PRIO_PROCESS, id); err != nil || priority != ordinary {
			continue
		}
		var ran, waited time.Duration
		text, _ := os.ReadFile(tasks + entry.Name() + "/schedstat") // The thread may have ended.
		if _, err := fmt.Sscan(string(text), &ran, &waited); err != nil {
			continue
		}
		if before, known := q.threads[id]; known {
			q.total += max(waited-before, 0)
		}
		threads[id] = waited
	}
	q.threads = threads
	return q.total
}
